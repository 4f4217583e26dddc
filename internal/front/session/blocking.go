package session

import (
	"example.com/baton/internal/front/conn"
	"example.com/baton/internal/front/exec"
	"example.com/baton/internal/platform/host"
)

// A connection's own blocking pops. partition/waiters.go has the queues.

// block is the first step of a blocking pop outside a transaction.
func (s *session) block(st exec.Step, slot int) (done bool) {
	st.Args = exec.OwnArgs(st.Args) // since input is read meanwhile
	s.Call.Args = st.Args
	pop, ok := st.Spec.ParsePop(&s.Call)
	if !ok {
		return true
	}
	p := &exec.BlockedPop{Until: host.Never, Arrive: pop.Arrive}
	p.Keys, p.Type, p.Wants, p.Arrived, p.Waker = pop.Keys, pop.Type, pop.Wants, s.Request.Now, s.Task
	if pop.Timeout > 0 {
		p.Until = p.Arrived.Add(pop.Timeout)
	}
	s.Op.Pop = p
	if j := (&exec.Job{Steps: []exec.Step{st}, Slot: slot}); !s.popOrWait(j) {
		s.Op.Step = func() bool { return s.popOrWait(j) }
		return false
	}
	return true
}

func (s *session) popOrWait(j *exec.Job) (done bool) {
	p := s.Op.Pop
	s.Op.Listens = len(s.Socket.Input()) < exec.SmallBytes
	unread := p.Blocked && s.readOn()
	switch {
	case p.Blocked && s.hasLeft(p):
		s.Advance(conn.Closing)
	case unread:
		return false
	case s.execute(j):
	default:
		if p.Queued { // which is neither slow work nor a wait for the partition
			s.Op.Since, s.Op.Slow, p.Queued = 0, false, false
		}
		return false
	}
	s.unblock()
	return true
}

// readOn reads what has come behind a waiting pop, which is the only way to learn that its client has gone. It reports
// whether there may be more to read, in which case the task will run again.
func (s *session) readOn() (more bool) {
	if s.Op.Listens && s.listening() {
		return s.Socket.Unread()
	}
	return s.readAhead() && s.Socket.Arriving()
}

// hasLeft reports whether to give up on the client of a waiting pop.
func (s *session) hasLeft(p *exec.BlockedPop) bool {
	return s.eof || s.Socket.Ended() || s.holdsOthersUp(p)
}

// holdsOthersUp reports whether the input behind a waiting pop has kept memory from other clients for too long.
func (s *session) holdsOthersUp(p *exec.BlockedPop) bool {
	deadline := s.stallDeadline(p.Arrived, s.Request.Now, &s.requests)
	s.Task.RunBy(deadline)
	return s.Request.Now >= deadline
}

// unblock takes the session's blocking pop, if it has one, out of the queues.
func (s *session) unblock() {
	if p := s.Op.Pop; p != nil {
		if p.Leave(); p.Blocked {
			p.Blocked = false
			s.Env.Blocked.Add(-1)
		}
	}
}
