package frame

import (
	"slices"
	"unsafe"

	"example.com/baton/internal/platform/rank"
)

// Routes has one copy of each route that is in use. That stays in the cache, however many partitions take it, and its
// address tells it from the others. It is safe for concurrent use.
type Routes struct {
	mu  rank.Mutex[rank.Journal]
	all []Route
}

// Share returns the copy of a route.
func (rs *Routes) Share(r Route) Route {
	rs.mu.Lock()
	defer rs.mu.Unlock()
	if i := slices.IndexFunc(rs.all, func(known Route) bool { return slices.Equal(known, r) }); i >= 0 {
		return rs.all[i]
	}
	rs.all = slices.DeleteFunc(rs.all, func(old Route) bool { return slices.ContainsFunc(old, (*Queue).isClosed) })
	rs.all = append(rs.all, r)
	return r
}

func (q *Queue) isClosed() bool {
	q.mu.Lock()
	defer q.mu.Unlock()
	return q.closed
}

func (r Route) equals(other Route) bool {
	return len(r) == len(other) && (unsafe.SliceData(r) == unsafe.SliceData(other) || slices.Equal(r, other))
}
