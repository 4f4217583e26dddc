package gateway_test

import (
	"slices"
	"testing"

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
