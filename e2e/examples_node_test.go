//go:build interop

package e2e_test

import (
	"os/exec"
	"syscall"
	"testing"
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
	r.compare(r.command("--dump"), "")
}
