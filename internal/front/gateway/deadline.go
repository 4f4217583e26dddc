package gateway

import (
	"time"

	"example.com/baton/internal/platform/host"
)

// The time for which a command could not start counts against its timeout, and against that of the commands behind it.
// Otherwise the client would give up before the gateway, and send them again.

// held is the latest period in which a client's next command could not start. Until it ends, ended is Never.
type held struct{ began, ended host.Instant }

// fixDue is called when the next command has to wait for a window.
func (c *client) fixDue() {
	if c.waiting.heldAt, c.waiting.due = c.worker.now, c.due(); c.held.ended == host.Never {
		c.waiting.heldAt = c.held.began
	}
}

// heldSince returns when the timeout of the next command began.
func (c *client) heldSince() host.Instant {
	if c.held.ended >= c.worker.now {
		return c.held.began
	}
	return c.worker.now
}

// due is when a command that starts now times out. If it has waited for other commands rather than for its own
// partition, it gets long enough for a healthy one to answer.
func (c *client) due() host.Instant {
	timeout := c.worker.cfg.Timeout
	if c.held == (held{c.waiting.heldAt, host.Never}) {
		return c.waiting.due
	}
	return max(c.heldSince().Add(timeout), c.worker.now.Add(timeout/10))
}

// headDue is when the client's oldest request times out. While its partition goes on answering, the time that the
// commands before it took does not count against it.
func (c *client) headDue() host.Instant { return c.dueOf(c.head) }

// dueOf is that for any request. For a later one it may yet grow.
func (c *client) dueOf(r *request) host.Instant {
	since := c.turnAt
	if r.queue != nil {
		since = min(since, r.queue.answeredAt)
	}
	return max(r.due, min(r.due.Add(c.worked-r.worked), since.Add(c.worker.cfg.Timeout)))
}

// oldestWait returns how much of its timeout the oldest unanswered command has used, if there is one.
func (c *client) oldestWait() (waited time.Duration, waits bool) {
	switch {
	case c.head != nil:
		return c.worker.cfg.Timeout - c.headDue().Sub(c.worker.now), true
	case c.held.ended == host.Never:
		return c.worker.now.Sub(c.held.began), true
	}
	return 0, false
}

// resumeWait counts the time for which the client's input has waited at another gateway.
func (c *client) resumeWait(waited time.Duration) {
	if waited > 0 {
		c.held = held{c.worker.now.Add(-min(waited, c.worker.cfg.Timeout)), host.Never}
		c.backlogSince = c.held.began.Add(c.worker.cfg.Timeout / 20) // which leaves time for a first map
	}
}

// answerTime is what a command must have left of its timeout to be sent in an overload.
func (w *worker) answerTime() time.Duration { return w.cfg.Timeout / 3 }

// noteWork is given the time that each command took. One so long that it may have met an outage is not counted.
func (c *client) noteWork(took time.Duration) {
	if own := min(took, c.worker.now.Sub(c.answeredAt)); own < c.worker.cfg.Timeout/2 {
		c.worked += own
	}
}

// waitedOutAnOutage reports that the next command has had its time in a long pipeline, which would otherwise take one
// timeout after another. Nearly all of it will do, since a pipeline's commands may arrive a moment apart.
func (c *client) waitedOutAnOutage(q *queue) bool {
	return q.late && c.worker.now.Sub(c.backlogSince) >= c.worker.cfg.Timeout*19/20
}
