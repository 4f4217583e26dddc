package gateway

import (
	"time"

	"example.com/baton/internal/platform/host"
)

// The time for which a command could not start counts against its timeout, and against that of the commands behind it.
// Otherwise the client would give up before the gateway, and send them again.

// held is the latest period in which a client's next command could not start. Until it ends, ended is Never.
type held struct {
	began, ended host.Instant
	worked       time.Duration // the client's, when it began
}

// hold is called whenever the next command has to wait. If a timeout has just ended the last hold, that goes on. Otherwise
// a pipeline would take one timeout after another.
func (c *client) hold() {
	if now := c.worker.now; c.held.ended != host.Never && (c.held.ended != now || c.timedOutAt != now) {
		c.held = held{began: now, worked: c.worked}
	}
	c.held.ended = host.Never
	c.extendRun()
}

// fixDue is called when the next command has to wait for a window.
func (c *client) fixDue() {
	c.waiting.due, c.waiting.worked = c.nextTimeout()
	if c.waiting.heldAt = c.worker.now; c.held.ended == host.Never {
		c.waiting.heldAt = c.held.began
	}
}

// nextTimeout returns when a command that starts now times out, and how long the client had worked when that timeout began.
// If it has waited for other commands rather than for its own partition, it gets long enough for a healthy one to answer.
func (c *client) nextTimeout() (due host.Instant, worked time.Duration) {
	switch now, timeout := c.worker.now, c.timeout(); {
	case c.held.ended < now:
		return now.Add(timeout), c.worked
	case c.held.ended == host.Never && c.held.began == c.waiting.heldAt:
		return c.waiting.due, c.waiting.worked
	default:
		return max(c.held.began.Add(timeout), now.Add(timeout/10)), c.held.worked
	}
}

func (c *client) due() host.Instant {
	due, _ := c.nextTimeout()
	return due
}

// headDue is when the client's oldest request times out. While its partition goes on answering, the time that the
// commands before it took does not count against it.
func (c *client) headDue() host.Instant { return c.dueOf(c.head) }

// dueOf is that for any request. For a later one it may yet grow.
func (c *client) dueOf(r *request) host.Instant { return c.putOff(r.due, r.worked, r.queue) }

// dueIn is that for the next command, which has yet to start in a queue.
func (c *client) dueIn(q *queue) host.Instant {
	due, worked := c.nextTimeout()
	return c.putOff(due, worked, q)
}

func (c *client) putOff(due host.Instant, worked time.Duration, q *queue) host.Instant {
	since := c.turnAt
	if q != nil && !q.isLane() { // a crossing starts only once those before it are answered
		since = min(since, q.answeredAt)
	}
	return max(due, min(due.Add(c.worked-worked), since.Add(c.timeout())))
}

// oldestWait returns how much of its timeout the oldest unanswered command has used, if there is one.
func (c *client) oldestWait() (waited time.Duration, waits bool) {
	switch {
	case c.head != nil:
		return c.timeout() - c.headDue().Sub(c.worker.now), true
	case c.held.ended == host.Never:
		return c.worker.now.Sub(c.held.began), true
	}
	return 0, false
}

// resumeWait counts the time for which the client's input has waited at another gateway.
func (c *client) resumeWait(waited time.Duration) {
	if waited > 0 {
		c.held = held{c.worker.now.Add(-min(waited, c.timeout())), host.Never, c.worked}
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
	return q.late && c.worker.now.Sub(c.backlogSince) >= c.timeout()*19/20
}

// timeout is that of the client's commands.
func (c *client) timeout() time.Duration {
	if c.account == nil {
		return c.worker.cfg.Timeout
	}
	return c.account.timeout
}

func (w *worker) timeoutOf(user string) time.Duration {
	if w.draining.Load() {
		return w.cfg.Timeout
	}
	return max(w.cfg.UserTimeouts[user], w.cfg.Timeout)
}

// endUserTimeouts leaves no command more than the gateway's own timeout, so that each is answered before a drain ends.
func (w *worker) endUserTimeouts() {
	latest := w.now.Add(w.cfg.Timeout)
	for _, c := range w.roster.All() {
		if c.worker != w || c.timeout() == w.cfg.Timeout {
			continue
		}
		for r := c.head; r != nil; r = r.next {
			r.due = min(r.due, latest)
		}
		c.waiting.due, c.waiting.until = min(c.waiting.due, latest), min(c.waiting.until, latest)
		c.task.Post()
	}
	for _, a := range w.accounts {
		a.timeout = w.cfg.Timeout
	}
}
