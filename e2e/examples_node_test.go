//go:build interop

package e2e_test

import (
	"os/exec"
	"slices"
	"syscall"
	"testing"

	"example.com/baton/internal/control/admin"
)

func TestJavaScriptConsumerEqualsTheCluster(t *testing.T) {
	for _, args := range [][]string{{"ci"}, {"run", "check"}} {
		npm := exec.Command("npm", args...)
		npm.Dir = "../examples/follow-js"
		if out, err := npm.CombinedOutput(); err != nil {
			t.Fatalf("npm %v: %v: %s", args, err, out)
		}
	}
	r := newExampleRun(t, "node", "../examples/follow-js/follow.js")
	r.weather(1)
	r.must(r.running[0].Process.Signal(syscall.SIGUSR2))
	r.compare(r.running[0], "")

	// The dump must ride out a node that freezes and loses its partitions.
	frozen, dump := r.Node(1), r.command("--dump")
	frozen.Freeze()
	r.must(dump.Start())
	r.await("the frozen node has lost its partitions", func(s *admin.Status) bool {
		return !slices.ContainsFunc(s.Partitions, func(p admin.Partition) bool { return p.Active == frozen.Name })
	})
	err := dump.Wait()
	frozen.Thaw()
	if err != nil {
		t.Fatalf("%v: %s", err, dump.Stderr)
	}
	r.must(r.WaitSettled(r.ctx))
	r.compare(dump, "")
}
