package gateway

import (
	"time"

	"example.com/baton/internal/platform/host"
)

// A partition runs a queue's requests in order, and the queue is shared. So a pipeline of slow commands must not be
// sent all at once: the other clients' commands would time out behind it, and it could not be withdrawn.

// pace is how fast a client's commands are being answered.
type pace struct {
	// each is about the time from one answer to the next, while any is owed.
	each time.Duration
	// worked adds those times up, but for any so long that it may have been an outage.
	worked    time.Duration
	ranScript bool
}

// note takes an answer, with the times since its command began and since the last answer. The time of a command that
// was alone is mostly the round trip's, and so counts only if it is long.
func (p *pace) note(took, gap, timeout time.Duration) {
	if min(took, gap) < timeout/2 {
		p.worked += min(took, gap)
	}
	if took <= gap && took < slowTime {
		took = 0
	}
	p.each += (min(took, gap) - p.each) / 4
}

// expectScript assumes that a client's first script is slow, since nothing about it says how long it will run.
func (p *pace) expectScript(timeout time.Duration) {
	if !p.ranScript {
		p.ranScript, p.each = true, max(p.each, timeout/16)
	}
}

// outruns reports whether the client has a quarter of a timeout's work under way, and if so holds its next command.
func (c *client) outruns() bool {
	return time.Duration(c.pending)*c.pace.each >= c.worker.cfg.Timeout/4 && c.waitFor(c.head)
}

// headDue is when the client's oldest request times out. While its partition goes on answering, the time that the
// commands before it took to run does not count against it.
func (c *client) headDue() host.Instant {
	r := c.head
	if r.queue == nil {
		return r.due
	}
	latest := min(c.turnAt, r.queue.answeredAt).Add(c.worker.cfg.Timeout)
	return max(r.due, min(r.due.Add(c.pace.worked-r.worked), latest))
}
