package session

import (
	"maps"
	"slices"

	"example.com/baton/internal/front/command"
	"example.com/baton/internal/front/resp"
	"example.com/baton/internal/platform/host"
	"example.com/baton/internal/platform/scheduler"
	"example.com/baton/internal/replica/partition"
	"example.com/baton/internal/storage/record"
)

// A sweep is a command over all of a node's partitions, such as SCAN, KEYS or FLUSHALL.
//
// A client covers the cluster by sending it to each node that its map calls an active. That map may be old, and the
// nodes are asked at different times. If each node covered only its present partitions, one that moved could be missed
// by both its old active and its new one, with no error.
//
// So those sweeps pass over a partition only if the node is sure that the client's map names another node for it, and
// that one covers it. That is so if the partition has had one other active for as long as the client's map may be old
// (tenures.go), and the client's map is not newer than the node's (currency.go). They cover every other partition, by
// forwarding each step to its active. Where this node has a replica that has lost its active, they wait for the outcome.

const (
	// quickSweepSteps is how many steps the worker takes itself: enough for a usual page of SCAN.
	quickSweepSteps = 3
	everyPartition  = -1
)

// sweep is a command on its way over partitions, and the steps of its operation.
type sweep struct {
	command.Sweeper
	x          *executor
	spec       *command.Spec
	args       [][]byte // its own copy, since a link reads on meanwhile
	confinedTo int      // a partition, or everyPartition
	tenures    *tenures
	began      host.Instant
	since      host.Instant // it also covers the partitions whose active may have changed after this
	everywhere bool         // or all, since nothing is known of the client's map

	at        record.PartitionID // of the next step, if there is more
	more      bool
	failure   partition.Verdict // Go until it fails
	gates     []partition.Gate  // of the steps, less those that have opened
	copies    int               // the fewest that hold one of its writes, or 0 if there are none
	forwarder forwarder
	touched   bool        // a write of it may take effect
	reply     resp.Writer // if another thread has written it, since it may be large
}

// newSweep returns nil after writing an error.
func (x *executor) newSweep(spec *command.Spec, only int) *sweep {
	w := &sweep{x: x, spec: spec, args: ownArgs(x.call.Args), confinedTo: only, tenures: x.tenures.Load(), since: host.Never}
	w.everywhere = x.client.Database() != 0 // whose clients' maps name only its own active
	w.reply.Proto, w.began = x.out.Proto, x.request.Now
	if !w.begin() {
		return nil
	}
	return w
}

// needsCurrentMap reports whether the client's map may be newer than any that the node has checked its own against.
func (s *session) needsCurrentMap(w *sweep) bool {
	if w.since == host.Never || s.Controller() == s.Self() {
		return false
	}
	if page, isScan := w.Sweeper.(paged); isScan {
		given, _ := page.Cursors()
		return given == 0 || s.scansByLatestMap() || s.currency.doubted.Load()
	}
	return true
}

// begin starts the sweep, or starts it afresh.
func (w *sweep) begin() (ok bool) {
	w.x.call.Args = w.args
	if w.Sweeper = w.spec.Start(&w.x.call); w.Sweeper == nil {
		return false
	}
	if w.only() {
		w.Confine(record.PartitionID(w.confinedTo))
	} else if reach := w.Reach(); reach > 0 {
		w.since = w.began.Add(-reach)
	}
	if page, isScan := w.Sweeper.(paged); isScan && !w.only() {
		page.Bears(w.tenures.departures)
	}
	w.next()
	return true
}

// only reports whether the sweep covers one partition, wherever that is.
func (w *sweep) only() bool { return w.confinedTo != everyPartition }

// goesOn reports whether there is a next step, and memory for what the steps have gathered.
func (w *sweep) goesOn() bool {
	return w.x.Reserve(w.Bytes()) && w.more && w.failure.Outcome == partition.Go
}

// owes reports whether the sweep must cover a partition. Only FLUSHALL comes to those of databases above 0. Every node
// covers them all, since a client's map does not name their actives.
func (w *sweep) owes(p record.PartitionID) bool {
	if !w.only() && w.tenures.DatabaseOf(p) != 0 {
		return w.spec.Name == "flushall" && w.tenures.Entries[p].Epoch != 0
	}
	return w.only() || w.everywhere && w.since != host.Never || !w.tenures.leavesToOthers(p, w.since)
}

// next moves on to the next partition that the sweep may have to cover.
func (w *sweep) next() {
	for w.at, w.more = w.Next(); w.more; w.at, w.more = w.Next() {
		if w.owes(w.at) || w.since != host.Never && w.tenures.Entries[w.at].Names(w.tenures.self) {
			return
		}
	}
}

// answer writes the reply of a sweep that has succeeded.
func (w *sweep) answer() {
	if w.reply.Buf != nil {
		w.x.adopt(w.reply.Buf)
	} else {
		w.Finish(&w.x.out)
	}
	w.timeSweep()
}

// step takes the next step here, if the verdict is Go.
func (w *sweep) step(t *partition.Txn, r *partition.Request) partition.Verdict {
	c, v := w.x.Keeper().Copies.Find(w.at)
	if c != nil {
		frugal := *r
		frugal.Frugal = true // the only sweep that writes is a flush
		v = c.Begin(t, partition.AnySlot, w.spec.Write, &frugal)
	}
	switch {
	case v.Outcome == partition.Go:
	case v.Outcome == partition.Wait || w.owes(w.at) || w.x.Guide() != nil:
		return v
	default: // it is a replica, and stays one
		w.next()
		return partition.Verdict{}
	}
	w.Step(t.Tx)
	var g partition.Gate
	if t.Commit(false, &g) != nil {
		return partition.Verdict{Outcome: partition.Down}
	}
	g.Stamp(w.x.host.Now())
	w.gates, w.touched = append(w.gates, g), w.touched || w.spec.Write
	w.next()
	return v
}

func (w *sweep) forwards(v partition.Verdict) bool {
	return v.Outcome == partition.Moved && w.since != host.Never && w.owes(w.at)
}

// resume goes as far as it can. When it reports true, the sweep has ended unless the executor is busy.
func (w *sweep) resume() (done bool) {
	x := w.x
	if v, waits := x.awaitRoom(); waits {
		x.task.RunBy(v.Until)
		return false
	}
	for n := 0; w.reply.Buf == nil && x.lacks == 0 && w.goesOn(); n++ {
		if n == quickSweepSteps {
			return w.offload()
		}
		gates := len(w.gates)
		switch v := w.step(&x.worker.txn, &x.request); {
		case v.Outcome == partition.Go:
			if x.op.since = 0; len(w.gates) == gates {
				n-- // passing over a replica is no work
			}
		case w.forwards(v):
			return w.offload()
		case v.Outcome == partition.Wait && x.park(v.Until, partition.Deadline):
			return false
		default:
			w.failure = v
		}
	}
	if x.lacks > 0 { // like a job, it lets go of its memory before it waits for more
		x.op.needs, x.lacks = 2*x.lacks, 0
		x.working.Settle(0)
		w.begin()
		return w.resume()
	}
	for ; len(w.gates) > 0 && w.failure.Outcome == partition.Go; w.gates = w.gates[1:] {
		g := &w.gates[0]
		if w.failure = g.Poll(x.task, x.host.Now()); w.failure.Outcome == partition.Wait && x.park(w.failure.Until, partition.Deadline) {
			w.failure = partition.Verdict{}
			return false
		}
		if g.Wrote() && (w.copies == 0 || g.Copies() < w.copies) {
			w.copies = g.Copies()
		}
	}
	return true
}

// offload has another thread take steps, until one has to wait.
func (w *sweep) offload() (done bool) {
	x := w.x
	x.offload(x.host.Go, func(*resp.Writer) func() {
		defer w.forwarder.end(x.Server)
		for w.goesOn() {
			var v partition.Verdict
			x.Scheduler.Run(scheduler.Command, func(thread *scheduler.Job) { v = w.stepOn(thread) })
			if w.forwards(v) {
				v = w.forward(v.Active)
			}
			if v.Outcome == partition.Wait {
				break
			}
			w.failure = v
		}
		if !w.more && x.lacks == 0 {
			w.Finish(&w.reply)
		}
		return func() { x.op.since = 0 }
	})
	return false
}

// stepOn takes steps here for as long as their verdict is Go.
func (w *sweep) stepOn(thread *scheduler.Job) (v partition.Verdict) {
	for t := new(partition.Txn); v.Outcome == partition.Go && w.goesOn(); thread.Step(0) {
		now := w.x.host.Now()
		v = w.step(t, &partition.Request{Now: now, NowMs: w.x.ClockMs(now), Waker: w.x.task, Overdue: true})
	}
	return v
}

// sweep runs a command over the node's partitions, or only one.
// It first waits for the commands before it, since it must not overtake one that is then refused.
func (s *session) sweep(spec *command.Spec, only int) (done bool) {
	if s.Keeper() == nil {
		return s.awaitMap()
	}
	if !s.settled() {
		return false
	}
	w := s.newSweep(spec, only)
	if w == nil {
		return true
	}
	if s.needsCurrentMap(w) && s.barSweep(w) == "" {
		current := false
		s.offload(s.host.Go, func(*resp.Writer) func() {
			current = s.catchUpWithMap()
			return nil
		})
		s.continueWith(func() bool {
			if !current && spec.Name == "flushall" { // there may be a database that the node has not heard of
				s.refuseAll(errUnchecked, true)
				return true
			}
			w.tenures, w.everywhere = s.tenures.Load(), w.everywhere || !current
			return !w.begin() || s.runSweep(w)
		})
		return true
	}
	return s.runSweep(w)
}

func (s *session) runSweep(w *sweep) (done bool) {
	if text := s.barSweep(w); text != "" {
		s.refuseAll(text, w.spec.Write)
		return true
	}
	s.continueWith(func() bool {
		switch {
		case !w.resume():
			return false
		case w.failure.Outcome == partition.Go && !s.mayGivePage(w):
			s.out.Error(errDeparted)
		case w.failure.Outcome == partition.Go:
			if w.answer(); w.copies > 0 {
				s.wroteTo(w.copies)
			}
		case w.touched:
			s.out.Error(errUnknown)
			s.wroteTo(0)
		default:
			s.refuseAll(errChanging, w.spec.Write)
		}
		return true
	})
	return true
}

// barSweep returns the error of a refusal that stands in a sweep's way, if any does.
func (s *session) barSweep(w *sweep) string {
	if s.refused != nil {
		for _, p := range slices.Sorted(maps.Keys(s.refused)) {
			if w.owes(p) {
				return s.refused[p].text
			}
		}
	}
	if r, barred := s.bar(anyPartition); barred {
		return r.text
	}
	if w.spec.Write && s.refusesWrites {
		return errBehind
	}
	if s.lingering == nil || w.only() {
		return ""
	}
	return s.lingeringOnSweep(w)
}

// batonSweep serves BATON SWEEP, which is what a node sends to forward a step.
func (s *session) batonSweep(args [][]byte) bool {
	m, w := s.Map(), &words{rest: args[2:]}
	if m == nil {
		return s.awaitMap()
	}
	p := w.number()
	spec, why := command.Lookup(w.rest)
	if why == "" && (spec.Scope != command.Sweep || p >= uint64(m.AllPartitions())) {
		why = command.ErrTextSyntax
	} else if why == "" {
		why = s.client.Readmit(spec, w.rest)
	}
	if w.fail(why); w.why != "" {
		s.out.Error(w.why)
		return true
	}
	s.call.Args = w.rest
	return s.sweep(spec, int(p))
}
