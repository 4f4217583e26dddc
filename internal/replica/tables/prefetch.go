package tables

import (
	"unsafe"

	"example.com/baton/internal/platform/prefetch"
	"example.com/baton/internal/storage/record"
)

// The steps below ask for the memory that a numbered write will need. Each reads only what the one before has asked for.

// Prefetch is the first. It reads nothing, and so needs no lock.
func (rs *IDs) Prefetch() {
	prefetch.WriteAt(prefetch.Field(rs, 0), int(unsafe.Offsetof(rs.tenants)))
}

// PrefetchSlot is the second.
func (rs *IDs) PrefetchSlot(id record.RequestID) {
	if d := &rs.byID; id != 0 && d.count > 0 {
		prefetch.Read(&d.slots[d.home(id)], 2*int(unsafe.Sizeof(slot{})))
	}
}

// PrefetchID is the third.
func (rs *IDs) PrefetchID(id record.RequestID) {
	if id != 0 {
		rs.byID.find(id).prefetch()
	}
}

// PrefetchReplies is the last.
func (rs *IDs) PrefetchReplies(id record.RequestID) {
	if id != 0 {
		rs.byID.find(id).prefetchReplies()
	}
}

func (q *requester) prefetch() {
	if q != nil {
		prefetch.Write(q, int(unsafe.Offsetof(q.id)))
	}
}

func (q *requester) prefetchReplies() {
	if q != nil && len(q.replies) > 0 {
		prefetch.Write(&q.replies[0], min(len(q.replies)+1, 6)*int(unsafe.Sizeof(Reply{})))
	}
}

// PrefetchFew is the second step for all ids, if they are few.
func (rs *IDs) PrefetchFew() {
	if slots := rs.byID.slots; len(slots) == leastSlots {
		prefetch.Read(&slots[0], leastSlots*int(unsafe.Sizeof(slot{})))
	}
}

// PrefetchRun takes the remaining steps for the records of a run, which are about to be noted.
func (rs *IDs) PrefetchRun(run record.Run) {
	if slots := rs.byID.slots; len(slots) == leastSlots {
		for i := range slots {
			slots[i].q.prefetch()
		}
		for i := range slots {
			slots[i].q.prefetchReplies()
		}
		return
	}
	var ids [64]record.RequestID
	var requesters [len(ids)]*requester
	n := 0
	for len(run) > 0 && n < len(ids) && rs.byID.count > 0 {
		var r record.Record
		if r, run = run.Cut(); r.HasOutcome() {
			ids[n] = r.RequestID()
			rs.PrefetchSlot(ids[n])
			n++
		}
	}
	for i, id := range ids[:n] {
		requesters[i] = rs.byID.find(id)
		requesters[i].prefetch()
	}
	for _, q := range requesters[:n] {
		q.prefetchReplies()
	}
}
