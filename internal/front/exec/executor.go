package exec

import (
	"errors"

	"example.com/baton/internal/cluster/partmap"
	"example.com/baton/internal/front/command"
	"example.com/baton/internal/front/once"
	"example.com/baton/internal/front/pubsub"
	"example.com/baton/internal/platform/allowance"
	"example.com/baton/internal/platform/host"
	"example.com/baton/internal/platform/loop"
	"example.com/baton/internal/platform/scheduler"
	"example.com/baton/internal/replica/admit"
	"example.com/baton/internal/replica/keeper"
	"example.com/baton/internal/replica/partition"
	"example.com/baton/internal/storage/record"
)

// Executor runs requests one after another, and queues their replies. It knows nothing of
// sockets, nor of how refusals are worded and ordered. Only its worker touches it, except while it is busy.
type Executor struct {
	Env     *Env
	Worker  *Worker
	Host    host.Host
	Task    *loop.Task
	owner   owner
	settler settler
	Client  *command.Client
	Call    command.Call
	// Crosses says that it runs parts of transactions across partitions.
	Crosses bool

	replies
	Request partition.Request
	Op      Operation
	Status  once.Status // of a track's operation
	// Busy says that another thread is working for it, which may use everything but replies.
	Busy bool
	// BusyOn is the copy that the work is running on, if it is a job with keys.
	BusyOn *partition.Copy
	// BusyKeyless says that the work is a job without keys.
	BusyKeyless bool
	// AwaitsThread says that it is waiting for a thread for a long job. offer is that thread, and is set only while the
	// thread waits to be accepted (long.go).
	AwaitsThread bool
	offer        *offer
	// Working is the running job's claim on the allowance. lacks is the size that it was refused, if any.
	Working allowance.Claim
	Lacks   int
	// mail is what the running job has published, and message the one that it is to log (mail.go).
	mail    pubsub.Mail
	message record.Message
	owed    bool // see job
	popped  int  // for the job's HeldReply
	lookups lookups
	// Failed says that there has been a refusal, a doubt or a job's failure since the last MULTI or DISCARD.
	Failed bool
}

// owner feeds an executor.
type owner interface {
	// Run is the executor's task.
	Run()
	// Retry is the next step of a job that was undone on another thread.
	Retry(*Job) (done bool)
}

// settler is an owner that leaves its replies with the executor, and calls Release.
type settler interface {
	// Settle reports whether the first held reply is done with.
	Settle(*HeldReply, host.Instant) bool
}

// Init prepares an executor that runs a client's requests on a worker.
func (x *Executor) Init(env *Env, w *Worker, o owner, client *command.Client) {
	x.Env, x.Worker, x.Host, x.owner, x.Client = env, w, env.Host, o, client
	x.settler, _ = o.(settler)
	x.Task = w.NewTask(o.Run)
	x.Working = env.Allowance.Claim(allowance.Replies, x.Task)
	x.Call, x.Request.Waker = command.Call{Out: &x.Out, Client: client, Server: env.Commands, Channels: x}, x.Task
	x.Request.LoanWait = &x.Op.LoanWait
}

// SetTime gives the requests that run next a reading of the clock, which was taken after they arrived.
func (x *Executor) SetTime(now host.Instant) {
	x.Request.Now = now
	x.Request.NowMs, x.Call.MarginMs = x.Env.UseClock(now, x.Crosses)
}

// ShareTime is SetTime with another executor's reading. The clock must never come without its margin.
func (x *Executor) ShareTime(from *Executor) {
	x.Request.Now, x.Request.NowMs, x.Call.MarginMs = from.Request.Now, from.Request.NowMs, from.Call.MarginMs
}

// TurnIsOver reports whether to let others run, after so many requests since SetTime. Scripts take ten times as long
// as plain commands, so their count alone will not do.
func (x *Executor) TurnIsOver(ran int) bool {
	return ran == TurnCommands || ran > 0 && ran%partition.GroupSize == 0 && x.Host.Now().Sub(x.Request.Now) >= TurnTime
}

// Locate returns the node's copy of a partition, or else the verdict that turns a command away.
func (x *Executor) Locate(k *keeper.Keeper, p record.PartitionID) (*partition.Copy, partition.Verdict) {
	if t := &x.Worker.Txn; t.Lane == nil {
		t.Lane = k.Journal.Lane(x.Worker.Loop)
	}
	c, v := k.Copies.Find(p)
	if c == nil {
		v = x.AwaitDatabase(p, v)
	}
	return c, v
}

// Attempt runs a job on a copy and queues its reply, unless the verdict says otherwise.
//
// A job first runs under the partition's lock, if it has only plain commands and brief scripts. One that turns out longer
// is undone, and run again with the keys lent to it: here if it is quick, and else on another thread (long.go).
func (x *Executor) Attempt(j *Job, c *partition.Copy) partition.Verdict {
	if v, waits := x.AwaitRoom(); waits {
		return v
	}
	start := len(x.Out.Buf)
	class, plain := x.classify(j)
	writes := class.Writes()
	missesScript := j.Tagged && !plain && !j.FindScripts(&x.Call)
	j.brief = !plain && !x.Op.lengthy && j.mayBeBrief()
	locked := plain || j.brief
	t := &x.Worker.Txn
	if x.Op.Slow {
		t = &partition.Txn{}
	}
	if v := x.begin(t, c, j, class, locked); v.LentAt != 0 && j.Numbered != nil && (x.repeats(j, c) || x.publishesBeside(j, c)) {
		return partition.Verdict{}
	} else if v.Outcome != partition.Go || j.Numbered != nil && !x.takeTurn(j, t) {
		return v
	}
	if x.Op.Pop != nil {
		if v, runs := x.awaitElement(t); !runs {
			return v
		}
	}
	if t.Refused {
		j.Fail(limitError(t))
	}
	if j.Part != nil && j.Failure == "" && !missesScript {
		if v, runs := j.Part.Begin(t); !runs {
			return v
		}
	}
	var g partition.Gate
	var err error
	switch {
	case j.Failure != "" && j.Numbered == nil:
		t.Abort(false)
		x.FailJob(j.Failure)
		return partition.Verdict{}
	case j.Failure != "":
		x.Out.Error(j.Failure)
		err = j.commit(t, false, x.Out.Buf[start:], &g)
	case missesScript:
		t.Abort(false)
		x.RefuseTag(command.ErrTextNoScript)
		return partition.Verdict{}
	case !t.Unchanged(j.Watches):
		x.Out.NullArray()
		err, writes = j.commit(t, false, x.Out.Buf[start:], &g), false
	case x.Op.Slow:
		t.Detach()
		x.BusyOn = c
		x.runElsewhere(x.offer.accept, j.clone(), t, writes)
		return partition.Verdict{}
	default:
		if !locked {
			t.Detach()
		}
		err = x.runMetered(j, &x.Call, t, command.QuickSteps)
		if err == nil && t.NeedsBooking() { // which a worker cannot wait for
			err = command.ErrOverBudget
		}
		if err = j.finish(t, !locked, err, x.Out.Buf[start:], &g); err == nil {
			x.noteEnd(j, &x.Call)
		}
	}
	if err == nil {
		x.Hold(&g, start, writes).answers(j)
		return partition.Verdict{}
	}
	if x.Out.Buf = x.Out.Buf[:start]; errors.Is(err, errNoRoom) {
		return x.Attempt(j, c)
	}
	if j.brief && errors.Is(err, command.ErrOverBudget) {
		x.Op.lengthy = true
		return x.Attempt(j, c)
	}
	switch x.Op.Slow = errors.Is(err, command.ErrOverBudget) || errors.Is(err, errOnlyExpired); {
	case errors.Is(err, partition.ErrMustExpire):
		x.Op.expires = true
	case x.Op.Slow, errors.Is(err, partition.ErrEpochChanged), errors.Is(err, partition.ErrOnLoan):
	case j.Numbered != nil:
		j.Fail(jobError(err))
	default:
		x.FailJob(jobError(err))
		x.Hold(&g, start, writes).answers(j)
		return partition.Verdict{}
	}
	return x.Attempt(j, c)
}

// FailJob gives the error of a job that has had no effect.
func (x *Executor) FailJob(why string) {
	x.Out.Error(why)
	x.Failed = true
}

// RunKeyless runs a job that needs no copy, unless it has to wait for memory.
func (x *Executor) RunKeyless(j *Job) (done bool) {
	if _, waits := x.AwaitRoom(); waits {
		return false
	}
	start := len(x.Out.Buf)
	switch err := x.runMetered(j, &x.Call, nil, command.QuickSteps); {
	case errors.Is(err, errNoRoom):
		return x.RunKeyless(j)
	case errors.Is(err, command.ErrOverBudget):
		x.Out.Buf, x.BusyKeyless = x.Out.Buf[:start], true
		x.runElsewhere(x.InClass(scheduler.Command), j.clone(), nil, false)
	case err != nil:
		x.Out.Buf = x.Out.Buf[:start]
		x.FailJob(jobError(err))
	default:
		x.noteEnd(j, &x.Call)
		x.holdMail(j, start)
	}
	return true
}

// LookAtKeys begins a Txn that reads so many keys, if the verdict is Go. Above database 0 only the first need be in slot.
func (x *Executor) LookAtKeys(t *partition.Txn, c *partition.Copy, slot, keys int) partition.Verdict {
	r := x.Request
	r.Wide = slot >= partmap.Slots && keys > 1
	return c.Begin(t, slot, admit.ExpiringRead, &r)
}

// WatchKeys starts to watch keys that belong together, if the verdict is Go. Its reply needs no gate: if the epoch ends, the
// watches count as changed.
func (x *Executor) WatchKeys(c *partition.Copy, slot int, keys [][]byte) (watches []partition.Watch, v partition.Verdict) {
	const mostRecords = 4 // of expiries, since the worker waits. Any that are left count as changes.
	t := &x.Worker.Txn
	for records := 0; ; records++ {
		if v = x.LookAtKeys(t, c, slot, len(keys)); v.Outcome != partition.Go {
			return nil, v
		}
		if t.MeetsLoan(keys) { // whose transaction may have taken effect already, so its return must not count as a later change
			t.Abort(false)
			continue
		}
		if records >= mostRecords || !t.ExpireBeforeWatch(keys) {
			break
		}
		_ = t.Commit(false, new(partition.Gate)) // if it fails, they are still due
	}
	for _, key := range keys {
		watches = append(watches, t.Watch(key))
	}
	t.Abort(false)
	return watches, v
}
