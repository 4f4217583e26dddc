package tagged

import (
	"time"

	"example.com/baton/internal/front/command"
	"example.com/baton/internal/front/exec"
	"example.com/baton/internal/front/once"
	"example.com/baton/internal/platform/host"
	"example.com/baton/internal/platform/loop"
	"example.com/baton/internal/replica/admit"
	"example.com/baton/internal/replica/partition"
	"example.com/baton/internal/replica/waits"
	"example.com/baton/internal/storage/record"
	"example.com/baton/internal/storage/timeline"
)

// callTime is how long a link may take to act on a call. After that it is taken for frozen, and all its waiters on the
// partition are dismissed, or each of them in turn would keep other links' waiters from the elements.
const callTime = 250 * time.Millisecond

// freshTime is how long an answer counts as showing that its partition serves.
const freshTime = 20 * time.Millisecond

// maxWantsBytes is more than the keys and wants of any blocking read.
const maxWantsBytes = 2 << 20

// linkWaiter is one ONCE.WAIT. It only tells the link's client when to pop, which that does with a numbered write.
type linkWaiter struct {
	partition.Waiter
	track    *track
	tag      uint64
	task     *loop.Task
	calledAt host.Instant // or 0
	early    bool         // it was called before its NotBefore
	ended    bool
	// proof is a read that is under way, if it is not nil (servesStill).
	proof *partition.Gate
}

// wait is given a type and some keys, which for a timeline are followed by as many wants.
func (tr *track) wait(args [][]byte) (done bool) {
	tag, t := tr.header.Tag, &tr.Worker.Txn
	typ, keys := awaitedType(args[0]), args[1:]
	var wants [][]byte
	if typ == record.Timeline {
		if len(keys)%2 != 0 || exec.ArgBytes(keys) > maxWantsBytes {
			tr.Out.Error(command.ErrTextSyntax)
			return true
		}
		keys, wants = keys[:len(keys)/2], exec.OwnArgs(keys[len(keys)/2:])
	}
	named, ok := tr.admitWatch(tag, keys)
	if !ok {
		return true
	}
	w := &linkWaiter{Waiter: partition.Waiter{Waiter: waits.Waiter{Remote: true}}, track: tr, tag: tag}
	w.task = tr.Worker.NewTask(w.run)
	w.Keys, w.Type, w.Wants, w.Arrived, w.Waker = exec.OwnArgs(keys), typ, wants, tr.Op.Since.Add(-tr.header.Waited), w.task
	if v := tr.LookAtKeys(t, tr.copy, named.slot, len(w.Keys)); v.Outcome != partition.Go {
		return tr.turnAway(v)
	}
	var g partition.Gate
	resolves := timeline.Unresolved(wants)
	start, prospect := len(tr.Out.Buf), t.Await(&w.Waiter)
	_ = t.Commit(false, &g)
	if prospect == waits.OnLoan { // which it now waits for, as any command does
		return tr.wait(args)
	}
	if prospect == waits.Nothing {
		tr.Out.Buf = append(tr.Out.Buf, once.Empty...)
	}
	for i := 0; resolves && i < len(wants); i++ {
		tr.Out.Buf = append(append(tr.Out.Buf, ' '), wants[i]...)
	}
	tr.Hold(&g, start, false)
	named.waiter = w
	tr.keepWatch(tag, named)
	tr.Env.Blocked.Add(1)
	w.run()
	return true
}

// awaitedType returns None for a type that cannot be waited for.
func awaitedType(name []byte) record.Type {
	for _, t := range [...]record.Type{record.List, record.SortedSet, record.Timeline} {
		if command.Is(name, t.String()) {
			return t
		}
	}
	return record.None
}

func (w *linkWaiter) run() {
	tr := w.track
	switch now := tr.link.x.Host.Now(); {
	case w.ended || w.State() == waits.Waiting:
	case w.State() == waits.Dismissed:
		w.dismiss()
	case w.calledAt == 0 && now < w.NotBefore:
		w.early = true
		w.task.RunBy(w.NotBefore)
	case w.early:
		if w.early = false; w.StillCalled() || w.State() != waits.Waiting {
			w.run()
		}
	case w.calledAt == 0 && !w.servesStill(now):
	case w.calledAt == 0:
		w.calledAt = now
		w.task.RunBy(now.Add(callTime))
		w.tell(once.Called)
	case now.Sub(w.calledAt) >= callTime:
		for _, name := range tr.watchNames() {
			if other := tr.watches[name].waiter; other != nil {
				other.dismiss()
			}
		}
	}
}

// servesStill reports whether the partition has just shown that it can answer. If not, the waiter's task runs when it
// has. A gateway cannot give up the pop that follows a call, so none is called into an outage.
func (w *linkWaiter) servesStill(now host.Instant) bool {
	tr, v := w.track, partition.Verdict{}
	if now.Sub(tr.answeredAt) < freshTime {
		return true
	}
	if t := &tr.link.x.Worker.Txn; w.proof == nil {
		r := partition.Request{Now: now, NowMs: tr.link.x.Env.ClockMs(now), Waker: w.task}
		if v = tr.copy.Begin(t, tr.firstSlot, admit.Read, &r); v.Outcome == partition.Go {
			w.proof = new(partition.Gate)
			_ = t.Commit(false, w.proof)
			w.proof.Stamp(now)
		}
	}
	if w.proof != nil {
		v = w.proof.Poll(w.task, now)
	}
	switch v.Outcome {
	case partition.Go:
	case partition.Wait:
		w.task.RunBy(v.Until)
	default:
		w.dismiss()
	}
	return v.Outcome == partition.Go
}

func (w *linkWaiter) dismiss() {
	w.track.unwatch(w.tag)
	w.tell(once.Dismissed)
}

func (w *linkWaiter) tell(status once.Status) {
	ln := w.track.link
	ln.conn.Give(once.Answer{Tag: w.tag, Status: status})
	ln.x.Task.Post()
}

// end accepts nil.
func (w *linkWaiter) end() {
	if w != nil {
		w.ended = true
		w.Leave()
		w.task.StopTimer()
		w.track.link.x.Env.Blocked.Add(-1)
	}
}
