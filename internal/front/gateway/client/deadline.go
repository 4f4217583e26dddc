package client

import (
	"time"

	"example.com/baton/internal/front/gateway/queue"
	"example.com/baton/internal/platform/host"
)

// The time for which a command could not start counts against its timeout, and against that of the commands behind it.
// Otherwise the client would give up before the gateway, and send them again.

// held is the latest period in which a client's next command could not start. Until it ends, ended is Never.
type held struct {
	began, ended host.Instant
	worked       time.Duration // the client's, when it began
}

// holdGoesOn reports that the last hold has not ended, or that a timeout has only just ended it. Otherwise a pipeline
// would take one timeout after another.
func (c *client) holdGoesOn() bool {
	now := c.worker.Now
	return c.held.ended == host.Never || c.held.ended == now && c.timedOutAt == now
}

// hold is called whenever the next command has to wait.
func (c *client) hold() {
	if !c.holdGoesOn() {
		c.held = held{began: c.worker.Now, worked: c.worked}
	}
	c.held.ended = host.Never
	c.extendRun()
}

// fixDue is called when the next command has to wait for a window.
func (c *client) fixDue() {
	c.waiting.Due, c.waiting.Worked = c.nextTimeout()
	if c.waiting.HeldAt = c.worker.Now; c.holdGoesOn() {
		c.waiting.HeldAt = c.held.began
	}
}

// nextTimeout returns when a command that starts now times out, and how long the client had worked when that timeout began.
// If it has waited for other commands rather than for its own partition, it gets long enough for a healthy one to answer.
// That is longer if one was a slow crossing and none has failed: no outage goes on then, but it may well meet a lent key.
func (c *client) nextTimeout() (due host.Instant, worked time.Duration) {
	switch now, timeout := c.worker.Now, c.Timeout(); {
	case c.held.ended < now:
		return now.Add(timeout), c.worked
	case c.held.ended == host.Never && c.held.began == c.waiting.HeldAt:
		return c.waiting.Due, c.waiting.Worked
	default:
		due = max(c.held.began.Add(timeout), now.Add(timeout/10))
		if c.failedAt < c.held.began {
			due = max(due, c.slowDoneAt.Add(c.worker.AnswerTime()))
		}
		return due, c.held.worked
	}
}

func (c *client) due() host.Instant {
	due, _ := c.nextTimeout()
	return due
}

// HeadDue is when the client's oldest request times out. While its partition goes on answering, the time that the
// commands before it took does not count against it.
func (c *client) HeadDue() host.Instant { return c.DueOf(c.head) }

// DueOf is that for any request. For a later one it may yet grow.
func (c *client) DueOf(r *queue.Request) host.Instant { return c.putOff(r.Due, r.Worked, r.Queue) }

// dueIn is that for the next command, which has yet to start in a queue.
func (c *client) dueIn(q *queue.Queue) host.Instant {
	due, worked := c.nextTimeout()
	return c.putOff(due, worked, q)
}

func (c *client) putOff(due host.Instant, worked time.Duration, q *queue.Queue) host.Instant {
	since := c.turnAt
	if q != nil && !q.IsLane() { // a crossing starts only once those before it are answered
		since = min(since, q.AnsweredAt)
	}
	return max(due, min(due.Add(c.worked-worked), since.Add(c.Timeout())))
}

// oldestWait returns how much of its timeout the oldest unanswered command has used, if there is one.
func (c *client) oldestWait() (waited time.Duration, waits bool) {
	switch {
	case c.head != nil:
		return c.Timeout() - c.HeadDue().Sub(c.worker.Now), true
	case c.held.ended == host.Never:
		return c.worker.Now.Sub(c.held.began), true
	}
	return 0, false
}

// resumeWait counts the time for which the client's input has waited at another gateway.
func (c *client) resumeWait(waited time.Duration) {
	if waited > 0 {
		c.held = held{c.worker.Now.Add(-min(waited, c.Timeout())), host.Never, c.worked}
		c.backlogSince = c.held.began.Add(c.worker.Config.Timeout / 20) // which leaves time for a first map
	}
}

// noteWork is given the time that each command took. One so long that it may have met an outage is not counted.
func (c *client) noteWork(r *queue.Request, took time.Duration) {
	if own := min(took, c.worker.Now.Sub(c.answeredAt)); own < c.worker.Config.Timeout/2 {
		c.worked += own
	} else if r.Crossing != nil {
		c.slowDoneAt = c.worker.Now
	}
}

// waitedOutAnOutage reports that the next command's partition is known to be out, or that the command has had its time
// in a long pipeline, which would otherwise take one timeout after another. Nearly all of it will do, since a pipeline's commands may arrive a moment apart.
func (c *client) waitedOutAnOutage(q *queue.Queue) bool {
	return q.Late && (q.StaysOut() || c.worker.Now.Sub(c.backlogSince) >= c.Timeout()*19/20)
}

// Timeout is that of the client's commands.
func (c *client) Timeout() time.Duration {
	if c.account == nil {
		return c.worker.Config.Timeout
	}
	return c.account.Nodes.Timeout
}

func (w *Worker) timeoutOf(user string) time.Duration {
	if w.Hall.draining.Load() {
		return w.Config.Timeout
	}
	return max(w.Config.UserTimeouts[user], w.Config.Timeout)
}

// endUserTimeouts leaves no command more than the gateway's own timeout, so that each is answered before a drain ends.
func (w *Worker) endUserTimeouts() {
	latest := w.Now.Add(w.Config.Timeout)
	for _, c := range w.Hall.Roster.All() {
		if c.worker != w || c.Timeout() == w.Config.Timeout {
			continue
		}
		for r := c.head; r != nil; r = r.Next {
			r.Due = min(r.Due, latest)
		}
		c.waiting.Due, c.waiting.Until = min(c.waiting.Due, latest), min(c.waiting.Until, latest)
		c.task.Post()
	}
	for _, a := range w.accounts {
		a.Nodes.Timeout = w.Config.Timeout
	}
}
