package gateway

import (
	"time"

	"example.com/baton/internal/front/once"
)

// Nothing shows that a command is slow until it runs, so a client may have sent a thousand before other clients'
// requests. A node therefore hands a slow request back once it has kept the next waiting, with all that are behind it.
// The numbered ones among those are refused as out of turn.
//
// If each of those writes was sent just once, and all those refusals have come, no sending of them can ever run. It is
// as if they had never been sent. So they give their numbers up, and the slow client's later requests go
// behind the others'. In any doubt they keep their numbers, and only reads pass.

// recallTime is how long the refusals are waited for.
const recallTime = 500 * time.Millisecond

// recall is a queue's part in that.
type recall struct {
	resent uint64 // the id's highest number that has been sent twice

	// The serials of the head's sending and of the last, or 0 if none is under way. Nothing is sent meanwhile.
	first, last uint64
	// void says that no write has had another sending, and owed counts the refusals that have yet to come.
	void bool
	owed uint64
}

// beginRecall is called when the head has been handed back.
func (q *queue) beginRecall() {
	c := &q.recall
	c.first, c.last, c.void, c.owed = q.head.tag>>partitionBits, q.serial, c.resent < max(q.floor, 1), q.nextNumber-q.floor
	if q.head.number != 0 {
		c.owed--
	}
	q.rewind()
	if q.resumeAt = q.account.now; c.void && c.owed > 0 {
		q.resumeAt = q.resumeAt.Add(recallTime)
	}
	q.wakeBy(q.resumeAt)
}

// noteRecalled is given each answer to a sending that is no longer waited for.
func (q *queue) noteRecalled(a *once.Answer) {
	c, serial := &q.recall, a.Tag>>partitionBits
	if c.owed == 0 || serial <= c.first {
		return
	}
	if a.Status == once.Retry && string(a.Bytes) == once.OutOfTurn {
		c.owed--
	}
	if c.owed == 0 || serial == c.last {
		q.resumeAt = q.account.now
		q.wakeBy(q.resumeAt)
	}
}

// endRecall comes before the queue is sent again.
func (q *queue) endRecall() {
	c := q.recall
	q.recall = recall{resent: c.resent}
	if c.void && c.owed == 0 && !q.opening {
		for r := q.head; r != nil; r = r.after {
			r.number = 0
		}
		q.nextNumber = q.floor
		q.takeTurns()
	}
	q.letReadsPass(true)
}

// takeTurns is for requests that have no numbers. It moves those of the head's client, but for the head, behind the others.
// The others keep their order, or newcomers would pass a pipeline for ever. It stops at a letter, since that does not say
// which client it is from.
func (q *queue) takeTurns() {
	if q.head == nil || q.head.post != nil {
		return
	}
	var yielding []*request
	slow, end := q.head.sender(), q.head.after
	for ; end != nil && end.post == nil; end = end.after {
		if end.sender() != slow {
			continue
		}
		if end.followsSlow = true; q.head.followsSlow { // one slow request is no burst
			yielding = append(yielding, end)
		}
	}
	for _, r := range yielding {
		q.remove(r)
		q.insert(r, end)
	}
	q.unsent = q.head
}

// sender is the same for all of a client's requests, even those that it has given up on.
func (r *request) sender() any {
	c := r.client
	if r.pop != nil {
		c = r.pop.client
	}
	switch {
	case c == nil:
		return r.order
	case c.mailOrder != nil:
		return c.mailOrder
	}
	return c
}
