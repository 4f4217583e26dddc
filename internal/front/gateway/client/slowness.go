package client

import (
	"example.com/baton/internal/platform/host"
)

// giveUpAt is when to stop waiting for the client's oldest request.
func (c *client) giveUpAt() host.Instant {
	r, due, timeout := c.head, c.HeadDue(), c.Timeout()
	if c.worker.Now < due || !r.WouldBeInDoubt() {
		return due
	}
	reprieve, s := r.Reprieve(due, timeout), c.worker.Standstill
	stoodStill, pops := s.Ended != 0 && s.Ended > due.Add(-timeout), r.Spec != nil && r.Spec.HandsOver
	if (stoodStill || pops) && c.timedOutAt < c.turnAt { // but not much longer, since some clients time a whole pipeline
		due = max(due, min(c.turnAt.Add(timeout), due.Add(timeout/2)))
	}
	if stoodStill && s.Began <= due {
		due = max(due, s.Ended.Add(timeout/10))
	}
	if q := r.Queue; r.MayPop && q != nil && !q.Upset {
		due = max(due, q.Link.Intake.FullUntil)
	}
	return max(due, reprieve)
}
