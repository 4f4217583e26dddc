package gateway_test

import (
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

func TestKnownIssueASlowPopIsAnsweredAfterTheTimeout(t *testing.T) {
	w := newWorld(t, gateway.Config{})
	c := w.dialSlowly()
	began := w.Now()
	c.send("LPOP q").expect(":1").next()
	took := w.Now() - began
	known.Issue(t, took > gateway.DefaultTimeout*11/10, "it took %v", took)
}
