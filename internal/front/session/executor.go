package session

import (
	"errors"

	"example.com/baton/internal/control/partmap"
	"example.com/baton/internal/front/command"
	"example.com/baton/internal/front/once"
	"example.com/baton/internal/front/pubsub"
	"example.com/baton/internal/platform/allowance"
	"example.com/baton/internal/platform/host"
	"example.com/baton/internal/platform/loop"
	"example.com/baton/internal/platform/scheduler"
	"example.com/baton/internal/replica/partition"
	"example.com/baton/internal/storage/keeper"
	"example.com/baton/internal/storage/record"
)

// executor runs requests one after another, and queues their replies. It knows nothing of
// sockets, nor of how refusals are worded and ordered. Only its worker touches it, except while it is busy.
type executor struct {
	*Server
	worker *worker
	host   host.Host
	task   *loop.Task
	owner  owner
	client *command.Client
	call   command.Call

	replies
	request partition.Request
	op      operation
	status  once.Status // of a track's operation
	// busy says that another thread is working for it, which may use everything but replies.
	busy bool
	// busyOn is the copy that the work is running on, if it is a job with keys.
	busyOn *partition.Copy
	// busyKeyless says that the work is a job without keys.
	busyKeyless bool
	// awaitsThread says that it is waiting for a thread for a long job. offer is that thread, and is set only while the
	// thread waits to be accepted (long.go).
	awaitsThread bool
	offer        *offer
	// working is the running job's claim on the allowance. lacks is the size that it was refused, if any.
	working allowance.Claim
	lacks   int
	// mail is what the running job has published, and message the one that it is to log (publish.go).
	mail    pubsub.Mail
	message record.Message
	owed    bool // see job
	// failed says that there has been a refusal, a doubt or a job's failure since the last MULTI or DISCARD.
	failed bool
}

// owner feeds an executor, and takes its replies.
type owner interface {
	// run is the executor's task.
	run()
	// retry is the next step of a job that was undone on another thread.
	retry(*job) (done bool)
	// settle reports whether the first held reply is done with.
	settle(*heldReply, host.Instant) bool
}

func (x *executor) init(srv *Server, w *worker, o owner, client *command.Client) {
	x.Server, x.worker, x.host, x.owner, x.client = srv, w, srv.cfg.Host, o, client
	x.task = w.NewTask(o.run)
	x.working = srv.allowance.Claim(allowance.Replies, x.task)
	x.call, x.request.Waker = command.Call{Out: &x.out, Client: client, Server: srv, Channels: x}, x.task
}

// setTime gives the requests that run next a reading of the clock, which was taken after they arrived.
func (x *executor) setTime(now host.Instant) { x.request.Now, x.request.NowMs = now, x.ClockMs(now) }

// locate returns the node's copy of a partition, or else the verdict that turns a command away.
func (x *executor) locate(k *keeper.Keeper, p record.PartitionID) (*partition.Copy, partition.Verdict) {
	if t := &x.worker.txn; t.Lane == nil {
		t.Lane = k.Journal.Lane(x.worker.Loop)
	}
	c, v := k.Copies.Find(p)
	if c == nil {
		v = x.awaitDatabase(p, v)
	}
	return c, v
}

// attempt runs a job on a copy and queues its reply, unless the verdict says otherwise.
//
// Short jobs run here, under the partition's lock if they are plain commands. One that turns
// out long is undone, and run again on another thread with the keys lent to it (long.go).
func (x *executor) attempt(j *job, c *partition.Copy) partition.Verdict {
	if v, waits := x.awaitRoom(); waits {
		return v
	}
	start := len(x.out.Buf)
	writes, grows, plain := j.traits()
	missesScript := j.tagged && !plain && j.missesScript(x.Server)
	t := &x.worker.txn
	if x.op.slow {
		t = &partition.Txn{}
	}
	if v := x.begin(t, c, j, writes, plain); v.Outcome != partition.Go || j.numbered != nil && !x.takeTurn(j, t) {
		return v
	}
	if x.op.pop != nil {
		if v, runs := x.awaitElement(t); !runs {
			return v
		}
	}
	if grows && t.Full != partition.NoLimit || t.NoRoom {
		j.fail(limitErrors[t.Full])
	}
	var g partition.Gate
	var err error
	switch {
	case j.failure != "" && j.numbered == nil:
		t.Abort(false)
		x.failJob(j.failure)
		return partition.Verdict{}
	case j.failure != "":
		x.out.Error(j.failure)
		err = j.commit(t, false, x.out.Buf[start:], &g)
	case missesScript:
		t.Abort(false)
		x.refuseTag(errNoScript)
		return partition.Verdict{}
	case !t.Unchanged(j.watches):
		x.out.NullArray()
		err, writes = j.commit(t, false, x.out.Buf[start:], &g), false
	case x.op.slow:
		t.Detach()
		x.busyOn = c
		x.runElsewhere(x.offer.accept, j.clone(), t, writes)
		return partition.Verdict{}
	default:
		if !plain {
			t.Detach()
		}
		err = x.runMetered(j, &x.call, t, command.QuickSteps)
		err = j.finish(t, !plain, err, x.out.Buf[start:], &g)
	}
	if err == nil {
		x.hold(&g, start, writes).watched = j.watched
		return partition.Verdict{}
	}
	if x.out.Buf = x.out.Buf[:start]; errors.Is(err, errNoRoom) {
		return x.attempt(j, c)
	}
	switch x.op.slow = errors.Is(err, command.ErrOverBudget) || errors.Is(err, errOnlyExpired); {
	case errors.Is(err, partition.ErrMustExpire):
		x.op.expires = true
	case x.op.slow, errors.Is(err, partition.ErrEpochChanged):
	case j.numbered != nil:
		j.fail(jobError(err))
	default:
		x.failJob(jobError(err))
		x.hold(&g, start, writes).watched = j.watched
		return partition.Verdict{}
	}
	return x.attempt(j, c)
}

func (x *executor) failJob(why string) {
	x.out.Error(why)
	x.failed = true
}

// runKeyless runs a job that needs no copy, unless it has to wait for memory.
func (x *executor) runKeyless(j *job) (done bool) {
	if _, waits := x.awaitRoom(); waits {
		return false
	}
	start := len(x.out.Buf)
	switch err := x.runMetered(j, &x.call, nil, command.QuickSteps); {
	case errors.Is(err, errNoRoom):
		return x.runKeyless(j)
	case errors.Is(err, command.ErrOverBudget):
		x.out.Buf, x.busyKeyless = x.out.Buf[:start], true
		x.runElsewhere(x.in(scheduler.Command), j.clone(), nil, false)
	case err != nil:
		x.out.Buf = x.out.Buf[:start]
		x.failJob(jobError(err))
	default:
		x.holdMail(start)
	}
	return true
}

// lookAtKeys begins a Txn that reads so many keys, if the verdict is Go. Above database 0 only the first need be in slot.
func (x *executor) lookAtKeys(t *partition.Txn, c *partition.Copy, slot, keys int) partition.Verdict {
	r := x.request
	r.Wide, r.Expires = slot >= partmap.Slots && keys > 1, true
	return c.Begin(t, slot, false, &r)
}

// watchKeys starts to watch keys that belong together, if the verdict is Go. Its reply needs no gate: if the epoch ends, the
// watches count as changed.
func (x *executor) watchKeys(c *partition.Copy, slot int, keys [][]byte) (watches []partition.Watch, v partition.Verdict) {
	t := &x.worker.txn
	if v = x.lookAtKeys(t, c, slot, len(keys)); v.Outcome == partition.Go {
		for _, key := range keys {
			watches = append(watches, t.Watch(key))
		}
		_ = t.Commit(false, new(partition.Gate))
	}
	return watches, v
}
