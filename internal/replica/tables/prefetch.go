package tables

import (
	"unsafe"

	"example.com/baton/internal/platform/prefetch"
	"example.com/baton/internal/storage/record"
)

// The steps below ask for the memory that a numbered write will need. Each reads only what the one before has asked for.

// Prefetch is the first. It reads nothing, and so needs no lock.
func (rs *IDs) Prefetch() {
	prefetch.WriteAt(prefetch.Field(rs, 0), int(unsafe.Offsetof(rs.memory)))
}

// PrefetchID is the second.
func (rs *IDs) PrefetchID(id record.RequestID) {
	if id != 0 {
		prefetch.Write(rs.find(id), int(unsafe.Offsetof(requester{}.opened)))
	}
}

// PrefetchReplies is the third.
func (rs *IDs) PrefetchReplies(id record.RequestID) {
	if id == 0 {
		return
	}
	if q := rs.find(id); q != nil && len(q.replies) > 0 {
		prefetch.Write(&q.replies[0], min(len(q.replies)+1, 4)*int(unsafe.Sizeof(Reply{})))
	}
}
