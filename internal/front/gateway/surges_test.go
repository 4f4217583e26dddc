package gateway_test

import (
	"fmt"
	"strings"
	"testing"

	"example.com/baton/internal/front/gateway"
)

func TestASurgeOverManyPartitionsLeavesNoWriteInDoubt(t *testing.T) {
	t.Parallel()
	for name, c := range map[string]struct{ clients, keys, bytes int }{
		"crossings": {300, 2, 150_000}, "light writes": {2500, 1, 30_000},
	} {
		t.Run(name, func(t *testing.T) {
			w := newWorld(t, gateway.Config{RefuseAfter: gateway.DefaultRefuseAfter})
			w.wipe()
			w.found(256)
			w.restartGateway(w.config.Nodes...)
			w.ShortIO = 0
			w.dial().says(numbered("DEL", " k%d", 2000), ":0") // which opens the ids
			for _, m := range w.machines {
				w.Slow(w.front, m, 25*ms, 0) // which takes 10 MB a second
			}
			left, replies, value := c.clients, map[string]int{}, strings.Repeat("v", c.bytes)
			var crowd []*conn
			for range c.clients {
				crowd = append(crowd, w.dial())
			}
			for i, conn := range crowd {
				w.clients.Go(func() {
					reply, _ := conn.send(numbered("MSET", fmt.Sprint(" page", i, ":%d ", value), c.keys)).receive()
					code, _, _ := strings.Cut(reply.Text, " ")
					replies[code]++
					left--
				})
			}
			if w.await(func() bool { return left == 0 }); replies["OK"] == 0 || replies["OK"]+replies["UNAVAILABLE"] != c.clients {
				t.Errorf("they got %v", replies)
			}
		})
	}
}
