package gateway_test

import (
	"strings"
	"testing"
	"time"

	"example.com/baton/internal/front/gateway"
	"example.com/baton/internal/testing/known"
)

func TestKnownIssueAPopOnItsWayOutwaitsTheTimeout(t *testing.T) {
	w := newWorld(t, gateway.Config{})
	active, pusher := w.active("q"), w.dialer("q")()
	w.dial().says("DEL q", ":0") // which opens the gateway's id
	c, began := w.dial().blocks("BLPOP q 1"), w.Now()
	w.Slow(active, w.front, 50*ms, 0)
	pusher.says("RPUSH q 0", ":1")
	w.pass(70 * ms)
	for _, m := range w.machines {
		w.Cut(w.front, m)
	}
	c.SetTimeout(time.Second + 2*gateway.DefaultTimeout)
	reply, err := c.receive()
	known.Issue(t, err != nil, "after %v it had got %q and %v", w.Now()-began, reply.Text, err)
}

func TestKnownIssueAFrozenGatewaysSubscriberIsUncountedAfterARestartOfAll(t *testing.T) {
	w := newWorld(t, gateway.Config{})
	far := w.NewMachine("far").Boot()
	must(gateway.Start(far, w.config, must(far.Listen("far:6379")), nil))
	sub := w.dialFrom(w.clients, "far:6379").says("SUBSCRIBE news", "*[…")
	far.Pause()
	w.restartAll()
	w.settle()
	count := w.dial().send("PUBLISH news x").next()
	far.Resume()
	sub.expect(message("news", "x"))
	known.Issue(t, count.String() == ":0", "PUBLISH gave %s, and one subscriber heard it", count)
}

func TestKnownIssueAReadPassesASubscriptionOnAnotherGateway(t *testing.T) {
	w := newWorld(t, gateway.Config{})
	caller := w.dialFrom(w.clients, w.otherGateway()).says("DEL result", ":0")
	w.Slow(w.front, w.active("result"), 100*ms, 0)
	w.dial().send("SUBSCRIBE result")
	w.pass(ms)
	count := caller.says("GET result", "_").send("PUBLISH result 42").next()
	known.Issue(t, count.String() == ":0", "PUBLISH gave %s", count)
}

func TestKnownIssueADrainCutsAPipelineThatStallsForLong(t *testing.T) {
	w := newWorld(t, gateway.Config{})
	c := w.dial().send("INCR a") // the first part of a pipeline
	w.pass(2 * ms)
	w.drain()
	w.pass(600 * ms)
	_, _ = c.Write([]byte("INCR a\r\n"))
	_, _ = c.receive()
	_, err := c.receive()
	known.Issue(t, err != nil, "its second command got %v", err)
}

// It has no supervisor.
func TestKnownIssueAnElementIsLostWithItsGateway(t *testing.T) {
	w := newWorld(t, gateway.Config{})
	direct, c := w.dialer("q")(), w.dial().says("RPUSH q job", ":1")
	w.Slow(w.active("q"), w.front, 100*ms, 0)
	c.send("LPOP q")
	w.pass(50 * ms)
	w.front.Process().Kill()
	_, err := c.receive()
	left := direct.send("LLEN q").next()
	known.Issue(t, err != nil && left.String() == ":0", "LPOP got %v, and LLEN gives %s", err, left)
}

func TestKnownIssueClientsThatDoNotReadStopPopsOfLargeElements(t *testing.T) {
	w := newWorld(t, gateway.Config{BufferBytes: 16 << 20})
	w.ShortIO = 0
	c := w.dial()
	for range 4 {
		c.says("RPUSH q "+strings.Repeat("v", 2<<20), ":…")
		w.dial().send("LPOP q")
		w.pass(2 * time.Second)
	}
	reply := c.says("RPUSH other "+strings.Repeat("v", 100<<10), ":1").send("LPOP other").next().String()
	known.Issue(t, strings.HasPrefix(reply, "-"), "LPOP got %.50s", reply)
}
