package gateway_test

import (
	"fmt"
	"strings"
	"testing"

	"example.com/baton/internal/front/gateway"
)

func TestASurgeOfTransactionsWithLargeMessagesLeavesNoneInDoubt(t *testing.T) {
	const clients = 150
	w := newWorld(t, gateway.Config{RefuseAfter: gateway.DefaultRefuseAfter})
	w.ShortIO = 0
	for i, m := range w.machines {
		for _, other := range w.machines[:i] {
			w.Slow(m, other, 25*ms, 0)
		}
	}
	left, replies, message := clients, map[string]int{}, strings.Repeat("v", 200_000)
	for i := range clients {
		c := w.dial()
		w.clients.Go(func() {
			c.send("MULTI", fmt.Sprint("INCR version", i), fmt.Sprint("PUBLISH page", i, " ", message), "EXEC")
			for range 3 {
				_, _ = c.receive()
			}
			reply, _ := c.receive()
			code, _, _ := strings.Cut(reply.String(), " ")
			replies[code]++
			left--
		})
	}
	if w.await(func() bool { return left == 0 }); replies["*[:1"] == 0 || replies["*[:1"]+replies["-UNAVAILABLE"] != clients {
		t.Errorf("they got %v", replies)
	}
}
