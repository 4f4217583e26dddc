package gateway

import (
	"time"

	"example.com/baton/internal/front/once"
	"example.com/baton/internal/front/pubsub"
)

// A full disk can hold a request up for long, though most reads need no room. So the node refuses such a request at
// once, and before the queue is sent again, the reads that need not follow it are moved ahead. Those are the reads of
// clients that have nothing else before them in the queue, not even a write that was given up on.

// diskFullPause is the longest pause meanwhile, and so what those reads wait.
const diskFullPause = 16 * time.Millisecond

// noteLackOfRoom takes the answer to a request behind one that was refused. If it lacks room too it must not pass, or
// each such read would cost the others one more pause.
func (q *queue) noteLackOfRoom(a *once.Answer) {
	if q.diskFull && a.Status == once.Retry && string(a.Bytes) == once.DiskFull {
		if q.lackRoom == nil {
			q.lackRoom = map[uint64]bool{}
		}
		q.lackRoom[a.Tag] = true
	}
}

// letReadsPass is for a queue of which nothing has been sent since its head was refused. If that is waiting for a
// thread, only quick reads may pass, or slow ones could take its turn for ever.
func (q *queue) letReadsPass(quickOnly bool) {
	lackRoom := q.lackRoom
	if q.lackRoom = nil; q.reads == 0 || q.flying > 0 {
		return
	}
	stuck, held, inDoubt := q.head, map[*client]bool{}, map[*pubsub.Order]bool{}
	for next := stuck; next != nil; {
		r := next
		next = r.after
		switch c := r.client; {
		case c == nil:
			inDoubt[r.order] = r.order != nil
		case r == stuck || lackRoom[r.sentAs] || r.verb != once.Read || quickOnly && !r.oneValue || held[c] || inDoubt[c.mailOrder]:
			held[c] = true
		default:
			q.remove(r)
			q.insert(r, stuck)
		}
	}
}
