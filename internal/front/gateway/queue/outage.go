package queue

import (
	"slices"

	"example.com/baton/internal/front/gateway/span"
	"example.com/baton/internal/platform/host"
)

// Replies keep their order, so a command that waits out its timeout holds up all that share its connection, or its pool.
// Once a partition has given no sign of life for a whole timeout, and commands for it keep failing, they are therefore
// refused at once. A probe is always on its way meanwhile, and its answer ends that.

// failuresOfAnOutage is more than one caller meets in its first tries. It holds nobody up, and is served the moment
// that the partition is back.
const failuresOfAnOutage = 4

// outage is what a queue has met since its last answer.
type outage struct {
	hopeAt   host.Instant // when it began to wait, or last heard anything good
	failures int          // the moments at which commands have timed out
	failedAt host.Instant
}

// StaysOut reports whether to refuse a command for the queue's partition.
func (q *Queue) StaysOut() bool {
	return q.outage.failures >= failuresOfAnOutage && q.outage.failedAt >= q.AnsweredAt && q.isLongOut()
}

// isLongOut reports that the partition has given no sign of life for a whole timeout.
func (q *Queue) isLongOut() bool {
	a := q.Account
	if !q.isOut() || a.Nodes.ShutOut() {
		return false
	}
	return a.Now.Sub(max(q.AnsweredAt, q.outage.hopeAt, a.Standstill.Ended, a.Nodes.JoinedAt)) >= a.Nodes.Timeout
}

// AnyLongOut is that for a span.
func (a *Account) AnyLongOut(s *span.Span) bool {
	return slices.ContainsFunc(s.Partitions, func(p int) bool { return a.Queues[p].isLongOut() })
}

// AnyStaysOut is StaysOut for a span.
func (a *Account) AnyStaysOut(s *span.Span) bool {
	return slices.ContainsFunc(s.Partitions, func(p int) bool { return a.Queues[p].StaysOut() })
}

// NoteFailure is called when a command has timed out. Those of one batch count once.
func (q *Queue) NoteFailure() {
	o, a := &q.outage, q.Account
	if o.failedAt < q.AnsweredAt {
		o.failures = 0
	}
	if a.Now.Sub(o.failedAt) >= a.Period()/8 {
		o.failures, o.failedAt = o.failures+1, a.Now
	}
}

// NoteFailure is that for the silent partitions of a crossing.
func (x *Crossing) NoteFailure() {
	for _, p := range x.Partitions {
		if q := &x.Account.Queues[p]; q.isOut() {
			q.NoteFailure()
		}
	}
}

// noteHope has commands wait for the partition again, since it may be about to answer.
func (q *Queue) noteHope() { q.outage.hopeAt = q.Account.Now }
