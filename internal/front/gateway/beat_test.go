package gateway_test

import (
	"fmt"
	"testing"
	"time"

	"example.com/baton/internal/cluster/partmap"
	"example.com/baton/internal/format"
	"example.com/baton/internal/front/gateway"
	"example.com/baton/internal/front/resp"
	"example.com/baton/internal/platform/invariant"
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

// needChecks skips a test whose gateway must be busy. Simulated time passes by calls, and test builds make more.
func needChecks(t *testing.T) {
	if !invariant.Checked {
		t.Skip("needs -tags invariants, or -race")
	}
}

func TestOnlyACrowdGetsABeat(t *testing.T) {
	needChecks(t)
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
	needChecks(t)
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

// napsOfACrowd has 400 callers write to one node for a while, each with a pause after its answer. It returns the naps that
// the gateway and that node took once any beat had begun.
func (w *world) napsOfACrowd(pause time.Duration) (front, node int) {
	const callers, warming, span = 400, 150 * ms, 100 * ms
	active := w.active("k")
	var conns []*conn
	for range callers {
		conns = append(conns, w.dial())
	}
	until, left := w.Now()+warming+span, callers
	for i, c := range conns {
		w.clients.Go(func() {
			for w.clients.Sleep(pause * time.Duration(i) / callers); w.Now() < until; w.clients.Sleep(pause) {
				c.says(fmt.Sprint("SET {k}", i, " v"), "+OK")
			}
			left--
		})
	}
	w.pass(warming)
	front, node = w.front.Naps, active.Naps
	w.await(func() bool { return left == 0 })
	return w.front.Naps - front, active.Naps - node
}

func TestALightGatewayKeepsNoBeatAndOnlyBusyNodesTakeItsOffer(t *testing.T) {
	needChecks(t)
	w := newWorld(t, gateway.Config{})
	for _, pause := range []time.Duration{10 * ms, 30 * ms} { // the node would gather about 14 and 5 requests in a beat
		if front, node := w.napsOfACrowd(pause); front > 0 || node > 0 != (pause == 10*ms) {
			t.Errorf("with pauses of %v the gateway took %d naps, and a node %d", pause, front, node)
		}
	}
}

func TestTheReplyToABeatLeavesWithTheLinksNextAnswer(t *testing.T) {
	w := newWorld(t, gateway.Config{})
	active := w.active("a")
	link, read := w.dialFrom(w.clients, active.Name()+":7000"), fmt.Sprint("ONCE.READ 1 ", resp.Slot([]byte("a"))*partitions/partmap.Slots, " 2 2 EXISTS a")
	const answer = `*[:1 +done $":0\r\n"]`
	link.says("ONCE.BEAT 0 SOON", "-ERR…", "ONCE.BEAT 0 IFBUSY 1", "-ERR…").says(read, answer)
	for _, m := range w.machines {
		if m != active {
			w.Slow(m, active, 4*ms, 0) // the answers to roll calls
		}
	}
	began := w.Now()
	if link.says("ONCE.BEAT 0 ifbusy", "+OK"); w.Now()-began > 2*ms {
		t.Errorf("an idle link had its reply after %v", w.Now()-began)
	}
	if link.send(read, "ONCE.BEAT 0").expect("+OK"); w.Now()-began < 4*ms || w.Now()-began > 8*ms {
		t.Errorf("a link that waits 4 ms for an answer had its reply after %v", w.Now()-began)
	}
	link.expect(answer)
}
