package gateway_test

import (
	"fmt"
	"testing"

	"example.com/baton/internal/format"
	"example.com/baton/internal/front/gateway"
	"example.com/baton/internal/testing/simhost"
)

// napsFor has some callers write for a while, each to its share of some connections in turn. It returns the naps that the
// gateway and a node took meanwhile, and the writes that were answered.
func (w *world) napsFor(callers, connections int) (front, node, writes int) {
	var conns []*conn
	for range connections {
		conns = append(conns, w.dial())
	}
	until, left := w.Now()+250*ms, callers
	front, node = -w.front.Naps, -w.machines[0].Naps
	for caller := range callers {
		w.clients.Go(func() {
			for i := caller; w.Now() < until; i += callers {
				conns[i%connections].says(fmt.Sprint("SET k", i%1000, " v"), "+OK")
				writes++
			}
			left--
		})
	}
	w.await(func() bool { return left == 0 })
	return front + w.front.Naps, node + w.machines[0].Naps, writes
}

func TestOnlyACrowdGetsABeat(t *testing.T) {
	atEachLevel(t, gateway.Config{}, func(w *world) {
		front, node, writes := w.napsFor(400, 400)
		w.t.Logf("a crowd's %d writes took %d naps of the gateway's, and %d of a node's", writes, front, node)
		if front == 0 || node > 0 != (w.level >= format.Level5) {
			w.t.Error("the gateway should have a beat, and the nodes too if it can tell them")
		}
		w.pass(200 * ms)
		for _, few := range []struct{ callers, connections int }{{1, 1}, {16, 16}, {1, 400}} {
			if front, node, _ = w.napsFor(few.callers, few.connections); front+node > 0 {
				w.t.Errorf("%+v caused %d naps of the gateway's, and %d of a node's", few, front, node)
			}
		}
	})
}

func TestACrowdsRepliesLeaveInRunsForEachOfItsThreads(t *testing.T) {
	w := newWorld(t, gateway.Config{})
	threads := []*simhost.Process{w.clients, w.NewMachine("others").Boot()}
	var conns []*conn
	for i := range 400 {
		conns = append(conns, w.dialFrom(threads[i%2], plainAddr))
	}
	until, left := w.Now()+200*ms, len(conns)
	for i, c := range conns {
		threads[i%2].Go(func() {
			for w.Now() < until {
				c.says(fmt.Sprint("SET k", i, " v"), "+OK")
			}
			left--
		})
	}
	w.pass(100 * ms) // until the beat has begun
	w.front.Writes, w.front.Runs = 0, 0
	if w.await(func() bool { return left == 0 }); w.front.Runs >= w.front.Writes/5 {
		t.Errorf("%d writes were in %d runs", w.front.Writes, w.front.Runs)
	}
}

// keepBeat has a crowd read a key until the test ends.
func (w *world) keepBeat(key string) {
	for range 8 {
		c := w.dial()
		w.clients.Go(func() {
			for {
				_, _ = c.send("EXISTS " + key).receive()
				w.clients.Sleep(2 * ms)
			}
		})
	}
	w.await(func() bool { return w.Stats().Beat > 0 })
}

func (w *world) dialForSmallReplies() *conn {
	c := w.dial()
	for range 60 {
		c.says("GET {k}none", "_")
	}
	return c
}

func TestInACrowdAWriteDoesNotWaitForItsClientsReadAndStaysBehindIt(t *testing.T) {
	const roundTrip = 20 * ms
	w := newWorld(t, gateway.Config{Magnify: 5000})
	w.keepBeat(w.keyApartFrom("a"))
	first, second := w.dialForSmallReplies(), w.dialForSmallReplies() // neither has a hot key yet
	first.says("SET a 0", "+OK")
	active := w.active("a")
	w.Slow(active, w.front, roundTrip, 0)
	began := w.Now()
	if first.send("GET a", "INCR a").expect(`$"0"`, ":1"); w.Now()-began > roundTrip*3/2 {
		t.Errorf("a read and a write took %v", w.Now()-began)
	}
	w.CutOneWay(active, w.front)
	second.send("GET a", "INCR a")
	w.pass(roundTrip / 2) // so that both are saved
	active.Process().Kill()
	second.expect(`$"1"`, ":2")
}

func TestInACrowdAReadAheadOfAWriteIsAnsweredOnAFullDisk(t *testing.T) {
	w := newWorld(t, gateway.Config{Magnify: 5000})
	w.dial().says("SET {k}kept v", "+OK")
	w.fillJournals().Close()
	w.restartGateway(w.config.Nodes...) // so that it does not know of that
	w.keepBeat(w.keyApartFrom("{k}"))
	w.dialForSmallReplies().send("GET {k}kept", "DEL {k}kept").expect(`$"v"`, "-UN…")
}
