package session

import (
	"slices"

	"example.com/baton/internal/front/command"
	"example.com/baton/internal/front/resp"
	"example.com/baton/internal/replica/partition"
	"example.com/baton/internal/storage/record"
)

// quickSweepSteps is how many steps of a read the worker takes itself: enough for a usual page of SCAN.
const quickSweepSteps = 3

// sweep is a command on its way over this node's active partitions.
type sweep struct {
	command.Sweeper
	copies *partition.Table
	write  bool

	at           record.PartitionID // of the next step, if there is more
	more, failed bool
	gates        []partition.Gate // one for each partition
}

// step takes the next step if the verdict is Go.
func (w *sweep) step(t *partition.Txn, r *partition.Request) partition.Verdict {
	c, v := w.copies.Find(w.at)
	if c != nil {
		v = c.Begin(t, partition.AnySlot, w.write, r)
	}
	if v.Outcome != partition.Go {
		return v
	}
	w.Step(t.Tx)
	if n := len(w.gates); n == 0 || w.gates[n-1].Partition() != w.at {
		w.gates = append(w.gates, partition.Gate{})
	}
	w.failed = t.Commit(false, &w.gates[len(w.gates)-1]) != nil
	w.at, w.more = w.Next()
	return v
}

// sweep runs a command a little at a time. It moves to another thread once it is long or has to wait.
// It first waits for the commands before it, since it must not overtake one that is then refused.
func (s *session) sweep(spec *command.Spec) (done bool) {
	k := s.Keeper()
	if k == nil {
		return s.awaitMap()
	}
	if !s.settled() {
		return false
	}
	w := &sweep{Sweeper: spec.Start(&s.call), copies: k.Copies, write: spec.Write}
	if w.Sweeper == nil {
		return true
	}
	if r, barred := s.bar(w.Left()...); barred {
		s.refuseAll(r.text)
	} else if w.at, w.more = w.Next(); !w.write && s.sweepHere(w) {
		w.Finish(&s.out)
	} else {
		s.offload(s.host.Go, func(out *resp.Writer) func() { return s.sweepElsewhere(w, out) })
	}
	return true
}

// sweepHere reports whether the reply may be given now.
func (s *session) sweepHere(w *sweep) bool {
	for n := 0; w.more; n++ {
		if n == quickSweepSteps || w.step(&s.worker.txn, &s.request).Outcome != partition.Go || w.failed {
			return false
		}
	}
	now := s.host.Now()
	return !slices.ContainsFunc(w.gates, func(g partition.Gate) bool {
		g.Stamp(now)
		return g.Poll(s.task, now).Outcome != partition.Go
	})
}

func (s *session) sweepElsewhere(w *sweep, out *resp.Writer) (then func()) {
	waiter, t := s.newWaiter(), &partition.Txn{}
	for w.more && !w.failed {
		if waiter.until(func(r *partition.Request) partition.Verdict { return w.step(t, r) }).Outcome != partition.Go {
			w.failed = true
		}
	}
	for i := 0; i < len(w.gates) && !w.failed; i++ {
		w.failed = waiter.pass(&w.gates[i]).Outcome != partition.Go
	}
	switch {
	case w.failed && w.write && len(w.gates) > 0:
		out.Error(errUnknown)
		return func() { s.wroteTo(0) }
	case w.failed:
		return func() { s.refuseAll(errChanging) }
	}
	w.Finish(out)
	return func() {
		for i := range w.gates {
			if w.gates[i].Wrote() {
				s.wroteTo(w.gates[i].Copies())
			}
		}
	}
}
