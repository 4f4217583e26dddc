package session

// A job that is too long for its worker runs on one of the scheduler's threads.
//
// It needs both a thread and its partition's keys. It must not hold the keys while it waits for a thread: with hundreds
// of long jobs in line, that would stop short commands for seconds. So it goes like this:
//
//   1. The operation is parked, having begun nothing, and asks the scheduler for a thread.
//   2. The thread waits its turn for the keys, and then offers itself and them to the worker.
//   3. The operation begins as any other does, and hands the job to the thread. If it has ended meanwhile, the
//      offer lapses.
//
// The scheduler never pauses a job that has begun, since its partition would wait too. It delays the next one instead.

import (
	"errors"
	"slices"
	"time"

	"example.com/baton/internal/control/partmap"
	"example.com/baton/internal/front/command"
	"example.com/baton/internal/front/resp"
	"example.com/baton/internal/platform/host"
	"example.com/baton/internal/platform/scheduler"
	"example.com/baton/internal/replica/partition"
)

// overdueTime is how long a command competes for a partition's keys before it is owed a turn.
const overdueTime = time.Millisecond

// largeLinkTime is how long after it came a link's large write still waits for earlier ones to leave memory.
const largeLinkTime = 250 * time.Millisecond

// offer is a thread, and the keys of a copy.
type offer struct {
	copy   *partition.Copy
	ticket *partition.Ticket
	work   func(*scheduler.Job) // set if it is accepted
}

func (o *offer) accept(work func(*scheduler.Job)) { o.work = work }

// begin starts a job's Txn, if the verdict is Go. Time spent waiting for a thread does not count towards the
// operation's deadline.
func (x *executor) begin(t *partition.Txn, c *partition.Copy, j *job, writes, plain bool) partition.Verdict {
	r := x.request
	r.Borrows, r.Overdue = !plain, x.op.since != 0 && r.Now.Sub(x.op.since) >= overdueTime
	r.Wide = j.slot >= partmap.Slots && (len(j.steps) != 1 || j.exec || !j.steps[0].spec.OneKey())
	r.Frugal, r.Expires, r.Shared = writes && (j.owed || j.frugal()), x.op.expires, j.numbered != nil && (j.writes() || j.mayGrow())
	r.Grows = writes && !j.owed && j.mayGrow()
	r.Large, r.Huge = x.sizeOf(j, writes)
	switch o := x.offer; {
	case !x.op.slow:
	case o != nil && o.copy == c:
		r.Ticket = o.ticket
	default:
		if v := c.Admission(&r); v.Outcome != partition.Go {
			return v
		}
		x.askForThread(c)
		x.op.since = 0
		return partition.Verdict{Outcome: partition.Wait, Until: host.Never}
	}
	return c.Begin(t, j.slot, writes, &r)
}

// frugal reports that at the disk's limit a job would log next to nothing: it is refused there, or it only deletes keys.
func (j *job) frugal() bool {
	_, grows, _ := j.traits()
	return grows || !slices.ContainsFunc(j.steps, func(st step) bool { return st.spec.Write && st.spec.Name != "del" && st.spec.Name != "unlink" })
}

// sizeOf says for which records a job should wait to leave memory. On a link other clients wait behind it, so there it
// waits only briefly, unless both it and those records are huge.
func (x *executor) sizeOf(j *job, writes bool) (large, huge bool) {
	bytes := 0
	for _, st := range j.steps {
		bytes += argBytes(st.args)
	}
	switch {
	case !writes || bytes <= partition.LargeBytes && !x.op.slow || j.owed || !j.mayGrow():
		return false, false
	case !j.tagged:
		return true, false
	}
	return !x.op.slow && x.request.Now.Sub(x.op.since) < largeLinkTime, bytes > partition.HugeBytes
}

// mayGrow reports that a job, or a command in its script, may be refused at the disk's limit.
func (j *job) mayGrow() bool {
	return slices.ContainsFunc(j.steps, func(st step) bool {
		return st.spec.Grows || st.spec.Publishes() || st.spec.Write && st.spec.Scope == command.Script
	})
}

func (x *executor) askForThread(c *partition.Copy) {
	if x.awaitsThread {
		return
	}
	x.awaitsThread = true
	x.Scheduler.GoInLane(scheduler.Command, c, func(thread *scheduler.Job) {
		o, answered := &offer{copy: c}, x.host.NewSignal()
		thread.Wait(func() {
			o.ticket = c.Reserve()
			x.worker.Do(func() {
				x.awaitsThread, x.offer = false, o
				x.owner.run()
				x.offer = nil
				o.ticket.End()
				answered.Notify()
			})
			answered.Wait(host.Forever)
		})
		if o.work != nil {
			o.work(thread)
		}
	})
}

// in returns a way to start work in a class of the scheduler's.
func (x *executor) in(class scheduler.Class) func(func(*scheduler.Job)) {
	return func(work func(*scheduler.Job)) { x.Scheduler.Go(class, work) }
}

func (x *executor) runElsewhere(start func(func(*scheduler.Job)), j *job, t *partition.Txn, writes bool) {
	client := x.client
	if j.tagged {
		client = client.Fork() // other tracks go on using it
	}
	x.schedule(start, func(_ *scheduler.Job, out *resp.Writer) func() {
		var g partition.Gate
		err := x.runMetered(j, &command.Call{Out: out, Client: client, Server: x.Server, Channels: x}, t, command.FullSteps)
		if t != nil {
			err = j.finish(t, true, err, out.Buf, &g)
		}
		if err != nil {
			out.Buf = out.Buf[:0]
		}
		retry := func() { x.continueWith(func() bool { return x.owner.retry(j) }) }
		switch {
		case errors.Is(err, partition.ErrMustExpire):
			return func() {
				x.op.expires, x.op.slow = true, false // only a quick job's wait has a deadline
				retry()
			}
		case errors.Is(err, partition.ErrEpochChanged), errors.Is(err, command.ErrCancelled), errors.Is(err, errOnlyExpired), errors.Is(err, errNoRoom):
			return retry
		case err != nil && j.numbered != nil:
			j.fail(jobError(err))
			return retry
		case err != nil:
			out.Error(jobError(err))
		}
		return func() {
			if x.failed = x.failed || err != nil; t == nil {
				x.holdMail(x.replyStart)
				return
			}
			x.request.Now = x.host.Now()
			x.hold(&g, x.replyStart, writes).watched = j.watched
		}
	})
}
