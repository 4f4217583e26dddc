package changes_test

import (
	"context"
	"errors"
	"io"
	"net"
	"slices"
	"strconv"
	"testing"
	"time"

	"example.com/baton/changes"
)

func TestCommitAndForget(t *testing.T) {
	cluster := newCluster(t, 2, 4)
	cfg := changes.Config{Addrs: cluster.Addrs(), Name: "n", UntilNow: true}
	run := func(commit bool, want ...string) {
		t.Helper()
		s := follow(t, cluster, cfg).drain()
		s.expect(1, want...)
		if commit {
			s.commit()
		}
		s.Close()
	}
	write(cluster, 1, "a")
	run(true, "a")
	write(cluster, 1, "b")
	run(false, "b")
	run(true, "b")
	run(true)
	if err := changes.Forget(patient(t), cfg); err != nil {
		t.Fatal(err)
	}
	run(true, "a", "b")
}

func TestSuccessorKeepsTheStartOfAnEmptyPartition(t *testing.T) {
	cluster := newCluster(t, 1, 1)
	follow(t, cluster, changes.Config{Name: "n", UntilNow: true}).drain().Close()
	write(cluster, 0, "a")
	follow(t, cluster, changes.Config{Name: "n", From: changes.Now, UntilNow: true}).drain().expect(0, "a")
}

func TestCommitOfALostPositionLeadsToTheRollback(t *testing.T) {
	cluster := newCluster(t, 1, 1)
	write(cluster, 0, "a", "lost")
	s := follow(t, cluster, changes.Config{Name: "n"})
	s.expect(0, "a", "lost")
	cluster.Rewind(0, 1)
	s.commit()
	s.until(func() bool { return s.count(changes.KindRollback, changes.Rewound) == 1 })
	s.commit()
}

func TestSuccessorKeepsTheFirstNow(t *testing.T) {
	cluster := newCluster(t, 2, 4)
	write(cluster, 1, "before")
	follow(t, cluster, changes.Config{Name: "n", From: changes.Now}).Close()
	write(cluster, 1, "a")
	follow(t, cluster, changes.Config{Name: "n", From: changes.Now, UntilNow: true}).drain().expect(1, "a")
}

func TestCommitWaitsOutAFailover(t *testing.T) {
	cluster := newCluster(t, 2, 2)
	write(cluster, 0, "a")
	s := follow(t, cluster, changes.Config{Name: "n"})
	s.expect(0, "a")
	cluster.Freeze(0, true)
	time.AfterFunc(100*time.Millisecond, func() { cluster.Move(0, 1) })
	s.commit()
	s.Close()
	follow(t, cluster, changes.Config{Addrs: cluster.Addrs(), Name: "n", UntilNow: true}).drain().expect(0)
}

func TestProcessesShareAndTheDeposedCannotCommit(t *testing.T) {
	const partitions = 64
	cluster := newCluster(t, 2, partitions)
	cfg := changes.Config{Name: "n"}
	for p := range partitions {
		write(cluster, p, "a")
	}
	first := follow(t, cluster, cfg)
	first.until(func() bool { return len(first.keys) == partitions })

	second := follow(t, cluster, changes.Config{Name: "n", From: changes.Now}) // returns with its share claimed
	taken := second.Positions()
	if len(taken) == 0 || len(taken) == partitions {
		t.Fatalf("the second process took %d partitions", len(taken))
	}
	first.commit()
	first.until(func() bool { return first.count(changes.KindEnd, changes.Deposed) == len(taken) })
	for p := range partitions {
		write(cluster, p, "b")
	}
	for p := range partitions {
		if _, moved := taken[p]; moved {
			second.expect(p, "a", "b")
		} else {
			first.expect(p, "a", "b")
		}
	}
	for p := range taken {
		first.expect(p, "a")
	}
	second.Close() // without a commit, so the positions are still those from before "a"
	for p := range taken {
		first.expect(p, "a", "a", "b")
	}
}

func TestUntilNowOutwaitsADeadPredecessor(t *testing.T) {
	const partitions = 64
	cluster := newCluster(t, 1, partitions)
	for p := range partitions {
		write(cluster, p, "a")
	}
	dead, err := net.Dial("tcp", cluster.Addrs()[0])
	if err == nil {
		defer dead.Close()
		_, err = io.WriteString(dead, "*4\r\n$15\r\nCHANGES.MEMBERS\r\n$1\r\nn\r\n$4\r\ndead\r\n$4\r\n1000\r\n")
	}
	if err == nil {
		_, err = dead.Read(make([]byte, 64))
	}
	if err != nil {
		t.Fatal(err)
	}
	if s := follow(t, cluster, changes.Config{Name: "n", UntilNow: true}).drain(); len(s.keys) != partitions {
		t.Errorf("stopped after %d partitions", len(s.keys))
	}
}

func TestUntilNowWaitsForAPartitionThatALossTookAway(t *testing.T) {
	cluster := newCluster(t, 1, 1)
	write(cluster, 0, "a", "lost")
	s := follow(t, cluster, changes.Config{Name: "n", UntilNow: true})
	s.expect(0, "a", "lost")
	cluster.HideMembers(true) // so it cannot claim again yet
	cluster.Rewind(0, 1)
	s.commit()
	s.until(func() bool { return s.count(changes.KindEnd, changes.Deposed) > 0 })
	ctx, cancel := context.WithTimeout(t.Context(), 50*time.Millisecond)
	defer cancel()
	if err := s.poll(ctx); errors.Is(err, io.EOF) && len(s.keys[0]) < 3 {
		t.Fatal("it ended without the partition")
	}
	cluster.HideMembers(false)
	s.drain().expect(0, "a", "lost", "a")
}

func TestRewoundIsARollback(t *testing.T) {
	for _, resync := range []bool{false, true} {
		cluster := newCluster(t, 1, 1)
		write(cluster, 0, "a", "lost")
		cfg := changes.Config{Name: "n", UntilNow: true, Resync: resync}
		s := follow(t, cluster, cfg).drain()
		s.commit()
		s.Close()
		cluster.Rewind(0, 1)

		s = follow(t, cluster, cfg).drain()
		if e := s.others[0]; e.Reason != changes.Rewound || e.Seq != 0 || len(s.keys[0]) != 1 {
			t.Errorf("resync %v: got %+v and %v", resync, e, s.keys)
		}
		s.commit()
		s.Close()
		if s = follow(t, cluster, cfg).drain(); len(s.others) > 0 {
			t.Errorf("resync %v: after a commit, got %+v", resync, s.others)
		}
	}
}

func TestCommitNeedsAName(t *testing.T) {
	if follow(t, newCluster(t, 1, 1), changes.Config{}).Commit(context.Background()) == nil {
		t.Error("no error")
	}
}

func TestRewoundBeforeTheFirstCommit(t *testing.T) {
	for from, want := range map[changes.Origin]int{changes.Start: 1, changes.Snapshot: 1, changes.Now: 0} {
		cluster := newCluster(t, 1, 1)
		write(cluster, 0, "a", "lost")
		cluster.Rewind(0, 1)
		cfg := changes.Config{Name: "n", UntilNow: true, From: from}
		s := follow(t, cluster, cfg).drain()
		if len(s.others) == 0 || s.others[0].Kind != changes.KindRollback || s.others[0].Seq != 0 || len(s.keys[0]) != want {
			t.Errorf("from %v: got %+v and %v", from, s.others, s.keys)
		}
		s.commit()
		s.Close()
		if s = follow(t, cluster, cfg).drain(); len(s.others) > 0 || len(s.keys[0]) > 0 {
			t.Errorf("from %v: after a commit, got %+v and %v", from, s.others, s.keys)
		}
	}
}

func TestCommitEventsLeavesLaterOnesForTheNextOwner(t *testing.T) {
	cluster := newCluster(t, 1, 1)
	cfg := changes.Config{Name: "n"}
	s := follow(t, cluster, cfg)
	write(cluster, 0, "a")
	first, err := s.Poll(patient(t))
	if err != nil {
		t.Fatal(err)
	}
	write(cluster, 0, "b")
	s.expect(0, "b")
	stale := changes.Event{Resume: s.Positions()[0], Token: first[0].Token - 1}
	if err := s.CommitEvents(patient(t), append(first, stale)...); err != nil {
		t.Fatal(err)
	}
	s.Close()
	cfg.UntilNow = true
	follow(t, cluster, cfg).drain().expect(0, "b")
}

func TestWhatIsAcknowledgedIsCommittedSoonAndByClose(t *testing.T) {
	cluster := newCluster(t, 1, 1)
	cfg := changes.Config{Name: "n"}
	s := follow(t, cluster, cfg)
	take := func(key string) []changes.Event {
		write(cluster, 0, key)
		events, err := s.Poll(patient(t))
		if err != nil {
			t.Fatal(err)
		}
		return events
	}
	events := take("a")
	before := cluster.Calls("CHANGES.COMMIT")
	s.Acknowledge(events...)
	for ctx := patient(t); cluster.Calls("CHANGES.COMMIT") == before; time.Sleep(time.Millisecond) {
		if ctx.Err() != nil {
			t.Fatal("nothing was committed")
		}
	}
	s.Acknowledge(take("b")...)
	take("c")
	s.Close()
	cfg.UntilNow = true
	follow(t, cluster, cfg).drain().expect(0, "c")
}

func TestAProcessThatStallsLosesItsPartitionsUntilItPollsAgain(t *testing.T) {
	const partitions = 64
	cluster := newCluster(t, 2, partitions)
	for p := range partitions {
		write(cluster, p, "a")
	}
	stuck := follow(t, cluster, changes.Config{Name: "n", StallLimit: 200 * time.Millisecond})
	events, err := stuck.Poll(patient(t))
	if err != nil {
		t.Fatal(err)
	}
	other := follow(t, cluster, changes.Config{Name: "n"})
	other.until(func() bool { return len(other.keys) == partitions })
	for ctx := patient(t); len(stuck.Positions()) > 0 || stuck.Owns(&events[0]); time.Sleep(time.Millisecond) {
		if ctx.Err() != nil {
			t.Fatal("the stalled process has not let go")
		}
	}
	stuck.until(func() bool { return len(stuck.keys) > 0 })
}

func TestAProcessThatStallsAloneRepeatsNothing(t *testing.T) {
	cluster := newCluster(t, 1, 1)
	write(cluster, 0, "a")
	s := follow(t, cluster, changes.Config{Name: "n", StallLimit: time.Millisecond})
	s.expect(0, "a")
	for ctx, beats := patient(t), cluster.Calls("CHANGES.MEMBERS"); cluster.Calls("CHANGES.MEMBERS") < beats+3 && ctx.Err() == nil; {
		time.Sleep(time.Millisecond)
	}
	write(cluster, 0, "b")
	s.expect(0, "a", "b")
	if claims := cluster.Calls("CHANGES.CLAIM"); claims != 1 {
		t.Errorf("%d claims", claims)
	}
}

func TestAProcessWithItsStateInMemoryStartsFromASnapshot(t *testing.T) {
	cluster := newCluster(t, 1, 1)
	write(cluster, 0, "a")
	for range 2 {
		s := follow(t, cluster, changes.Config{Name: "n", InMemory: true, UntilNow: true}).drain()
		if s.commit(); s.count(changes.KindSnapshotEnd, "") != 1 {
			t.Errorf("got %+v", s.others)
		}
		s.expect(0, "a")
		s.Close()
	}
}

func TestAStandbyTakesOverFromWhereItIs(t *testing.T) {
	const partitions = 32
	cluster := newCluster(t, 2, partitions)
	cfg := changes.Config{Name: "n", InMemory: true}
	owned := func(s *sink) (count int) {
		for p := range partitions {
			if s.OwnsPartition(p) {
				count++
			}
		}
		return count
	}
	var keys []string
	writeAll := func(sinks ...*sink) {
		key := strconv.Itoa(len(keys))
		keys = append(keys, key)
		for p := range partitions {
			write(cluster, p, key)
		}
		for _, s := range sinks {
			for p := range partitions {
				s.until(func() bool { return slices.Contains(s.keys[p], key) })
			}
			s.commit()
		}
	}
	first := follow(t, cluster, cfg)
	writeAll(first)
	second := follow(t, cluster, cfg)
	for ctx := patient(t); owned(second) == 0 || owned(first)+owned(second) != partitions; writeAll(first, second) {
		if ctx.Err() != nil {
			t.Fatalf("they own %d and %d partitions", owned(first), owned(second))
		}
	}
	writeAll(first, second)
	second.Close()
	for ctx := patient(t); owned(first) < partitions && ctx.Err() == nil; {
		time.Sleep(time.Millisecond)
	}
	writeAll(first)
	for p := range partitions {
		first.expect(p, keys...)
	}
	if snapshots := first.count(changes.KindSnapshotBegin, ""); snapshots != partitions || owned(first) != partitions {
		t.Errorf("the process that stayed had %d snapshots, and owns %d partitions", snapshots, owned(first))
	}
}
