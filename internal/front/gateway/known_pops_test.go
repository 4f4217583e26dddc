package gateway_test

import (
	"slices"
	"strings"
	"testing"
	"time"

	"example.com/baton/internal/front/gateway"
	"example.com/baton/internal/testing/known"
)

func popsWithoutATrail(t *testing.T, commands ...string) {
	w, k := newSupervisedWorld(t)
	direct, c := w.dialer("q")(), w.dial().says("RPUSH q job", ":1")
	w.Slow(w.active("q"), w.front, 50*ms, 0)
	for c.send(commands...); direct.send("LLEN q").next().String() != ":0"; {
		w.pass(5 * ms)
	}
	left := k.Remains(0, k.read, k.written)
	known.Issue(t, left == nil, "a crash would leave %.200v", left)
}

func TestKnownIssueACrashLosesAPopThatPublishes(t *testing.T) {
	popsWithoutATrail(t, "MULTI", "LPOP q", "PUBLISH news x", "EXEC")
}

func TestKnownIssueACrashLosesAPopLateInASlowPipeline(t *testing.T) {
	popsWithoutATrail(t, append(slices.Repeat([]string{"INCR {q}n", "WAIT 0 0"}, 30), "LPOP q")...)
}

func TestKnownIssueAClientIsShedWithAWriteUnanswered(t *testing.T) {
	w := newWorld(t, gateway.Config{BufferBytes: 16 << 20})
	c, greedy := w.dial().says("SET a "+strings.Repeat("v", 1<<20), "+OK"), w.dial()
	for range 100 {
		greedy.says("GET small", "_") // so that its replies are expected to be small
	}
	greedy.send(append([]string{"INCR n"}, slices.Repeat([]string{"GET a"}, 60)...)...)
	w.pass(20 * time.Second)
	count := c.send("GET n").next().String()
	known.Issue(t, w.Stats().Shed > 0 && count == `$"1"`, "%d were closed, and the count is %s", w.Stats().Shed, count)
}
