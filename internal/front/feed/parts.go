package feed

import (
	"fmt"

	"example.com/baton/internal/replica/partition"
	"example.com/baton/internal/storage/record"
)

// A transaction that changes several partitions has a part in the stream of each. A consumer that asks for it gets each
// part as a changes event of its own, right behind a part event, which names the transaction and all those partitions.

// acceptsParts is the word after ACCEPT by which it asks. Earlier releases ignore it, and have no such transactions.
const acceptsParts = "part"

// partOf returns the transaction that a record is a part of, and the partitions that it changes, if those are several.
func partOf(r record.Record) (id uint64, changed []record.PartitionID) {
	if !r.HasTie() || len(r.Body()) == 0 {
		return 0, nil
	}
	switch tie := r.Tie(); tie.Role() {
	case record.Commits:
		debt := r.Debt(0)
		id, changed = debt.Attempt.ID, debt.Changed()
	case record.Returns:
		ended := tie.Return()
		id, changed = ended.Attempt.ID, ended.Changed.All()
	}
	if len(changed) < 2 {
		return 0, nil
	}
	return id, changed
}

// changes is plainChanges, but for a feed that accepts parts it writes as many events as those call for.
func (b *batch) changes(f *feed, e *partition.Extent) (accepted bool) {
	if !f.acceptsParts {
		return b.wholeChanges(f, e) || b.plainChanges(f, e)
	}
	for from := f.seq; len(e.Run) > 0 && (f.seq == from || !b.full()); {
		piece := partition.Extent{First: e.First, Branch: e.Branch}
		id, changed := cutPiece(f, e, &piece)
		start, events, before, size := len(b.out.Buf), b.events, f.seq, len(piece.Run)
		if changed != nil {
			b.part(f, &piece, id, changed)
		}
		accepted := b.plainChanges(f, &piece)
		if f.seq == before {
			b.out.Buf, b.events = b.out.Buf[:start], events
		}
		if !accepted {
			e.First, e.Run = piece.First, e.Run[size-len(piece.Run):]
			return f.seq > from
		}
		if f.next <= piece.Last {
			break
		}
		e.First, e.Run = piece.Last+1, e.Run[size:]
	}
	return true
}

// cutPiece gives piece the records of e before its first part, or else that part alone, which it then describes.
func cutPiece(f *feed, e, piece *partition.Extent) (id uint64, changed []record.PartitionID) {
	size, count := 0, record.Index(0)
	for r := range e.Run.All() {
		if r.Seq() > f.seq {
			id, changed = partOf(r)
		}
		if changed != nil && count > 0 {
			id, changed = 0, nil
			break
		}
		if size, count = size+len(r), count+1; changed != nil {
			break
		}
	}
	piece.Last, piece.Run = e.First+count-1, e.Run[:size]
	return id, changed
}

func (b *batch) part(f *feed, piece *partition.Extent, id uint64, changed []record.PartitionID) {
	b.event(f, "part", piece.Branch, record.Record(piece.Run).Seq())
	b.out.Array(1 + len(changed))
	b.out.BulkString(fmt.Sprintf("%016x", id))
	for _, p := range changed {
		b.out.Int(int64(p))
	}
}
