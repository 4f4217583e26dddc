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

func TestLargeTransactionsThatPublishPassThoseOfASlowNode(t *testing.T) {
	for _, slowFor := range []string{"keys", "channel"} {
		t.Run(slowFor, func(t *testing.T) {
			w := newWorld(t, gateway.Config{})
			w.ShortIO = 0
			write := func(key, channel string) []string {
				return inMulti("SET "+key+" "+strings.Repeat("v", 100<<10), "PUBLISH "+channel+" changed")
			}
			good, slow := w.keyAt(w.machines[0], "k"), w.keyAt(w.machines[1], "k")
			c, theirs := w.dial(), write(slow, good)
			if slowFor == "keys" {
				w.Slow(w.machines[1], w.front, 300*ms, 0)
			} else {
				theirs = write(w.keyAt(w.machines[0], "other"), slow)
				w.Slow(w.machines[1], w.machines[0], 300*ms, 0)
			}
			c.send(write(good, good)...).lastOf(4) // by which its partition learns to do without a slow replica
			for range 24 {
				other := w.dial()
				w.clients.Go(func() { other.send(theirs...) })
			}
			w.pass(50 * ms)
			w.takesAtMost(50*ms, func() { c.send(write(good, good)...).expect("+OK", "+QUEUED", "+QUEUED", "*[+OK :0]") })
		})
	}
}
