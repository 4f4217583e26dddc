package session

import (
	"maps"
	"slices"
	"time"

	"example.com/baton/internal/front/command"
	"example.com/baton/internal/front/once"
	"example.com/baton/internal/platform/host"
	"example.com/baton/internal/platform/loop"
	"example.com/baton/internal/replica/partition"
	"example.com/baton/internal/storage/record"
)

// Blocking pops, for a connection's own commands and then for a link's. partition/waiters.go has the queues.

// blockedPop is a session's blocking command. It is an operation like any other, whose job is attempted whenever the
// session's task runs. The attempt looks at the keys under the partition's lock, and either pops or leaves it parked.
type blockedPop struct {
	partition.Waiter
	until host.Instant
	// queued says that the last attempt left it waiting for an element, and blocked that any has.
	queued, blocked bool
}

// block is the first step of a blocking pop outside a transaction.
func (s *session) block(st step, slot int) (done bool) {
	st.args = ownArgs(st.args) // since input is read meanwhile
	s.call.Args = st.args
	pop, ok := st.spec.ParsePop(&s.call)
	if !ok {
		return true
	}
	p := &blockedPop{until: host.Never}
	p.Keys, p.Type, p.Arrived, p.Waker = pop.Keys, pop.Type, s.request.Now, s.task
	if pop.Timeout > 0 {
		p.until = p.Arrived.Add(pop.Timeout)
	}
	s.op.pop = p
	if j := (&job{steps: []step{st}, slot: slot}); !s.popOrWait(j) {
		s.op.step = func() bool { return s.popOrWait(j) }
		return false
	}
	return true
}

func (s *session) popOrWait(j *job) (done bool) {
	p := s.op.pop
	s.op.listens = len(s.socket.Input()) < smallBytes
	unread := p.blocked && s.readOn()
	switch {
	case p.blocked && (s.eof || s.socket.Ended() || s.holdsOthersUp(p)):
		s.closing = true
	case unread:
		return false
	case s.execute(j):
	default:
		if p.queued { // which is neither slow work nor a wait for the partition
			s.op.since, s.op.slow, p.queued = 0, false, false
		}
		return false
	}
	s.unblock()
	return true
}

// readOn reads what has come behind a waiting pop, which is the only way to learn that its client has gone. It reports
// whether there may be more to read, in which case the task will run again.
func (s *session) readOn() (more bool) {
	if s.op.listens && s.listening() {
		return s.socket.Unread()
	}
	return s.readAhead() && s.socket.Arriving()
}

// holdsOthersUp reports whether the input behind a waiting pop has kept memory from other clients for too long.
func (s *session) holdsOthersUp(p *blockedPop) bool {
	deadline := s.stallDeadline(p.Arrived, s.request.Now, &s.requests)
	s.task.RunBy(deadline)
	return s.request.Now >= deadline
}

// unblock takes the session's blocking pop, if it has one, out of the queues.
func (s *session) unblock() {
	if p := s.op.pop; p != nil {
		if p.Leave(); p.blocked {
			p.blocked = false
			s.blocked.Add(-1)
		}
	}
}

// awaitElement reports whether a blocking pop is to run. If not, it has ended t, and either queued the reply
// that says that its time is up, or given a verdict of Wait.
func (x *executor) awaitElement(t *partition.Txn) (v partition.Verdict, runs bool) {
	p := x.op.pop
	prospect, late := t.Await(&p.Waiter), x.request.Now >= p.until
	until := p.until
	if prospect == partition.ItsTurn && x.request.Now < p.NotBefore {
		prospect, until = partition.Behind, min(until, p.NotBefore)
	}
	if prospect == partition.ItsTurn || prospect == partition.Behind && late {
		return v, true
	}
	var g partition.Gate
	_ = t.Commit(false, &g) // a key that was due has expired
	if late {
		start := len(x.out.Buf)
		x.out.NullArray()
		x.hold(&g, start, false)
		return v, false
	}
	if p.queued, x.op.since = true, 0; !p.blocked {
		p.blocked = true
		x.blocked.Add(1)
	}
	return partition.Verdict{Outcome: partition.Wait, Until: until}, false
}

// callTime is how long a link may take to act on a call. After that it is taken for frozen, and all its waiters on the
// partition are dismissed, or each of them in turn would keep other links' waiters from the elements.
const callTime = 250 * time.Millisecond

// linkWaiter is one ONCE.WAIT. It only tells the link's client when to pop, which that does with a numbered write.
type linkWaiter struct {
	partition.Waiter
	track    *track
	tag      uint64
	task     *loop.Task
	calledAt host.Instant // or 0
	early    bool         // it was called before its NotBefore
	ended    bool
}

// wait is given a type and some keys.
func (tr *track) wait(args [][]byte) (done bool) {
	tag, t := tr.header.Tag, &tr.worker.txn
	named, ok := tr.admitWatch(tag, args[1:])
	if !ok {
		return true
	}
	w := &linkWaiter{track: tr, tag: tag}
	w.task = tr.worker.NewTask(w.run)
	w.Keys, w.Type, w.Arrived, w.Waker = ownArgs(args[1:]), awaitedType(args[0]), tr.op.since.Add(-tr.header.Waited), w.task
	if v := tr.lookAtKeys(t, tr.copy, named.slot, len(w.Keys)); v.Outcome != partition.Go {
		return tr.turnAway(v)
	}
	var g partition.Gate
	start, prospect := len(tr.out.Buf), t.Await(&w.Waiter)
	_ = t.Commit(false, &g)
	if prospect == partition.Nothing {
		tr.out.Buf = append(tr.out.Buf, once.Empty...)
	}
	tr.hold(&g, start, false)
	named.waiter = w
	tr.keepWatch(tag, named)
	tr.blocked.Add(1)
	w.run()
	return true
}

// awaitedType returns None for a type that cannot be waited for.
func awaitedType(name []byte) record.Type {
	for _, t := range [...]record.Type{record.List, record.SortedSet} {
		if command.Is(name, t.String()) {
			return t
		}
	}
	return record.None
}

func (w *linkWaiter) run() {
	tr := w.track
	switch now := tr.host.Now(); {
	case w.ended || w.State() == partition.Waiting:
	case w.State() == partition.Dismissed:
		w.dismiss()
	case w.calledAt == 0 && now < w.NotBefore:
		w.early = true
		w.task.RunBy(w.NotBefore)
	case w.early:
		if w.early = false; w.StillCalled() || w.State() != partition.Waiting {
			w.run()
		}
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

func (w *linkWaiter) dismiss() {
	w.track.unwatch(w.tag)
	w.tell(once.Dismissed)
}

func (w *linkWaiter) tell(status once.Status) {
	s := w.track.session
	s.give(once.Answer{Tag: w.tag, Status: status})
	s.task.Post()
}

// end accepts nil.
func (w *linkWaiter) end() {
	if w != nil {
		w.ended = true
		w.Leave()
		w.task.StopTimer()
		w.track.blocked.Add(-1)
	}
}

// watchNames lists a track's watches and waits, in the same order in every run.
func (tr *track) watchNames() []uint64 { return slices.Sorted(maps.Keys(tr.watches)) }
