package gateway_test

import (
	"strings"
	"testing"
	"time"
)

func TestAClientThatStallsKeepsWhatItHasPopped(t *testing.T) {
	bothWays(t, func(w *world, dial func() *conn) {
		value := strings.Repeat("v", 2<<20)
		dial().says("RPUSH {q}a "+value, ":1", "RPUSH {q}b "+value, ":1", "SET {q}c "+value, "+OK")
		blocking, plain := dial().send("BLPOP {q}a 0"), dial().send("LPOP {q}b")
		dial().says("RPUSH {q}e "+value, ":1")
		dial().says("RPUSH {q}f "+value, ":1")
		quitter := dial().send("LPOP {q}f", "QUIT")
		former := dial().says("SUBSCRIBE c", "*[…", "UNSUBSCRIBE", "*[…").send("LPOP {q}e")
		reader := dial().says("DEL {q}d", ":0", "INCR {q}d", ":1").send("GET {q}c")
		w.pass(70 * time.Second)
		blocking.expect(`*[$"{q}a" $"vvv…`)
		plain.expect(`$"vvv…`)
		former.expect(`$"vvv…`)
		quitter.expect(`$"vvv…`, "+OK").expectEnd()
		if _, err := reader.receive(); err == nil {
			w.t.Error("a client that is owed only a read is kept too")
		}
	})
}
