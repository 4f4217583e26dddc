package gateway_test

import (
	"fmt"
	"math/rand/v2"
	"slices"
	"strings"
	"testing"
	"time"

	"example.com/baton/internal/front/gateway"
	"example.com/baton/internal/testing/known"
)

func (w *world) slowSyncs(each time.Duration) {
	for _, m := range w.machines {
		m.Disk().SyncLatency = each
	}
}

func TestABareWriteIsAtomic(t *testing.T) {
	w := newLoanWorld(t)
	w.Slow(w.front, w.lender, 200*ms, 0)
	for _, write := range []string{"MSET a 1 " + w.far + " 1", "DEL a " + w.far, "UNLINK a " + w.far} {
		w.c.says("MSET a 0 "+w.far+" 0", "+OK")
		writer := w.dial().send(write)
		for range 8 {
			w.pass(30 * ms)
			if parts := w.c.send(inMulti("INCR {a}reads", "MGET a "+w.far)...).lastOf(4).Parts[1].Parts; parts[0].Text != parts[1].Text {
				t.Fatalf("amid %s, a transaction saw %v", write, parts)
			}
		}
		writer.next()
	}
}

// Its parts for the healthy node would show at once.
func TestABareWriteStaysWholeThroughAShortOutage(t *testing.T) {
	t.Parallel()
	for _, after := range []time.Duration{0, 8 * ms} {
		t.Run(fmt.Sprint("from ", after), func(t *testing.T) {
			w := newWorld(t, gateway.Config{Timeout: 1200 * ms})
			far := w.keyApartFrom("a")
			home, lender, c := w.active("a"), w.active(far), w.dial().says("MSET a 0 "+far+" 0", "+OK")
			w.slowSyncs(20 * ms)
			c.send("MSET a 1 " + far + " 1")
			w.pass(after)
			w.Cut(w.front, lender)
			w.Slow(lender, home, 450*ms, 0)
			w.pass(420 * ms)
			w.dial().says("GET a", `$"0"`)
			w.HealAll()
			c.expect("+OK").says("MGET a "+far, `*[$"1" $"1"]`)
		})
	}
}

func TestABareWriteThatMeetsAnOutageChangesNothingAndHoldsNothingUp(t *testing.T) {
	w := newWorld(t, gateway.Config{})
	far := w.keyApartFrom("a")
	c := w.dial().says("MSET a 0 "+far+" 0", "+OK")
	w.Cut(w.front, w.active("a"))
	w.takesAtMost(gateway.DefaultTimeout*5/4, func() {
		c.says("DEL a "+far, "-UNAVAILABLE…", "GET a", "-UNAVAILABLE…").says("APPEND "+far+" 1", ":2")
	})
}

func TestACrowdOfIdenticalDeletesIsAtomic(t *testing.T) {
	w := newWorld(t, gateway.Config{})
	w.slowSyncs(2 * ms)
	crowd := make([]*conn, 300)
	for i := range crowd {
		crowd[i] = w.dial()
	}
	for range 5 {
		w.dial().says("MSET home 1 menu 1 top 1", "+OK")
		deleted := map[string]int{}
		w.takesAtMost(gateway.DefaultTimeout/8, func() {
			for _, c := range crowd {
				c.send("DEL home menu top")
			}
			for _, c := range crowd {
				deleted[c.next().String()]++
			}
		})
		if deleted[":3"] != 1 || deleted[":0"] != len(crowd)-1 {
			t.Fatalf("they deleted %v", deleted)
		}
	}
}

func TestADeleteIsNotAnsweredByATwinThatBeganBeforeIt(t *testing.T) {
	w := newLoanWorld(t)
	del := "DEL a " + w.far
	w.c.says(del, ":0")
	w.Slow(w.home, w.front, 100*ms, 0)
	w.c.send(del)
	w.pass(150 * ms)
	w.dial().says("SET "+w.far+" 1", "+OK").says(del, ":1")
	w.c.expect(":0")
}

func TestABareWriteThatIsTakenBackRunsOnceAndInOrder(t *testing.T) {
	w := newWorld(t, gateway.Config{})
	far := w.keyApartFrom("a")
	home, lender := w.active("a"), w.active(far)
	c := w.dial().says("MSET a 0 "+far+" 0", "+OK")
	w.Slow(home, lender, 300*ms, 0)
	w.Slow(lender, home, 300*ms, 0)
	w.takesAtMost(gateway.DefaultTimeout/2, func() { c.says("DEL a "+far, ":2", "APPEND a x", ":1", "APPEND "+far+" x", ":1") })
	w.pass(3 * time.Second)
	c.says("GET a", `$"x"`, "GET "+far, `$"x"`)
}

func TestNewsOfABareWriteDoesNotPassIt(t *testing.T) {
	w := newLoanWorld(t)
	w.slowSyncs(30 * ms)
	for i := range 4 {
		w.c.send(fmt.Sprintf("MSET a %d %s %[1]d", i, w.far), fmt.Sprint("RPUSH jobs", i, " x"))
		for worker := w.dial(); worker.send(fmt.Sprint("LLEN jobs", i)).next().Text == "0"; {
			w.pass(ms)
		}
		w.takesAtMost(20*ms, func() { w.c.lastOf(2) })
	}
}

// The gateway gets to the end of such input after each command.
func TestAPipelineOfBareWritesThatArrivesInPiecesEndsInTime(t *testing.T) {
	const length = 25
	w := newWorld(t, gateway.Config{})
	w.slowSyncs(20 * ms)
	c, write := w.dial(), "MSET a 1 b "+strings.Repeat("x", 300<<10)
	w.takesAtMost(gateway.DefaultTimeout/2, func() {
		c.sendAll(slices.Repeat([]string{write}, length)).expect(slices.Repeat([]string{"+OK"}, length)...)
	})
}

func TestACrowdOfBusyConnectionsStallsOnlyOnceForBareWrites(t *testing.T) {
	const length = 20
	w := newWorld(t, gateway.Config{RefuseAfter: gateway.DefaultRefuseAfter})
	w.slowSyncs(5 * ms)
	crowd := make([]*conn, 50)
	for i := range crowd {
		crowd[i] = w.dial()
	}
	crossings := func() uint64 {
		before := w.Stats().Crossings
		for _, c := range crowd {
			c.send(slices.Repeat([]string{"MSET a 1 b 1"}, length)...)
		}
		for _, c := range crowd {
			c.expect(slices.Repeat([]string{"+OK"}, length)...)
		}
		w.dial().says("MSET a 2 b 2", "+OK")
		return w.Stats().Crossings - before
	}
	first, second := crossings(), crossings()
	w.pass(4 * gateway.DefaultTimeout)
	if later := crossings(); first < 2 || second != 1 || later < 2 {
		t.Errorf("three rounds had %d, %d and %d transactions", first, second, later)
	}
}

// failuresOfBareWrites has a crowd overwrite a few keys for some seconds.
func (w *world) failuresOfBareWrites() (failures int) {
	left, write, end := 50, someKeys(rand.New(rand.NewPCG(1, 0)), "MSET", " k%d v", 3, 12), w.Now()+3*time.Second
	for range left {
		c := w.dial()
		w.clients.Go(func() {
			for w.Now() < end {
				if reply, _ := c.send(write()).receive(); reply.Text != "OK" {
					failures++
				}
			}
			left--
		})
	}
	w.await(func() bool { return left == 0 })
	return failures
}

func TestBareWritesAreServedBySlowDisks(t *testing.T) {
	w := newWorld(t, gateway.Config{})
	w.slowSyncs(200 * ms)
	if failures := w.failuresOfBareWrites(); failures > 0 {
		t.Errorf("%d failed", failures)
	}
}

func TestKnownIssueDisksThatSlowDownLeaveBareWritesInDoubt(t *testing.T) {
	w := newWorld(t, gateway.Config{})
	w.After(100*ms, func() { w.slowSyncs(300 * ms) })
	failures := w.failuresOfBareWrites()
	known.Issue(t, failures > 0, "%d failed", failures)
}

func TestKnownIssueABareWriteInDoubtShutsItsConnectionOut(t *testing.T) {
	w := newWorld(t, gateway.Config{})
	far := w.keyApartFrom("a")
	home, c := w.active("a"), w.dial().says("DEL a "+far, ":0")
	w.slowSyncs(20 * ms)
	w.After(10*ms, func() { w.Cut(w.front, home) })
	reply := c.says("DEL a "+far, "-UNKNOWN…").send("GET {" + far + "}other").next()
	known.Issue(t, reply.Kind == '-', "a healthy partition's other key gave %s", reply)
}

func TestKnownIssueABareWriteThatWaitsTooLongIsNotAtomic(t *testing.T) {
	w := newWorld(t, gateway.Config{})
	far := w.keyApartFrom("a")
	w.Slow(w.front, w.active(far), 50*ms, 0)
	w.slowSyncs(5 * ms)
	crowd := make([]*conn, 300)
	for i := range crowd {
		crowd[i] = w.dial()
	}
	for i, c := range crowd {
		c.send(fmt.Sprintf("MSET a %d %s %[1]d", i, far))
	}
	torn := 0
	for reader, end := w.dial(), w.Now()+time.Second; w.Now() < end; {
		if parts := reader.send("MGET a " + far).next().Parts; parts[0].Text != parts[1].Text {
			torn++
		}
	}
	for _, c := range crowd {
		c.expect("+OK")
	}
	known.Issue(t, torn > 0, "%d reads saw half of one", torn)
}
