package gateway_test

import (
	"fmt"
	"strings"
	"testing"

	"example.com/baton/internal/cluster/admin"
	"example.com/baton/internal/front/gateway"
)

func TestASurgeOfTransactionsWithLargeMessagesLeavesNoneInDoubt(t *testing.T) {
	message := strings.Repeat("v", 200_000)
	w := newWorld(t, gateway.Config{RefuseAfter: gateway.DefaultRefuseAfter})
	w.leavesNoneOfASurgeInDoubt(func(i int) []string {
		return inMulti(fmt.Sprint("INCR version", i), fmt.Sprint("PUBLISH page", i, " ", message))
	})
}

func TestASurgeOfLargeMessagesOverManyPairsOfNodesLeavesNoneInDoubt(t *testing.T) {
	const nodes = 10
	message := strings.Repeat("v", 600_000)
	for name, transaction := range map[string]func(int) []string{
		"to a second channel": func(i int) []string {
			return inMulti(fmt.Sprint("INCR version", i), fmt.Sprint("PUBLISH page", i, " changed"), "PUBLISH all "+message)
		},
		"to one channel": func(i int) []string {
			return inMulti(fmt.Sprint("INCR version", i), "PUBLISH all "+message)
		},
		"from one slot": func(i int) []string {
			return inMulti(fmt.Sprint("INCR {version}", i), fmt.Sprint("PUBLISH page", i, " ", message))
		},
	} {
		t.Run(name, func(t *testing.T) {
			w := newWorld(t, gateway.Config{RefuseAfter: gateway.DefaultRefuseAfter})
			w.wipe()
			for i := len(w.nodes); i < nodes; i++ {
				w.machines, w.nodes = append(w.machines, w.NewMachine(fmt.Sprint("n", i))), append(w.nodes, nil)
				w.config.Nodes = append(w.config.Nodes, fmt.Sprint("n", i, ":7000"))
			}
			for i := range w.nodes {
				w.start(i)
			}
			w.pass(2000 * ms)
			w.ask(admin.Request{Op: admin.OpInit, Init: &admin.Init{Nodes: nodes, Partitions: 16, Copies: 3, MinCopies: 2}})
			w.settle()
			w.restartGateway(w.config.Nodes...)
			w.dial().says("SET a 1", "+OK")
			w.leavesNoneOfASurgeInDoubt(transaction)
		})
	}
}

// leavesNoneOfASurgeInDoubt has many clients each send a transaction that begins with INCR, while the nodes are far apart.
func (w *world) leavesNoneOfASurgeInDoubt(transaction func(client int) []string) {
	const clients = 150
	w.ShortIO = 0
	for i, m := range w.machines {
		for _, other := range w.machines[:i] {
			w.Slow(m, other, 25*ms, 0)
		}
	}
	left, replies := clients, map[string]int{}
	for i := range clients {
		c := w.dial()
		w.clients.Go(func() {
			commands := transaction(i)
			c.send(commands...)
			for range len(commands) - 1 {
				_, _ = c.receive()
			}
			reply, _ := c.receive()
			code, _, _ := strings.Cut(reply.String(), " ")
			replies[code]++
			left--
		})
	}
	if w.await(func() bool { return left == 0 }); replies["*[:1"] == 0 || replies["*[:1"]+replies["-UNAVAILABLE"] != clients {
		w.t.Errorf("they got %v", replies)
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
