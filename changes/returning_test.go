package changes_test

import (
	"sync/atomic"
	"testing"
	"time"

	"example.com/baton/changes"
	"example.com/baton/internal/testing/changestest"
)

func TestACutOffProcessOwnsNothingUntilItHasCaughtUp(t *testing.T) {
	t.Parallel()
	cluster := changestest.New(t, changestest.Options{Nodes: 1, Partitions: 2, Password: "p"})
	s := follow(t, cluster, changes.Config{Name: "index", InMemory: true, User: "cut", Password: "p"})
	var applied atomic.Int64
	go func() {
		for events, err := s.Poll(t.Context()); err == nil; events, err = s.Poll(t.Context()) {
			for _, e := range events {
				applied.Add(int64(len(e.Changes)))
			}
		}
	}()
	awaitOwning := func(partition int, want bool) {
		t.Helper()
		for ctx := patient(t); s.OwnsPartition(partition) != want; time.Sleep(time.Millisecond) {
			if ctx.Err() != nil {
				t.Fatalf("OwnsPartition(%d) never became %t", partition, want)
			}
		}
	}
	awaitOwning(0, true)
	awaitOwning(1, true)
	cluster.Shun(0, "cut")
	awaitOwning(0, false)
	write(cluster, 0, "missed")
	cluster.DelayBatches(0, 300*time.Millisecond)
	cluster.Shun(0, "")
	if awaitOwning(0, true); applied.Load() == 0 {
		t.Error("it answers for the partition without the change that it missed")
	}
	awaitOwning(1, true) // which has had no change
}

func TestAPositionFromAfterALossOutlivesItsBranchInTheLog(t *testing.T) {
	cluster := newCluster(t, 1, 1)
	cluster.Rewind(0, 0)
	write(cluster, 0, "a")
	positions := follow(t, cluster, changes.Config{UntilNow: true}).drain().stop()
	for range 300 {
		cluster.Move(0, 0)
	}
	if s := follow(t, cluster, changes.Config{Positions: positions, UntilNow: true}).drain(); s.count(changes.KindRollback, changes.Rewound) > 0 {
		t.Errorf("moves brought %+v", s.others)
	}
}

func TestANameThatGoesOverToAClusterWithNoLossIsRewound(t *testing.T) {
	t.Parallel()
	restored, original := newCluster(t, 1, 1), newCluster(t, 2, 1)
	original.Restore(restored)
	write(restored, 0, "since the restore")
	write(original, 0, "since the backup")
	freeze := func(frozen bool) { original.Freeze(0, frozen); original.Freeze(1, frozen) }
	freeze(true)
	s := follow(t, restored, changes.Config{Name: "audit", Addrs: append(original.Addrs(), restored.Addrs()...)})
	s.expect(0, "since the restore")
	restored.Kill(0)
	freeze(false)
	s.expect(0, "since the restore", "since the backup")
	if s.count(changes.KindRollback, changes.Rewound) != 1 {
		t.Errorf("the sink was not told to drop the other cluster's keys: %+v", s.others)
	}
}
