package sweep

import (
	"cmp"
	"errors"

	"example.com/baton/internal/front/command"
	"example.com/baton/internal/front/exec"
	"example.com/baton/internal/front/resp"
	"example.com/baton/internal/platform/host"
	"example.com/baton/internal/platform/scheduler"
	"example.com/baton/internal/replica/admit"
	"example.com/baton/internal/replica/ledger"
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
	// EveryPartition is for a sweep that is not confined to one.
	EveryPartition = -1
)

// Sweep is a command on its way over partitions, and the steps of its operation.
type Sweep struct {
	command.Sweeper
	service    *Service
	x          *exec.Executor
	Spec       *command.Spec
	args       [][]byte // its own copy, since a link reads on meanwhile
	confinedTo int      // a partition, or EveryPartition
	tenures    *tenures
	Began      host.Instant
	MayGoBack  bool         // it has one partition, and its owner may drop it whenever the executor is not busy
	since      host.Instant // it also covers the partitions whose active may have changed after this
	everywhere bool         // or all, since nothing is known of the client's map

	at        record.PartitionID // of the next step, if there is more
	more      bool
	horizon   record.Index      // that partition's newest loan when the sweep came, if it waits for any
	LoanSince host.Instant      // when the loan began that it has last waited for
	Parked    partition.Verdict // Go unless Resume has just left it waiting for a partition
	Failure   partition.Verdict // Go until it fails
	gates     []partition.Gate  // of the steps, less those that have opened
	Copies    int               // the fewest that hold one of its writes, or 0 if there are none
	forwarder forwarder
	Touched   bool        // a write of it may take effect
	reply     resp.Writer // if another thread has written it, since it may be large
}

// Start begins the sweep whose arguments x has, over one partition or EveryPartition. It returns nil after writing an error.
func (sv *Service) Start(x *exec.Executor, spec *command.Spec, only int) *Sweep {
	w := &Sweep{service: sv, x: x, Spec: spec, args: exec.OwnArgs(x.Call.Args), confinedTo: only, tenures: sv.tenures.Load(), since: host.Never}
	w.everywhere = x.Client.Database() != 0 // whose clients' maps name only its own active
	w.reply.Proto, w.Began = x.Out.Proto, x.Request.Now
	if !w.begin() {
		return nil
	}
	return w
}

// NeedsCurrentMap reports whether the client's map may be newer than any that the node has checked its own against.
func (w *Sweep) NeedsCurrentMap() bool {
	if w.since == host.Never || w.x.Env.Controller() == w.x.Env.Self() {
		return false
	}
	if page, isScan := w.Sweeper.(paged); isScan {
		given, _ := page.Cursors()
		return given == 0 || w.service.currency.doubted.Load()
	}
	return true
}

// Restart begins again with the node's latest map. current says that this is as new as the controller's.
func (w *Sweep) Restart(current bool) (ok bool) {
	w.Failure, w.gates, w.reply.Buf = partition.Verdict{}, nil, nil
	w.tenures, w.everywhere = w.service.tenures.Load(), w.everywhere || !current
	return w.begin()
}

// CoversHere reports whether the sweep must cover a partition, and this node is its active.
func (w *Sweep) CoversHere(p record.PartitionID) bool {
	return w.Owes(p) && !w.tenures.leavesToOthers(p, host.Never)
}

// begin starts the sweep, or starts it afresh.
func (w *Sweep) begin() (ok bool) {
	w.x.Call.Args = w.args
	if w.Sweeper = w.Spec.Start(&w.x.Call); w.Sweeper == nil {
		return false
	}
	if w.Only() {
		w.Confine(record.PartitionID(w.confinedTo))
	} else if reach := w.Reach(); reach > 0 {
		if page, isScan := w.Sweeper.(paged); isScan {
			reach += w.age(page)
		}
		w.since = w.Began.Add(-reach)
	}
	w.next()
	return true
}

// Only reports whether the sweep covers one partition, wherever that is.
func (w *Sweep) Only() bool { return w.confinedTo != EveryPartition }

// goesOn reports whether there is a next step, and memory for what the steps have gathered.
func (w *Sweep) goesOn() bool {
	return w.x.Reserve(w.Bytes()) && w.more && w.Failure.Outcome == partition.Go
}

// Owes reports whether the sweep must cover a partition. Only FLUSHALL comes to those of databases above 0. Every node
// covers them all, since a client's map does not name their actives.
func (w *Sweep) Owes(p record.PartitionID) bool {
	if !w.Only() && w.tenures.DatabaseOf(p) != 0 {
		return w.Spec.Name == "flushall" && w.tenures.Entries[p].Epoch != 0
	}
	return w.Only() || w.everywhere && w.since != host.Never || !w.tenures.leavesToOthers(p, w.since)
}

// next moves on to the next partition that the sweep may have to cover.
func (w *Sweep) next() {
	w.horizon = 0
	for w.at, w.more = w.Next(); w.more; w.at, w.more = w.Next() {
		if w.hasCovered(w.at) {
			continue
		}
		if w.Owes(w.at) || w.since != host.Never && w.tenures.Entries[w.at].Names(w.tenures.self) {
			return
		}
	}
}

// Answer writes the reply of a sweep that has succeeded.
func (w *Sweep) Answer() {
	w.mindDepartures()
	if w.reply.Buf != nil {
		w.x.Adopt(w.reply.Buf)
	} else {
		w.Finish(&w.x.Out)
	}
	if buffered, ok := w.Sweeper.(interface{ Release() }); ok {
		buffered.Release()
	}
	w.timeSweep()
}

// step takes the next step here, if the verdict is Go.
func (w *Sweep) step(t *partition.Txn, r *partition.Request) partition.Verdict {
	c, v := w.x.Env.Keeper().Copies.Find(w.at)
	if c != nil {
		class := admit.Read
		if w.Spec.Write { // a flush
			class = admit.Delete
		}
		v = c.Begin(t, partition.AnySlot, class, r)
	}
	switch {
	case v.Outcome == partition.Go:
	case v.Outcome == partition.Wait || w.Owes(w.at) || w.x.Env.Guide() != nil:
		return v
	default: // it is a replica, and stays one
		w.next()
		return partition.Verdict{}
	}
	if loan := w.Awaited(t.Tx.Held).Newest(cmp.Or(w.horizon, ^record.Index(0))); loan != 0 {
		if w.horizon == 0 { // which may be past this loan, since a shared key shows only its oldest
			w.horizon = t.Desk().LastLoan()
		}
		*r.LoanWait = ledger.Wait{} // it need not insist, since later loans are not in its way
		r.LoanWait.Meet(loan)
		w.LoanSince = t.Desk().Since(loan)
		t.Abort(false)
		return w.step(t, r)
	}
	w.Step(t.Tx)
	var g partition.Gate
	if err := t.Commit(false, &g); errors.Is(err, partition.ErrOnLoan) { // a flush
		return w.step(t, r)
	} else if err != nil {
		return partition.Verdict{Outcome: partition.Down}
	}
	g.Stamp(w.x.Host.Now())
	w.gates, w.Touched = append(w.gates, g), w.Touched || w.Spec.Write
	w.next()
	return v
}

func (w *Sweep) forwards(v partition.Verdict) bool {
	return v.Outcome == partition.Moved && w.since != host.Never && w.Owes(w.at)
}

// Resume goes as far as it can. When it reports true, the sweep has ended unless the executor is busy.
func (w *Sweep) Resume() (done bool) {
	x := w.x
	w.Parked = partition.Verdict{}
	if v, waits := x.AwaitRoom(); waits {
		x.Task.RunBy(v.Until)
		return false
	}
	for n := 0; w.reply.Buf == nil && x.Lacks == 0 && w.goesOn(); n++ {
		if n == quickSweepSteps {
			return w.offload()
		}
		gates := len(w.gates)
		switch v := w.step(&x.Worker.Txn, &x.Request); {
		case v.Outcome == partition.Go:
			if x.Op.Since = 0; len(w.gates) == gates {
				n-- // passing over a replica is no work
			}
		case w.forwards(v):
			return w.offload()
		case v.Outcome == partition.Wait && x.Park(v.Until, partition.Deadline):
			w.Parked = v
			return false
		default:
			w.Failure = v
		}
	}
	if x.Lacks > 0 { // like a job, it lets go of its memory before it waits for more
		x.Op.Needs, x.Lacks = 2*x.Lacks, 0
		x.Working.Settle(0)
		w.begin()
		return w.Resume()
	}
	for ; len(w.gates) > 0 && w.Failure.Outcome == partition.Go; w.gates = w.gates[1:] {
		g := &w.gates[0]
		if w.Failure = g.Poll(x.Task, x.Host.Now()); w.Failure.Outcome == partition.Wait && x.Park(w.Failure.Until, partition.Deadline) {
			w.Failure = partition.Verdict{}
			return false
		}
		if g.Wrote() && (w.Copies == 0 || g.Copies() < w.Copies) {
			w.Copies = g.Copies()
		}
	}
	return true
}

// offload has another thread take steps, until one has to wait.
func (w *Sweep) offload() (done bool) {
	x := w.x
	if w.MayGoBack {
		x.OnThread(func(thread *scheduler.Job, _ *resp.Writer) func() {
			if v := w.stepOn(thread); v.Outcome != partition.Wait {
				w.Failure = v
			}
			return w.leaveThread()
		})
		return false
	}
	x.Offload(x.Host.Go, func(*resp.Writer) func() {
		defer w.forwarder.end(w.service)
		for w.goesOn() {
			var v partition.Verdict
			x.Env.Scheduler.Run(scheduler.Command, func(thread *scheduler.Job) { v = w.stepOn(thread) })
			if w.forwards(v) {
				v = w.forward(v.Active)
			}
			if v.Outcome == partition.Wait {
				break
			}
			w.Failure = v
		}
		return w.leaveThread()
	})
	return false
}

func (w *Sweep) leaveThread() (then func()) {
	if !w.more && w.x.Lacks == 0 {
		w.Finish(&w.reply)
	}
	return func() { w.x.Op.Since = 0 }
}

// HasRun reports whether the sweep has taken all its steps, and at most waits for what it has seen to be saved.
func (w *Sweep) HasRun() bool { return !w.more }

// stepOn takes steps here for as long as their verdict is Go.
func (w *Sweep) stepOn(thread *scheduler.Job) (v partition.Verdict) {
	for t := new(partition.Txn); v.Outcome == partition.Go && w.goesOn(); thread.Step(0) {
		now := w.x.Host.Now()
		v = w.step(t, &partition.Request{Now: now, NowMs: w.x.Env.ClockMs(now), Waker: w.x.Task, Overdue: true, LoanWait: &w.x.Op.LoanWait})
	}
	return v
}

// timeSweep books a sweep that has ended. Its waits count too, since it runs in many steps.
func (w *Sweep) timeSweep() {
	x := w.x
	took := x.Host.Now().Sub(w.Began)
	if x.Worker.Tally().Took(w.Spec, took); took >= exec.SlowTime {
		x.Env.Commands.SlowLog().Add(x.Host.Wall(), took, x.Client, command.Abridge(w.args))
	}
}
