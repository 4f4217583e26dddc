//go:build !race

package node_test

import (
	"strings"
	"testing"
	"time"
)

func TestOneScriptCannotTakeAReplicaFarPastItsLimit(t *testing.T) {
	f := newFleet(t, 3, 1)
	f.awaitSettled()
	fill := func() (reply string) {
		f.run(time.Second)
		f.clients(f.nodes[0], 1, func(int) { reply = f.call(f.nodes[0], "EVAL", fillScript, "1", "k") })()
		return reply
	}
	for i, n := range f.nodes { // two of them are replicas
		f.limit(n, smallLimit)
		if reply := fill(); !strings.HasPrefix(reply, "-OOM") {
			t.Fatalf("with a small limit on node %d, a list of 50 MB got %q", i, reply)
		}
		f.limit(n, 1<<30)
	}
	if reply := fill(); strings.HasPrefix(reply, "-OOM") {
		t.Errorf("with room on every node it got %q", reply)
	}
}
