package gateway

import (
	"example.com/baton/internal/front/once"
)

// A node that hands a write back speaks only for that sending. If there was another, the write could still run, and
// would be in doubt at its timeout. So the queue asks the partition to skip all its unanswered numbers, which needs no
// keys. Unless one has run, it is then as if none had been sent. A script of the queue's own is undone, and starts again.
//
// The request goes by a lane, where it waits for nothing and is sent until it is answered. The queue sends nothing else meanwhile.

// skip begins that, and reports whether it could.
func (q *queue) skip() bool {
	if q.skipping || q.opening || q.nextNumber == q.floor {
		return false
	}
	for r := q.head; r != nil; r = r.after {
		if r.post != nil && !r.post.refusable() {
			return false
		}
	}
	lane := q
	if !q.isLane() {
		lane = q.freeLane()
	}
	if lane == nil {
		return false
	}
	r := q.account.newRequest(once.Skip)
	for _, n := range [...]uint64{q.id, q.floor, q.nextNumber - 1} {
		r.buf, r.args = once.AppendNumber(r.buf, n), r.args+1
	}
	q.skipping = true
	lane.insert(r, lane.head)
	lane.wakeBy(q.account.now)
	return true
}

// endSkip is called for the lane that has carried the request.
func (q *queue) endSkip(skipped bool) {
	if !q.skipping {
		q = &q.account.queues[q.partition]
	}
	if q.skipping, q.recall.void = false, skipped; skipped {
		q.floor = q.nextNumber
		q.takeNumbersBack(q.head, q.floor)
	}
	q.wakeBy(q.account.now)
}

// takeNumbersBack takes those of a request and all behind it, which no sending will ever run under.
func (q *queue) takeNumbersBack(first *request, nextNumber uint64) {
	for r := first; r != nil; r = r.after {
		q.setNumber(r, 0)
	}
	q.nextNumber = nextNumber
}
