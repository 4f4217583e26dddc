package exec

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
	"time"

	"example.com/baton/internal/front/command"
	"example.com/baton/internal/front/once"
	"example.com/baton/internal/front/resp"
	"example.com/baton/internal/platform/host"
	"example.com/baton/internal/platform/scheduler"
	"example.com/baton/internal/replica/admit"
	"example.com/baton/internal/replica/partition"
)

// overdueTime is how long a command competes for a partition's keys before it is owed a turn.
const overdueTime = time.Millisecond

// offer is a thread, and perhaps the keys of a copy.
type offer struct {
	copy   *partition.Copy
	ticket *partition.Ticket
	work   func(*scheduler.Job) // set if it is accepted
}

func (o *offer) accept(work func(*scheduler.Job)) { o.work = work }

// begin starts a job's Txn, if the verdict is Go. Time spent waiting for a thread does not count towards the
// operation's deadline.
func (x *Executor) begin(t *partition.Txn, c *partition.Copy, j *Job, class admit.Class, plain bool) partition.Verdict {
	r := x.Request
	r.Borrows, r.Overdue = !plain, x.Op.Since != 0 && r.Now.Sub(x.Op.Since) >= overdueTime
	r.Wide = j.isWide()
	r.Shared, r.Yields = j.Numbered != nil, x.yieldOf(j, class)
	switch o := x.offer; {
	case !x.Op.Slow:
	case o != nil && o.copy == c:
		r.Ticket = o.ticket
	default:
		if v := c.Admission(&r); v.Outcome != partition.Go {
			return v
		}
		x.askForThread(c, j.HasScript())
		x.Op.Since = 0
		return partition.Verdict{Outcome: partition.Wait, Until: host.Never}
	}
	return c.Begin(t, j.Slot, class, &r)
}

// reserve blocks until the keys are reserved.
func (x *Executor) reserve(c *partition.Copy, forScript bool) *partition.Ticket {
	switch {
	case x.Crosses && !forScript: // which may be the very return, and copies only so much
		return c.Reserve()
	case x.Crosses: // others wait for its own loans
		return c.Loans().Reserve(once.LoanHoldUpTime)
	}
	return c.Loans().Reserve(once.StaleTime * 5 / 4) // by when a home that is held up has given its loans back
}

func (x *Executor) askForThread(c *partition.Copy, forScript bool) {
	if x.AwaitsThread {
		return
	}
	x.AwaitsThread = true
	x.Env.Scheduler.GoInLane(scheduler.Command, c, func(thread *scheduler.Job) {
		o := &offer{copy: c}
		thread.Wait(func() { o.ticket = x.reserve(c, forScript) })
		x.makeOffer(thread, o)
	})
}

// OnThread is Schedule for a step that needs no keys, and may be dropped while it waits for its thread. The step must
// return false, and call this again unless the executor has become busy.
func (x *Executor) OnThread(work func(*scheduler.Job, *resp.Writer) (then func())) {
	if x.offer != nil {
		x.Schedule(x.offer.accept, work)
	} else if !x.AwaitsThread {
		x.AwaitsThread = true
		x.Env.Scheduler.Go(scheduler.Command, func(thread *scheduler.Job) { x.makeOffer(thread, new(offer)) })
	}
}

func (x *Executor) makeOffer(thread *scheduler.Job, o *offer) {
	answered := x.Host.NewSignal()
	thread.Wait(func() {
		x.Worker.Do(func() {
			x.AwaitsThread, x.offer = false, o
			x.owner.Run()
			if x.offer = nil; o.ticket != nil {
				o.ticket.End()
			}
			answered.Notify()
		})
		answered.Wait(host.Forever)
	})
	if o.work != nil {
		o.work(thread)
	}
}

// InClass returns a way to start work in a class of the scheduler's.
func (x *Executor) InClass(class scheduler.Class) func(func(*scheduler.Job)) {
	return func(work func(*scheduler.Job)) { x.Env.Scheduler.Go(class, work) }
}

func (x *Executor) runElsewhere(start func(func(*scheduler.Job)), j *Job, t *partition.Txn, writes bool) {
	client, marginMs := x.Client, x.Call.MarginMs
	if j.Tagged {
		client = client.Fork() // other tracks go on using it
	}
	x.Schedule(start, func(thread *scheduler.Job, out *resp.Writer) func() {
		var g partition.Gate
		call := &command.Call{Out: out, Client: client, Server: x.Env.Commands, Channels: x, MarginMs: marginMs}
		err := x.runMetered(j, call, t, command.FullSteps)
		if t != nil && err == nil && t.NeedsBooking() {
			thread.Wait(func() {
				if !t.Book() {
					err = command.ErrOutOfMemory
				}
			})
		}
		if t != nil {
			err = j.finish(t, true, err, out.Buf, &g)
		}
		if err != nil {
			out.Buf = out.Buf[:0]
		}
		retry := func() { x.ContinueWith(func() bool { return x.owner.Retry(j) }) }
		switch {
		case errors.Is(err, partition.ErrMustExpire):
			return func() {
				x.Op.expires, x.Op.Slow = true, false // only a quick job's wait has a deadline
				retry()
			}
		case errors.Is(err, partition.ErrEpochChanged), errors.Is(err, command.ErrCancelled), errors.Is(err, errOnlyExpired), errors.Is(err, errNoRoom),
			errors.Is(err, partition.ErrOnLoan):
			return retry
		case err != nil && j.Numbered != nil:
			j.Fail(jobError(err))
			return func() {
				x.Op.Slow = false // if logging that waited for a thread, the job could be handed back and run again for ever
				retry()
			}
		case err != nil:
			out.Error(jobError(err))
		}
		return func() {
			if err == nil {
				x.noteEnd(j, call)
			}
			if x.Failed = x.Failed || err != nil; t == nil {
				x.holdMail(j, x.ReplyStart)
				return
			}
			x.Request.Now = x.Host.Now()
			x.Hold(&g, x.ReplyStart, writes).answers(j)
		}
	})
}
