package gateway

// A write that has been sent can be given up only by calling it UNKNOWN, which also loses whatever it has popped. That is
// right in an outage, which has no end in sight. But a gateway that is itself running late has not given its nodes their
// time, so it awaits its writes past their timeout. It does the same for a pop whose link delivers late answers.
// Silence is no such sign, and none counts after a fault, so an outage is still answered in time.

import (
	"time"

	"example.com/baton/internal/platform/host"
)

// giveUpAt is when to stop waiting for the client's oldest request.
func (c *client) giveUpAt() host.Instant {
	due := c.headDue()
	w := c.worker
	if metFault := w.faultAt != 0 && due.Sub(w.faultAt) < 2*w.cfg.Timeout; w.now < due || metFault || !c.head.writes() {
		return due
	}
	return max(due, c.slowUntil(c.head))
}

// slowUntil returns for how long a write counts as only slow. That is 0 for one that can still be refused.
func (c *client) slowUntil(r *request) host.Instant {
	switch {
	case r.gather != nil:
		return r.gather.slowUntil()
	case r.sending != nil && !r.sending.post.refusable():
		return c.worker.ownLag.until
	case r.sending != nil:
		r = r.sending.post.letter
	}
	if r.number == 0 || r.crossing != nil { // the outage of a crossing's lender would look like slowness
		return 0
	}
	return r.queue.slowUntil(r.spec != nil && r.spec.HandsOver)
}

// slowUntil is 0 for one that has parts yet to queue, which could take many timeouts.
func (g *gather) slowUntil() (until host.Instant) {
	begun := g.changed
	for _, p := range g.parts[:g.begun] {
		if p.request != nil {
			begun, until = begun || p.number != 0, max(until, p.queue.slowUntil(false))
		}
	}
	if !begun || g.begun < len(g.parts) {
		return 0
	}
	return until
}

func (q *queue) slowUntil(pops bool) host.Instant {
	l := q.link
	if !l.up || q.pause != 0 { // it has been refused
		return 0
	}
	if l.takePulse(); pops {
		return max(l.lag.until, q.account.ownLag.until)
	}
	return q.account.ownLag.until
}

// lag says until when others may be as slow as something that has been.
type lag struct{ until host.Instant }

// note is called when something that began at a time has got through. It may take so long without being slow.
func (g *lag) note(w *worker, began host.Instant, usual time.Duration) {
	if took := w.now.Sub(began); began != 0 && took >= usual {
		g.until = max(g.until, w.now.Add(min(2*took, w.cfg.Timeout)))
	}
}

// takePulse keeps a timer running while the link owes answers, which shows when the gateway itself is late.
func (l *link) takePulse() {
	w := l.account.worker
	if w.ownLag.note(w, l.pulseAt, w.period()); l.flying == 0 {
		l.pulseAt = 0
		return
	}
	if l.pulseAt <= w.now {
		l.pulseAt = w.now.Add(w.period())
	}
	l.task.RunBy(l.pulseAt)
}
