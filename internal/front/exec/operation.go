package exec

import (
	"time"

	"example.com/baton/internal/front/resp"
	"example.com/baton/internal/platform/host"
	"example.com/baton/internal/platform/scheduler"
	"example.com/baton/internal/replica/ledger"
)

// Operation is the request that an executor is working on.
//
// All waiting has one form. A step that cannot go on registers the executor's task with whatever it waits for, calls
// park to set a deadline, and returns false. The step is then called again whenever the task runs, until it returns
// true. So it must cope with being called when nothing has changed.
//
// A request that has more to do than its first step names the next with ContinueWith. One that has long work lends the
// executor to another thread with offload.
//
// No input is read meanwhile, so the request's arguments stay where they are.
type Operation struct {
	Step      func() (done bool) // to be called next, if any
	Since     host.Instant       // when it began to wait
	RestSince host.Instant       // when it began to wait for the rest of its pipeline
	// Listens says that the step needs no arguments, and wants to know of more input.
	Listens bool
	// Slow says that its job is too long for the worker.
	Slow bool
	// lengthy says that its job is too long to run under the lock.
	lengthy bool
	// expires says that its job cannot be answered without logging the expiry of what it meets.
	expires bool
	// Targeted says that it names a partition and not keys, as the commands of streams and backups do.
	Targeted bool
	// MapChecked says that it has caught up with the controller's map (sweep/currency.go).
	MapChecked bool
	// Needs is the memory that an attempt at its job has lacked.
	Needs int
	Pop   *BlockedPop // if it is one
	// LoanWait has the loan whose key its job has met.
	LoanWait ledger.Wait
}

// Resume takes the operation's steps, and reports whether it has ended.
func (x *Executor) Resume() (ended bool) {
	for x.Op.Step != nil && !x.Busy {
		step := x.Op.Step
		if x.Op.Step = nil; !step() {
			x.Op.Step = step
			return false
		}
	}
	if !x.Busy {
		x.Op, x.Call.Args = Operation{}, nil // the arguments would pin their buffer
	}
	return !x.Busy
}

// ContinueWith names the step that follows the present one, which must return true.
func (x *Executor) ContinueWith(step func() (done bool)) { x.Op.Step = step }

// Park has the operation resumed by until, and reports whether it may wait any longer.
func (x *Executor) Park(until host.Instant, patience time.Duration) bool {
	if x.Op.Since == 0 {
		x.Op.Since = x.Request.Now
	}
	deadline := x.Op.Since.Add(patience)
	x.Task.RunBy(min(until, deadline))
	return x.Request.Now < deadline
}

// Parked reports whether an operation is waiting, and keeps the input from being read.
func (x *Executor) Parked() bool { return x.Op.Step != nil && !x.Op.Listens }

// Offload has another thread do some work, which writes its reply to out and returns what
// is then to be done on the worker, if anything.
func (x *Executor) Offload(start func(func()), work func(out *resp.Writer) (then func())) {
	x.Schedule(func(f func(*scheduler.Job)) { start(func() { f(nil) }) }, func(_ *scheduler.Job, out *resp.Writer) func() { return work(out) })
}

// Schedule is offload to one of the scheduler's threads.
func (x *Executor) Schedule(start func(func(*scheduler.Job)), work func(*scheduler.Job, *resp.Writer) (then func())) {
	x.Busy = true
	out := &resp.Writer{Proto: x.Out.Proto}
	start(func(thread *scheduler.Job) {
		then := work(thread, out)
		x.Worker.Do(func() {
			x.Busy, x.BusyOn, x.BusyKeyless, x.ReplyStart, x.Out.Proto = false, nil, false, len(x.Out.Buf), out.Proto
			if x.Adopt(out.Buf); then != nil {
				then()
			}
			x.owner.Run()
		})
	})
}
