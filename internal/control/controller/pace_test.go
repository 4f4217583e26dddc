package controller

import (
	"log/slog"
	"slices"
	"strconv"
	"testing"
	"time"

	"example.com/baton/internal/cluster/admin"
	"example.com/baton/internal/cluster/partmap"
	"example.com/baton/internal/cluster/timing"
	"example.com/baton/internal/format"
	"example.com/baton/internal/platform/host"
	"example.com/baton/internal/storage/record"
)

// bench is a controller whose nodes report that all is well, and do nothing.
type bench struct {
	*Controller
	m   *partmap.Map
	now host.Instant
}

func newBench(nodes int) *bench { return newBenchOf(nodes, 256) }

func newBenchOf(nodes, partitions int) *bench {
	b := &bench{now: host.Instant(time.Hour)}
	b.Controller = New(Config{Self: 1, Timing: timing.New(time.Second, time.Minute), Log: slog.New(slog.DiscardHandler)}, b.now)
	b.Logged = func(uint64) []partmap.NodeID { return b.m.Voters() }
	b.m = partmap.New(partmap.Settings{Partitions: partitions, Copies: 3, MinCopies: 2, Founders: nodes}, profileOf(1), 1)
	b.m.BeginAt(format.Latest)
	for id := 2; id <= nodes; id++ {
		b.join(id)
	}
	for range 2 * nodes {
		b.step(time.Second, nodes)
	}
	return b
}

func profileOf(id int) partmap.Profile {
	return partmap.Profile{Name: "n" + strconv.Itoa(id), PeerAddr: "peer" + strconv.Itoa(id)}
}

func (b *bench) join(id int) {
	b.Submit(&Request{Join: &partmap.Node{Profile: profileOf(id), Boot: 1}, Done: func(Result, error) {}})
}

// step lets time pass, has the first few nodes report, and applies one decision.
func (b *bench) step(d time.Duration, reporting int) {
	b.now = b.now.Add(d)
	for _, n := range b.m.Nodes[:min(reporting, len(b.m.Nodes))] {
		b.Report(partmap.Member{Node: n.ID, Boot: 1}, &Report{Profile: n.Profile, MapIndex: b.m.Index}, b.now)
	}
	if c, _ := b.Decide(b.m, b.now); c != nil {
		b.m = b.m.Apply(c, b.m.Index+1)
	}
}

func (b *bench) pendingOn(id partmap.NodeID) (count int) {
	for _, e := range b.m.Entries {
		if slices.Contains(e.Pending, id) {
			count++
		}
	}
	return count
}

func TestANewNodeIsFilledAFewCopiesAtATime(t *testing.T) {
	b := newBench(4)
	b.join(5)
	if b.step(time.Second, 4); b.pendingOn(5) != 0 {
		t.Fatal("a node was given copies before it reported")
	}
	for range 5 {
		if b.step(time.Second, 5); b.pendingOn(5) != 8 {
			t.Fatalf("%d copies are being filled", b.pendingOn(5))
		}
	}
}

func TestANodeGoesAwayDuringAMove(t *testing.T) {
	b := newBench(5)
	b.step(2*b.Timing.Unreported, 4)
	to := b.m.Plan[0][slices.IndexFunc(b.m.Plan[0][1:], func(id partmap.NodeID) bool { return id != 5 })+1]
	b.Submit(&Request{Admin: &admin.Request{Op: admin.OpMove, Node: b.m.Name(to)}, Done: func(_ Result, err error) {
		if err != nil {
			t.Error(err)
		}
	}})
	b.step(b.Timing.RebuildAfter, 4)
	if !b.m.Node(5).Away || slices.ContainsFunc(b.m.Plan, func(row []partmap.NodeID) bool { return slices.Contains(row, 5) }) {
		t.Fatal("the plan still counts on a node that is away")
	}
	for p, e := range b.m.Entries[:b.m.Partitions] {
		full := func(id partmap.NodeID) bool {
			return (id == e.Active.Node || !e.Names(id)) && b.fillsOf(id) >= 64
		}
		if len(e.Set)+len(e.Pending) < 3 && !slices.ContainsFunc(b.m.Plan[p], full) {
			t.Fatalf("the rebuild of partition %d waits, though its nodes have room", p)
		}
	}
}

// fillsOf counts the copies that a node is sending or taking.
func (b *bench) fillsOf(id partmap.NodeID) int {
	count := b.pendingOn(id)
	for _, e := range b.m.Entries {
		if e.Active.Node == id {
			count += len(e.Pending)
		}
	}
	return count
}

func TestANodeThatComesBackIsRefilledInWaves(t *testing.T) {
	b := newBench(4)
	b.step(2*b.Timing.Unreported, 3)
	for wave := range 3 { // of 64, since it has 192 copies
		if b.step(b.Timing.Wave, 4); b.pendingOn(4) != 64 {
			t.Fatalf("wave %d fills %d copies", wave, b.pendingOn(4))
		}
		c := &partmap.Command{Base: b.m.Index}
		for p, e := range b.m.Used() {
			if len(e.Pending) > 0 {
				grown := partmap.Entry{Active: e.Active, Set: append(slices.Clone(e.Set), partmap.Member{Node: 4, Boot: 1}), Cause: partmap.Grow}
				c.Changes = append(c.Changes, partmap.Change{Partition: record.PartitionID(p), Entry: grown})
			}
		}
		b.m = b.m.Apply(c, b.m.Index+1)
		if b.step(b.Timing.Wave/2, 4); b.pendingOn(4) != 0 {
			t.Fatalf("wave %d is followed at once", wave)
		}
	}
	for p, e := range b.m.Used() {
		if len(e.Set) != 3 {
			t.Fatalf("partition %d is left with %d copies", p, len(e.Set))
		}
	}
}

func TestAStoppingActiveStaysAMemberUntilItsSuccessorKnows(t *testing.T) {
	b := newBench(4)
	e := b.m.Entries[0]
	old, successor := e.Active, e.Set[1]
	b.Report(old, &Report{
		Profile: b.m.Node(old.Node).Profile, Stopping: true, Proposals: []partmap.Proposal{{Epoch: e.Epoch, Successor: successor}},
	}, b.now)
	for range 2 {
		if b.step(0, 0); b.m.Entries[0].Active != successor || !b.m.Entries[0].Names(old.Node) {
			t.Fatalf("before the successor has reported: %+v", b.m.Entries[0])
		}
	}
	b.Report(successor, &Report{Profile: b.m.Node(successor.Node).Profile, MapIndex: b.m.Index, Changing: true}, b.now)
	if b.step(0, 0); !b.m.Entries[0].Names(old.Node) {
		t.Fatalf("while the successor is opening its epoch: %+v", b.m.Entries[0])
	}
	b.Report(successor, &Report{Profile: b.m.Node(successor.Node).Profile, MapIndex: b.m.Index}, b.now)
	if b.step(0, 0); b.m.Entries[0].Names(old.Node) {
		t.Fatalf("after it has: %+v", b.m.Entries[0])
	}
}

func TestAWaveOfFillsIsBoundedInALargeCluster(t *testing.T) {
	const nodes, staying = 60, 55
	b := newBenchOf(nodes, 8192)
	b.step(2*b.Timing.Unreported, staying)
	filling := 0
	for wave := 1; wave <= 2; wave++ {
		b.step(b.Timing.Wave, nodes)
		before := filling
		filling = 0
		for _, e := range b.m.Entries {
			if len(e.Set) >= b.m.MinCopies && !slices.ContainsFunc(e.Set, func(m partmap.Member) bool { return m.Node > staying }) {
				filling += len(e.Pending)
			}
		}
		if filling-before != waveFills {
			t.Fatalf("wave %d started %d fills", wave, filling-before)
		}
	}
}

func TestFillsWaitForARestartedNodeToLoadButNotForLong(t *testing.T) {
	for _, finishes := range []bool{true, false} {
		b := newBench(4)
		report := func(loading bool, after time.Duration) {
			b.Report(partmap.Member{Node: 4, Boot: 2}, &Report{Profile: profileOf(4), Loading: loading}, b.now.Add(after))
			b.step(after, 3)
		}
		for range 5 {
			if report(true, loadTime/5); b.pendingOn(4) != 0 {
				t.Fatalf("%d copies are filled during the load", b.pendingOn(4))
			}
		}
		if finishes {
			report(false, 0)
		} else {
			report(true, loadTime/5)
		}
		if b.pendingOn(4) != 64 {
			t.Fatalf("%d copies are being filled; the load has ended: %v", b.pendingOn(4), finishes)
		}
	}
}
