package frame

import (
	"sync/atomic"

	"example.com/baton/internal/platform/loop"
	"example.com/baton/internal/platform/rank"
)

// Queue holds the published frames for one destination: a journal, or one connection to a replica.
// Nothing is refused for lack of room. Writers hold back by themselves while too much is unsaved.
type Queue struct {
	waker loop.Waker
	// published is the size of all the frames that it has been given.
	published atomic.Int64

	mu     rank.Mutex[rank.Leaf]
	items  []Delivery
	closed bool
}

// NewQueue returns an empty queue, which posts w when it stops being empty.
func NewQueue(w loop.Waker) *Queue { return &Queue{waker: w} }

// Published is the size of all the frames that the queue has been given.
func (q *Queue) Published() int64 { return q.published.Load() }

func (q *Queue) add(d Delivery) (taken, first bool) {
	q.mu.Lock()
	defer q.mu.Unlock()
	if q.closed {
		return false, false
	}
	q.items = append(q.items, d)
	q.published.Add(int64(d.Size()))
	return true, len(q.items) == 1
}

// Take empties the queue onto the end of items.
func (q *Queue) Take(items []Delivery) []Delivery {
	q.mu.Lock()
	defer q.mu.Unlock()
	items = append(items, q.items...)
	clear(q.items)
	q.items = q.items[:0]
	return items
}

// Close drops the frames in the queue, and all that come later.
func (q *Queue) Close() {
	q.mu.Lock()
	q.closed = true
	q.mu.Unlock()
	for _, d := range q.Take(nil) {
		d.Drop()
	}
}
