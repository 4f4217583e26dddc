package gateway_test

import (
	"fmt"
	"testing"

	"example.com/baton/internal/front/gateway"
)

func TestAPublishInATransactionHasTheCountOfItsHome(t *testing.T) {
	atEachLevel(t, gateway.Config{}, func(w *world) {
		// Only the home hears of these, as if the other nodes had no copy of it.
		w.dialer("news")().says("HELLO 3", "%…", "LISTEN.TO CHANNEL news 12", "+OK", "LISTEN.TO SHARD news 3", "+OK")
		far := w.keyApartFrom("news")
		exec := func(c *conn, want string, commands ...string) {
			w.t.Helper()
			c.says("MULTI", "+OK")
			for _, command := range commands {
				c.says(command, "+QUEUED")
			}
			c.says("EXEC", want, "PING", "+PONG")
		}
		for i, c := range []*conn{w.dial(), w.dialer(far)()} {
			exec(c, fmt.Sprint("*[:12 :", i+1, " :7 :0 :3 :12]"), "PUBLISH news a", "INCR "+far,
				"EVAL redis.call('PUBLISH','else','b')~return~7 0", "PUBLISH else c", "SPUBLISH news d", "PUBLISH news e")
			exec(c, "*[:12]", "PUBLISH news f")
		}
		exec(w.dial(), "*[:3 :1 :12]", "INCR "+far, "INCR "+w.keyApartFrom(far)+"x", "PUBLISH news g")
	})
}
