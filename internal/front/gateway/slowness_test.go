package gateway_test

import (
	"fmt"
	"slices"
	"strings"
	"testing"
	"time"

	"example.com/baton/internal/front/gateway"
	"example.com/baton/internal/testing/known"
)

// dialSlowly returns a client whose next write waits a second for a read, and whose reply then takes another.
func (w *world) dialSlowly() *conn {
	c := w.dial().says("RPUSH q job", ":1")
	w.Slow(w.active("q"), w.front, time.Second, 0)
	return c.send("LLEN q")
}

func TestAPopThatIsOnlySlowGetsItsElement(t *testing.T) {
	newWorld(t, gateway.Config{}).dialSlowly().send("LPOP q").expect(":1", `$"job"`)
}

// The second write leaves only when the gateway runs again, and its answer takes longer than the time that it has left.
func TestAGatewayThatRunsLateLeavesNoWriteInDoubt(t *testing.T) {
	w := newWorld(t, gateway.Config{})
	c := w.dial().says("INCR a", ":1")
	w.Slow(w.active("a"), w.front, 300*ms, 0)
	c.send("GET a", "INCR a")
	w.pass(50 * ms)
	w.front.Process().Pause()
	w.pass(1700 * ms)
	w.front.Process().Resume()
	c.expect(`$"1"`, ":2")
}

func TestASlowPopIsGivenUpOnceItsNodeFallsSilent(t *testing.T) {
	w := newWorld(t, gateway.Config{})
	c, active := w.dialSlowly().send("LPOP q"), w.active("q")
	w.After(500*ms, func() { w.Cut(w.front, active) })
	w.takesAtMost(gateway.DefaultTimeout*3/2, func() {
		c.next()
		c.expect("-UN…")
	})
}

func TestKnownIssueAWriteThatIsOnlySlowIsLeftInDoubt(t *testing.T) {
	reply := newWorld(t, gateway.Config{}).dialSlowly().send("RPUSH q next").expect(":1").next()
	known.Issue(t, strings.HasPrefix(reply.Text, "UNKNOWN"), "it got %s", reply)
}

func TestAPopOnADelayedLinkIsAnsweredAtItsTimeout(t *testing.T) {
	w := newWorld(t, gateway.Config{})
	popper, other := w.dial().says("RPUSH q job", ":1"), w.dial().says("LLEN q", ":1")
	w.Slow(w.active("q"), w.front, time.Second, 0)
	other.send("LLEN q")
	w.pass(100 * ms)
	w.Slow(w.active("q"), w.front, 2*time.Second, 0)
	w.takesAtMost(gateway.DefaultTimeout+10*ms, func() { popper.says("LPOP q", "-UNKNOWN…") })
}

// The write needs an id first, so it leaves only when the gateway runs again.
func TestAWriteThatAStandstillHeldBackGetsTimeForItsAnswer(t *testing.T) {
	w := newWorld(t, gateway.Config{})
	c := w.dial().says("GET a", "_")
	w.Slow(w.active("a"), w.front, 100*ms, 0)
	c.send("INCR a")
	w.pass(50 * ms)
	w.front.Process().Pause()
	w.pass(1700 * ms)
	w.front.Process().Resume()
	c.expect(":1")
}

func TestAnElementThatIsArrivingIsAwaited(t *testing.T) {
	job := strings.Repeat("x", 2<<20)
	c := newWorld(t, gateway.Config{}).dialThroughNarrowLinks(1200)
	for _, pop := range [][]string{{"LPOP q"}, inMulti("LPOP q")} {
		c.says("RPUSH q "+job, ":1")
		if reply := c.send(pop...).lastOf(len(pop)).String(); !strings.Contains(reply, job) {
			t.Errorf("%v got %.60s", pop, reply)
		}
	}
}

func TestKnownIssueASlowPopIsAnsweredAfterTheTimeout(t *testing.T) {
	w := newWorld(t, gateway.Config{})
	c := w.dialThroughNarrowLinks(1200).says("RPUSH q "+strings.Repeat("x", 2<<20), ":1")
	began := w.Now()
	c.send("LPOP q").next()
	took := w.Now() - began
	known.Issue(t, took > gateway.DefaultTimeout*11/10, "it took %v", took)
}

// dialThroughNarrowLinks has each byte from a node take some time.
func (w *world) dialThroughNarrowLinks(byteTime time.Duration) *conn {
	for _, m := range w.machines {
		m.ByteTime = byteTime
	}
	w.front.Process().ResetConnections(1)
	w.pass(100 * ms)
	return w.dial()
}

func TestABurstOfLargePopsIsRefusedBeforeItLeavesAWriteInDoubt(t *testing.T) {
	w := newWorld(t, gateway.Config{})
	c := w.dialThroughNarrowLinks(70).says("RPUSH q "+strings.Repeat("x", 500<<10), ":1")
	var poppers []*conn
	for range 60 {
		poppers = append(poppers, w.dial())
	}
	for _, popper := range poppers {
		popper.send("RPOPLPUSH q q")
	}
	w.pass(10 * ms)
	if reply := c.send("INCR {q}n").next(); !strings.HasPrefix(reply.Text, "UNAVAILABLE Overloaded") {
		t.Errorf("a write behind them got %s", reply)
	}
}

// A crowd waits for large values, so the last start late (journal/bugs/a-late-read-was-refused-as-a-write.md).
func TestALateTransactionIsRefusedOnlyIfItCouldEndInDoubt(t *testing.T) {
	for name, test := range map[string]struct {
		commands []string
		refused  bool
	}{
		"reads":                {inMulti("GET q", "GET {q}n"), false},
		"reads across slots":   {inMulti("GET q", "GET other"), false},
		"a read and a write":   {inMulti("GET q", "INCR {q}n"), true},
		"a read and a message": {inMulti("GET q", "SPUBLISH {q}news x"), true},
		"a watch and a read":   {append([]string{"WATCH {q}n"}, inMulti("GET q")...), true},
	} {
		t.Run(name, func(t *testing.T) {
			w := newWorld(t, gateway.Config{})
			w.dialThroughNarrowLinks(300).says("SET q "+strings.Repeat("x", 100<<10), "+OK").send(test.commands...).lastOf(len(test.commands))
			var crowd []*conn
			for range 100 {
				crowd = append(crowd, w.dial())
			}
			for _, c := range crowd {
				c.send(test.commands...)
			}
			for _, c := range crowd {
				c.lastOf(len(test.commands))
			}
			if refused := w.Stats().Overloaded; (refused > 0) != test.refused {
				t.Errorf("%d were refused", refused)
			}
		})
	}
}

// Its links fail shortly before the timeout. After one refused dial, it has nothing to do but wait for the next.
func TestAGatewayThatIsOnlyIdleAnswersAtItsTimeout(t *testing.T) {
	w := newWorld(t, gateway.Config{})
	c := w.dial().says("INCR a", ":1")
	const failAt = gateway.DefaultTimeout - 300*ms
	for _, m := range w.machines {
		w.After(failAt, m.Process().Kill)
		w.After(failAt+3*ms, func() { w.Cut(w.front, m) })
		m.Disk().Stall(time.Minute)
	}
	w.takesAtMost(gateway.DefaultTimeout+10*ms, func() { c.says("INCR a", "-UNKNOWN…") })
}

func TestAnOverloadedLinkThatGetsSlowerIsNotClosedAsSilent(t *testing.T) {
	w := newWorld(t, gateway.Config{Timeout: 8 * time.Second})
	active := w.active("a")
	w.Slow(active, w.front, 700*ms, 0)
	got := w.offer(slices.Repeat([]int{5}, 20))
	w.pass(2 * time.Second)
	w.Slow(active, w.front, 2500*ms, 0)
	w.pass(3 * time.Second)
	w.Slow(active, w.front, 0, 0)
	if w.audit(got); w.Stats().LinksLost > 0 || len(got.of) != 1 {
		t.Errorf("%d links were lost, and the replies are %v", w.Stats().LinksLost, got.of)
	}
}

func TestAStarvedGatewayIsNotReady(t *testing.T) {
	w := newWorld(t, gateway.Config{})
	front := w.front.Process()
	w.Slow(w.active("a"), w.front, 50*ms, 0) // so that it always owes an answer
	got := w.offer(slices.Repeat([]int{1}, 60))
	w.pass(200 * ms)
	w.ration(front, ms, time.Second, 1)
	if w.pass(1100 * ms); w.ready() != nil {
		t.Error("it is not ready after one pause")
	}
	w.pass(time.Second)
	w.ration(front, 20*ms, 300*ms, 6)
	if w.pass(6*320*ms + 10*ms); w.ready() == nil {
		t.Error("it is ready while it starves")
	}
	if w.pass(2 * time.Second); w.ready() != nil {
		t.Error("it is not ready once it runs again")
	}
	w.audit(got)
}

// A worker takes the node's other links to have as many clients in line (journal/bugs/closed-links-made-a-crowd.md).
func TestClosedLinksMakeNoCrowdOfAFewClients(t *testing.T) {
	for _, resets := range []int{0, 6} {
		t.Run(fmt.Sprint(resets, " resets"), func(t *testing.T) {
			w := newWorld(t, gateway.Config{Workers: 2})
			c := w.dial().says("SET q "+strings.Repeat("x", 500<<10), "+OK")
			work := inMulti("GET q", "INCR {q}n")
			for range 16 {
				c.send(work...).lastOf(len(work))
			}
			for range resets {
				w.front.Process().ResetConnections(1)
				w.pass(500 * ms)
				for range 2 { // it is heavy, so each worker's link reports
					w.dial().send(work...).lastOf(len(work))
				}
			}
			few := []*conn{w.dialThroughNarrowLinks(240)}
			for range 23 {
				few = append(few, w.dial())
			}
			for _, c := range few {
				c.send(work...)
			}
			for _, c := range few {
				if reply := c.lastOf(len(work)); reply.Text != "" {
					t.Errorf("one got %.60s", reply)
				}
			}
		})
	}
}
