package gateway

// A write that has been sent can be given up only by calling it UNKNOWN, which also loses whatever it has popped.
// So it is awaited for longer than a command that can still be refused, in three cases:
//
//   - It is a pop that has spent its time waiting for its client's earlier commands, and those were answered.
//   - The gateway has stood still, so it may only now have sent the write, or have yet to read its answer.
//   - It may have popped an element, and its answer is behind large replies that are arriving. Only this keeps a
//     running gateway past the promised time. A delayed link or a stalled node does not look like that.

import (
	"cmp"

	"example.com/baton/internal/platform/host"
)

// giveUpAt is when to stop waiting for the client's oldest request.
func (c *client) giveUpAt() host.Instant {
	r, due, timeout := c.head, c.headDue(), c.timeout()
	if c.worker.now < due || !r.wouldBeInDoubt() {
		return due
	}
	s := c.worker.standstill
	stoodStill, pops := s.ended != 0 && s.ended > due.Add(-timeout), r.spec != nil && r.spec.HandsOver
	if (stoodStill || pops) && c.timedOutAt < c.turnAt { // but not much longer, since some clients time a whole pipeline
		due = max(due, min(c.turnAt.Add(timeout), due.Add(timeout/2)))
	}
	if stoodStill && s.began <= due {
		due = max(due, s.ended.Add(timeout/10))
	}
	if q := r.queue; r.mayPop && q != nil && !q.upset {
		due = max(due, q.link.intake.fullUntil)
	}
	return due
}

func (r *request) wouldBeInDoubt() bool {
	switch {
	case r.gather != nil:
		return r.gather.wouldBeInDoubt()
	case r.sending != nil:
		return !r.sending.post.refusable() || r.sending.post.letter.number != 0
	}
	return r.writes() && r.number != 0
}

func (g *gather) wouldBeInDoubt() bool {
	for _, p := range g.parts[:g.begun] {
		if p.request != nil && p.writes() && p.number != 0 {
			return true
		}
	}
	return g.changed
}

// intake tells whether replies fill a link: they come in bulk, and for most of the time one is half read.
type intake struct {
	bytes, halfRead meter
	halfReadAt      host.Instant // or 0
	fullUntil       host.Instant
}

// note is called after each read that has brought some bytes, and left others for the rest of their reply.
func (in *intake) note(w *worker, bytes, left int) {
	period := w.period()
	bulk := in.bytes.add(bytes, w.now, period) >= heavyWeight
	if in.halfReadAt != 0 && in.halfRead.add(int(w.now.Sub(in.halfReadAt)), w.now, period) >= int(period/2) && bulk {
		in.fullUntil = w.now.Add(w.cfg.Timeout / 4) // in which TCP can resend a packet
	}
	if in.halfReadAt = 0; left > 0 {
		in.halfReadAt = w.now
	}
}

// standstill is the last time that a worker could not run. A timer shows that by being late.
type standstill struct {
	began, ended host.Instant
	pulseAt      host.Instant // or 0
}

// takePulse keeps that timer running while the link owes answers.
func (l *link) takePulse() {
	if w := l.account.worker; l.flying > 0 {
		w.standstill.pulseAt = cmp.Or(w.standstill.pulseAt, w.now.Add(w.period()))
	}
}

// setTimer is called at the end of each round, since the timer may have fired in one that began just before its time.
func (s *standstill) setTimer(w *worker) { w.turns.task.RunBy(cmp.Or(s.pulseAt, host.Never)) }

// note is called at the start of each round.
func (s *standstill) note(w *worker) {
	if s.pulseAt == 0 || w.now < s.pulseAt {
		return
	}
	if w.now.Sub(s.pulseAt) >= w.period() {
		s.began, s.ended = s.pulseAt.Add(-w.period()), w.now
	}
	s.pulseAt = 0
}
