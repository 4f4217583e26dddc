package partition_test

import (
	"testing"

	"example.com/baton/internal/cluster/partmap"
	"example.com/baton/internal/replica/partition"
)

// sharing is some replies behind one gate.
type sharing struct {
	partition.SharedGate
	bell
	node  *node
	watch *partition.CalmWatch
	stubs []partition.Stub
}

func (n *node) share(replies ...*reply) *sharing {
	s := &sharing{node: n}
	s.watch = n.keeper.Env.WatchCalm(&s.bell)
	s.watch.Renew()
	for _, r := range replies {
		var a partition.Awaited
		want(n.cluster, "may share", r.gate.MayShare(n.cluster.now, &a), true)
		s.Add(&a)
		s.stubs = append(s.stubs, a.Stub)
	}
	return s
}

func (s *sharing) state() string {
	s.Stamp(s.node.cluster.now)
	switch open, broken := s.Poll(s.watch); {
	case open:
		return "open"
	case broken:
		return "broken"
	}
	return "shut"
}

// dissolve gives the replies the gates that their stubs make.
func (s *sharing) dissolve(replies ...*reply) {
	for i, r := range replies {
		r.gate = s.stubs[i].Gate(s.node.Copy, s.node.cluster.now)
	}
}

func TestASharedGateWaitsForAllThatItsRepliesWould(t *testing.T) {
	k, a, b, c, _ := startWithLease(t, 3, 0)
	reads := a.share(a.read(), a.read())
	all := a.share(a.read(), a.write())
	a.ask(b)
	want(t, "the reads, with one answer", reads.state(), "shut")
	a.ask(c)
	want(t, "woken", reads.rung > 0, true)
	want(t, "with both", reads.state(), "open")
	k.exchange(a, b)
	want(t, "the write, with two syncs", all.state(), "shut")
	k.exchange(a, c)
	want(t, "with three", all.state(), "open")
}

func TestASharedGateBreaksIfAReplicaHasLeft(t *testing.T) {
	k, a, b, _, _ := startWithLease(t, 2, 0)
	k.epoch(partmap.Failover, set(b, a))
	b.learn()
	r, w := a.read(), a.write()
	s := a.share(r, w)
	k.exchange(a, b) // whose link answers for frames that its copy has ignored
	want(t, "the gate", s.state(), "broken")
	s.dissolve(r, w)
	want(t, "the read", r.outcome(), partition.Wait)
	want(t, "the write", w.outcome(), partition.Wait)
	k.settle(a, b)
	want(t, "the read in the end", r.outcome(), partition.Moved)
	want(t, "the write in the end", w.outcome(), partition.Lost)
}

func TestTheRepliesOfABrokenGateAreGivenInTheNextEpoch(t *testing.T) {
	k, a, b, _, _ := startWithLease(t, 3, 0)
	r, w := a.read(), a.write()
	s := a.share(r, w)
	k.exchange(a, b)
	want(t, "without one member", s.state(), "shut")
	rung := s.rung
	k.epoch(partmap.Shrink, set(a, b))
	a.learn()
	want(t, "woken", s.rung > rung, true)
	want(t, "once that is dropped", s.state(), "broken")
	want(t, "a gate from before may share", w.gate.MayShare(k.now, new(partition.Awaited)), false)
	s.dissolve(r, w)
	r.outcome()
	k.settle(a, b)
	want(t, "the read", r.outcome(), partition.Go)
	want(t, "the write", w.outcome(), partition.Go)
}

func TestASharedGateBreaksIfALeaseRunsOutBeforeItsStamp(t *testing.T) {
	k, a, b, _, _ := start(t, 2)
	a.heartbeat(b)
	prompt, late := a.share(a.unstamped(false)), a.share(a.unstamped(false))
	want(t, "within the lease", prompt.state(), "open")
	k.wait(lease)
	want(t, "after it", late.state(), "broken")
}
