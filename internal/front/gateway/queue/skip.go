package queue

import (
	"example.com/baton/internal/front/once"
)

// A node that hands a write back speaks only for that sending. If there was another, the write could still run, and
// would be in doubt at its timeout. So the queue asks the partition to skip all its unanswered numbers, which needs no
// keys. Unless one has run, it is then as if none had been sent. A script of the queue's own is undone, and starts again.
//
// The request goes by a lane, where it waits for nothing and is sent until it is answered. The queue sends nothing else meanwhile.

// skip begins that, and reports whether it could.
func (q *Queue) skip() bool {
	if q.skipping || q.opening || q.nextNumber == q.Floor {
		return false
	}
	for r := q.Head; r != nil; r = r.After {
		if r.post != nil && !r.post.Refusable() {
			return false
		}
	}
	lane := q
	if !q.IsLane() {
		lane = q.freeLane()
	}
	if lane == nil {
		return false
	}
	r := q.Account.Pool.NewRequest(once.Skip)
	for _, n := range [...]uint64{q.ID, q.Floor, q.nextNumber - 1} {
		r.Buf, r.Args = once.AppendNumber(r.Buf, n), r.Args+1
	}
	q.skipping = true
	lane.insert(r, lane.Head)
	lane.wakeBy(q.Account.Now)
	return true
}

// endSkip is called for the lane that has carried the request.
func (q *Queue) endSkip(skipped bool) {
	if !q.skipping {
		q = &q.Account.Queues[q.Partition]
	}
	if q.skipping, q.recall.void = false, skipped; skipped {
		q.Floor = q.nextNumber
		q.takeNumbersBack(q.Head, q.Floor)
	}
	q.wakeBy(q.Account.Now)
}

// takeNumbersBack takes those of a request and all behind it, which no sending will ever run under.
func (q *Queue) takeNumbersBack(first *Request, nextNumber uint64) {
	for r := first; r != nil; r = r.After {
		q.setNumber(r, 0)
	}
	q.nextNumber = nextNumber
}
