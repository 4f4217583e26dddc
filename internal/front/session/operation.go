package session

import (
	"time"

	"example.com/baton/internal/front/resp"
	"example.com/baton/internal/platform/host"
	"example.com/baton/internal/platform/scheduler"
)

// operation is the request that an executor is working on.
//
// All waiting has one form. A step that cannot go on registers the executor's task with whatever it waits for, calls
// park to set a deadline, and returns false. The step is then called again whenever the task runs, until it returns
// true. So it must cope with being called when nothing has changed.
//
// A request that has more to do than its first step names the next with continueWith. One that has long work lends the
// executor to another thread with offload.
//
// No input is read meanwhile, so the request's arguments stay where they are.
type operation struct {
	step  func() (done bool) // to be called next, if any
	since host.Instant       // when it began to wait
	// listens says that the step needs no arguments, and wants to know of more input.
	listens bool
	// slow says that its job is too long for the worker.
	slow bool
	// expires says that its job cannot be answered without logging the expiry of what it meets.
	expires bool
	// mapChecked says that it has caught up with the controller's map (currency.go).
	mapChecked bool
	// needs is the memory that an attempt at its job has lacked.
	needs int
	pop   *blockedPop // if it is one
}

// resume takes the operation's steps, and reports whether it has ended.
func (x *executor) resume() (ended bool) {
	for x.op.step != nil && !x.busy {
		step := x.op.step
		if x.op.step = nil; !step() {
			x.op.step = step
			return false
		}
	}
	if !x.busy {
		x.op, x.call.Args = operation{}, nil // the arguments would pin their buffer
	}
	return !x.busy
}

// continueWith names the step that follows the present one, which must return true.
func (x *executor) continueWith(step func() (done bool)) { x.op.step = step }

// park has the operation resumed by until, and reports whether it may wait any longer.
func (x *executor) park(until host.Instant, patience time.Duration) bool {
	if x.op.since == 0 {
		x.op.since = x.request.Now
	}
	deadline := x.op.since.Add(patience)
	x.task.RunBy(min(until, deadline))
	return x.request.Now < deadline
}

// parked reports whether an operation is waiting, and keeps the input from being read.
func (x *executor) parked() bool { return x.op.step != nil && !x.op.listens }

// offload has another thread do some work, which writes its reply to out and returns what
// is then to be done on the worker, if anything.
func (x *executor) offload(start func(func()), work func(out *resp.Writer) (then func())) {
	x.schedule(func(f func(*scheduler.Job)) { start(func() { f(nil) }) }, func(_ *scheduler.Job, out *resp.Writer) func() { return work(out) })
}

// schedule is offload to one of the scheduler's threads.
func (x *executor) schedule(start func(func(*scheduler.Job)), work func(*scheduler.Job, *resp.Writer) (then func())) {
	x.busy = true
	out := &resp.Writer{Proto: x.out.Proto}
	start(func(thread *scheduler.Job) {
		then := work(thread, out)
		x.worker.Do(func() {
			x.busy, x.busyOn, x.busyKeyless, x.replyStart, x.out.Proto = false, nil, false, len(x.out.Buf), out.Proto
			if x.adopt(out.Buf); then != nil {
				then()
			}
			x.owner.run()
		})
	})
}
