package testcluster

import (
	"testing"

	"github.com/prometheus/procfs"
)

func TestAFreezeHasTakenEffectWhenItReturns(t *testing.T) {
	n := New(t, Options{Nodes: 1, Partitions: 1}).Node(0)
	threads, err := procfs.AllThreads(n.Pid())
	if err != nil {
		t.Fatal(err)
	}
	for range 500 {
		n.Freeze()
		for _, thread := range threads {
			if stat, err := thread.Stat(); err == nil && stat.State == "S" {
				t.Fatalf("thread %d could still be woken", thread.PID)
			}
		}
		n.Thaw()
	}
}
