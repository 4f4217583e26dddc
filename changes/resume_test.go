package changes_test

import (
	"context"
	"errors"
	"io"
	"net"
	"strconv"
	"testing"
	"time"

	"example.com/baton/changes"
	"example.com/baton/client"
	"example.com/baton/internal/testing/changestest"
)

// addMember lists a process of the name "n" that claims nothing.
func addMember(t *testing.T, cluster *changestest.Cluster, lifeMs string) {
	conn, err := net.Dial("tcp", cluster.Addrs()[0])
	if err != nil {
		t.Fatal(err)
	}
	defer conn.Close()
	if _, err = conn.Write(client.AppendCommand(nil, "CHANGES.MEMBERS", "n", "other", lifeMs)); err == nil {
		_, err = conn.Read(make([]byte, 256))
	}
	if err != nil {
		t.Fatal(err)
	}
}

func TestNowIsFixedForTheSharesOfOtherProcessesToo(t *testing.T) {
	const partitions = 64
	cluster := newCluster(t, 1, partitions)
	addMember(t, cluster, "60000")
	s := follow(t, cluster, changes.Config{Name: "n", From: changes.Now})
	for p := range partitions {
		write(cluster, p, "a")
	}
	addMember(t, cluster, "0")
	for p := range partitions {
		s.expect(p, "a")
	}
}

func TestASinkThatStoresOnlyResumeKeepsItsFirstNow(t *testing.T) {
	cluster := newCluster(t, 2, 4)
	s, stored := follow(t, cluster, changes.Config{From: changes.Now}), changes.Positions{}
	write(cluster, 0, "a")
	for stored[0].Seq == 0 {
		events, err := s.Poll(patient(t))
		if err != nil {
			t.Fatal(err)
		}
		for _, e := range events {
			stored[e.Partition] = e.Resume
		}
	}
	write(cluster, 3, "b")
	follow(t, cluster, changes.Config{From: changes.Now, Positions: stored, UntilNow: true}).drain().expect(3, "b")
}

func TestAPositionIsVoidedOnePollBeforeItsPartitionIsDropped(t *testing.T) {
	cluster := newCluster(t, 1, 1)
	write(cluster, 0, "a")
	stored := follow(t, cluster, changes.Config{UntilNow: true}).drain().stop()
	write(cluster, 0, "b")
	cluster.Trim(0)
	for s := follow(t, cluster, changes.Config{Positions: stored}); s.count(changes.KindRollback, changes.Trimmed) == 0; {
		stored = s.Positions()
		if err := s.poll(patient(t)); err != nil {
			t.Fatal(err)
		}
	}
	if !stored[0].NeedsSnapshot {
		t.Errorf("before the rollback the position was %v", stored[0])
	}
}

func TestALossIsToldOnceToAPositionThatSurvivedIt(t *testing.T) {
	for _, resync := range []bool{false, true} {
		cluster := newCluster(t, 1, 1)
		write(cluster, 0, "a")
		cfg := changes.Config{UntilNow: true, Resync: resync}
		cfg.Positions = follow(t, cluster, cfg).drain().stop()
		write(cluster, 0, "lost") // which the sink took, before it died
		cluster.Rewind(0, 1)
		s := follow(t, cluster, cfg).drain()
		if s.count(changes.KindRollback, changes.Rewound) != 1 || (s.others[0].Seq == 0) != resync || (len(s.keys[0]) == 1) != resync {
			t.Fatalf("resync %v: got %+v and %v", resync, s.others, s.keys)
		}
		cfg.Positions = s.stop()
		if s = follow(t, cluster, cfg).drain(); len(s.others) > 0 {
			t.Errorf("resync %v: the next run got %+v", resync, s.others)
		}
	}
}

func TestARollbackBelowTheSinksSnapshotBringsAnother(t *testing.T) {
	cluster := newCluster(t, 1, 1)
	write(cluster, 0, "a", "lost")
	s := follow(t, cluster, changes.Config{From: changes.Snapshot})
	s.until(func() bool { return s.count(changes.KindSnapshotEnd, "") == 1 })
	write(cluster, 0, "lost too")
	s.until(func() bool { return len(s.keys[0]) == 3 })
	positions := s.stop()
	cluster.Rewind(0, 1)
	s = follow(t, cluster, changes.Config{Positions: positions, UntilNow: true}).drain()
	if e := s.others[0]; e.Reason != changes.Diverged || e.Seq != 0 {
		t.Fatalf("got %+v", e)
	}
	s.expect(0, "a")
}

func TestUntilNowWaitsForAListFromAfterItsPredecessorsDeath(t *testing.T) {
	t.Parallel()
	const partitions = 64
	cluster := newCluster(t, 1, partitions)
	for p := range partitions {
		write(cluster, p, "a")
	}
	addMember(t, cluster, "60000")
	s := follow(t, cluster, changes.Config{Name: "n", UntilNow: true})
	s.until(func() bool { return len(s.keys) > 0 })
	cluster.HideMembers(true)
	ctx, cancel := context.WithTimeout(t.Context(), 4500*time.Millisecond) // longer than a dead process stays listed
	defer cancel()
	for ctx.Err() == nil {
		if err := s.poll(ctx); errors.Is(err, io.EOF) {
			t.Fatalf("it stopped after %d partitions", len(s.keys))
		}
	}
	addMember(t, cluster, "0")
	cluster.HideMembers(false)
	if s.drain(); len(s.keys) != partitions {
		t.Errorf("it stopped after %d partitions", len(s.keys))
	}
}

func TestAProcessInMemoryOwnsOnlyWhatItHasBuilt(t *testing.T) {
	const partitions, keys = 16, 350
	cluster := newCluster(t, 1, partitions)
	for i := range partitions * keys {
		write(cluster, i%partitions, strconv.Itoa(i))
	}
	cfg := changes.Config{Name: "n", InMemory: true}
	// step polls briefly, and counts the partitions that the process owns.
	step := func(s *sink) (owned int) {
		ctx, cancel := context.WithTimeout(t.Context(), 10*time.Millisecond)
		defer cancel()
		_ = s.poll(ctx)
		for p := range partitions {
			if !s.OwnsPartition(p) {
				continue
			}
			if owned++; len(s.keys[p]) != keys {
				t.Fatalf("it owns partition %d with %d keys", p, len(s.keys[p]))
			}
		}
		return owned
	}
	first, ctx := follow(t, cluster, cfg), patient(t)
	for owned := 0; owned < partitions && ctx.Err() == nil; {
		owned = step(first)
	}
	second := follow(t, cluster, cfg)
	for beats := cluster.Calls("CHANGES.MEMBERS"); cluster.Calls("CHANGES.MEMBERS") < beats+6 && ctx.Err() == nil; {
		if owned := step(first); owned != partitions {
			t.Fatalf("before the second process has polled, the first owns %d partitions", owned)
		}
	}
	for owned := 0; owned == 0 && ctx.Err() == nil; {
		owned = step(second)
	}
	if ctx.Err() != nil {
		t.Fatal("the second process never took a share")
	}
}

func TestASlowCallerKeepsItsSnapshotOpen(t *testing.T) {
	t.Parallel()
	cluster := newCluster(t, 1, 1)
	for i := range 1000 {
		write(cluster, 0, strconv.Itoa(i))
	}
	follow(t, cluster, changes.Config{From: changes.Snapshot})
	for ctx := patient(t); cluster.Calls("PING") == 0; time.Sleep(10 * time.Millisecond) {
		if ctx.Err() != nil {
			t.Fatal("the node hears nothing while the caller has no room")
		}
	}
}

func TestABatchThatTakesLongerThanASilenceArrivesInTheEnd(t *testing.T) {
	t.Parallel()
	cluster := newCluster(t, 1, 1)
	write(cluster, 0, "a")
	cluster.DelayBatches(0, 5500*time.Millisecond)
	s := follow(t, cluster, changes.Config{})
	ctx, cancel := context.WithTimeout(t.Context(), 40*time.Second)
	defer cancel()
	if err := s.poll(ctx); err != nil || len(s.keys[0]) != 1 {
		t.Errorf("got %v and %v", s.keys, err)
	}
}

func TestHeartbeatsWaitBehindNoBatch(t *testing.T) {
	t.Parallel()
	cluster := newCluster(t, 1, 1)
	cluster.DelayBatches(0, 4*time.Second)
	s := follow(t, cluster, changes.Config{Name: "n", From: changes.Now})
	write(cluster, 0, "a")
	before := cluster.Calls("CHANGES.MEMBERS")
	if s.expect(0, "a"); cluster.Calls("CHANGES.MEMBERS") < before+4 {
		t.Errorf("%d heartbeats came while the batch was on its way", cluster.Calls("CHANGES.MEMBERS")-before)
	}
}

func TestUntilNowAfterAStallWaitsForItsShare(t *testing.T) {
	t.Parallel()
	const partitions = 16
	cluster := newCluster(t, 1, partitions)
	for p := range partitions {
		write(cluster, p, "a")
	}
	addMember(t, cluster, "60000")
	s := follow(t, cluster, changes.Config{Name: "n", UntilNow: true, StallLimit: 200 * time.Millisecond})
	s.until(func() bool { return len(s.keys) > 0 })
	for ctx := patient(t); len(s.Positions()) > 0 && ctx.Err() == nil; {
		time.Sleep(time.Millisecond)
	}
	addMember(t, cluster, "1000") // the other has died
	if s.drain(); len(s.keys) != partitions {
		t.Errorf("it stopped after %d partitions", len(s.keys))
	}
}
