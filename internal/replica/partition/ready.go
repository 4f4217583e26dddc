package partition

import (
	"example.com/baton/internal/platform/loop"
	"example.com/baton/internal/platform/rank"
)

// Ready lists the streams, followers or intakes that have something for one reader. Each is on it at most once, and it
// holds no changes: the reader pulls those from the log.
type Ready[T any] struct {
	waker loop.Waker
	mu    rank.Mutex[rank.Stream]
	items []T
}

// NewReady returns an empty list, which posts w when it stops being empty.
func NewReady[T any](w loop.Waker) *Ready[T] { return &Ready[T]{waker: w} }

// add lists item unless *listed says that it is. The copy's lock guards that flag.
func (r *Ready[T]) add(c *Copy, item T, listed *bool) {
	if *listed {
		return
	}
	*listed = true
	r.mu.Lock()
	r.items = append(r.items, item)
	first := len(r.items) == 1
	r.mu.Unlock()
	if first {
		c.wake(r.waker)
	}
}

func (r *Ready[T]) any() bool {
	r.mu.Lock()
	defer r.mu.Unlock()
	return len(r.items) > 0
}

// Take empties the list onto the end of items.
func (r *Ready[T]) Take(items []T) []T {
	r.mu.Lock()
	defer r.mu.Unlock()
	items = append(items, r.items...)
	clear(r.items)
	r.items = r.items[:0]
	return items
}
