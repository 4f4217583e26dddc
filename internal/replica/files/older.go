package files

// How a copy gets the history that it lacks.
//
// A copy can be without older records for four reasons: it was refilled from a snapshot, a file was
// damaged, it trimmed them before a name began, or its disk was full (crowded.go). All are handled alike.
// The log's pieces are always one unbroken stretch that ends at the newest record on disk. Pieces beyond
// a gap are kept aside, detached. The copy fetches backwards from the start of the stretch, and takes
// the detached pieces back when it reaches them.
//
//	       trimmed              start of the stretch
//	  . . . . |--- detached ---| gap |--- pieces ---|--- chunks ---|
//	                              <- fetched
//
// It asks each node that the map gives a part in the partition, whatever that node's role and its own.
// That includes the donors: former members, which keep their copies for as long as a member may ask.
// A request names a record by index and branch. Only one active ever wrote that branch, so any copy that
// has such a record has the right one and all before it, and no epoch needs to be checked.
//
// The search ends at the horizon: the point up to which the copy trimmed, or where every other copy has said that it
// has no more. While it goes on, a stream from before the stretch waits, a move does not end, and the active does not
// hand over to this copy.
//
// A node that does not answer is given a minute. But changes that a name has yet to read are awaited for as long as such
// a node may have them, unless some copy knows them to be gone. Copies store that knowledge, as their Bounds, so that
// even after a restart a name that is too late waits for no dead node.
//
// This file keeps track of what is missing, fetch.go asks for it, and supply.go answers.
//
// The simpler design, in which only a replica fetches and only from its active, lost the history
// whenever a new copy became the active first. See journal/missing-history.md.

import (
	"slices"

	"example.com/baton/internal/replica/log"
	"example.com/baton/internal/storage/history"
	"example.com/baton/internal/storage/record"
)

// older is a copy's search for the records before its pieces.
type older struct {
	detached []history.Piece // in order, with gaps
	trimmed  record.Point    // the copy has given up the records up to here, and does not want them back
	absent   record.Point    // no other copy had the record here
	mending  bool            // a gap comes from damage
	// owed says that a name needs what is absent, and a silent node may have it. Streams then go on waiting.
	owed bool
	// awaited says only the latter. The streams that have not said that a snapshot will do then wait.
	awaited bool
	// gone is the point up to which no name is owed the records. They were trimmed for a cause that outranks names, or
	// a search found that another copy had trimmed them or that none has them.
	gone record.Point
	// crowdedOut is the end of the records that were trimmed for a full disk although a name needed them.
	crowdedOut record.Point
	need       Need

	fetching *Fetch
	round
}

func later(a, b record.Point) record.Point {
	if a.Index >= b.Index {
		return a
	}
	return b
}

func earlier(a, b record.Point) record.Point {
	if a.Index <= b.Index {
		return a
	}
	return b
}

// unwanted is the point up to which history was trimmed: here, or by the copy that this one's failover log came from.
func (f *Files) unwanted(l *log.Log) record.Point {
	if len(l.Branches) == 0 {
		return l.Last
	}
	oldest := l.Branches[0]
	return later(f.older.trimmed, record.Point{Index: oldest.Index - 1, Seq: oldest.Seq})
}

// horizon is the point before which the copy expects no history.
func (f *Files) horizon(l *log.Log) record.Point { return later(f.unwanted(l), f.older.absent) }

// LacksHistory reports whether the copy is still after older history.
func (f *Files) LacksHistory(l *log.Log) bool { return l.PiecesStart().Index > f.horizon(l).Index }

// TrimPoint is the earliest position that a stream may have. Between there and the floor, it waits.
// A patient one waits for silent nodes, even if no name does.
func (f *Files) TrimPoint(l *log.Log, patient bool) record.Point {
	floor, horizon := l.Floor(), f.horizon(l)
	if f.older.owed || patient && f.older.awaited {
		horizon = f.unwanted(l)
	}
	if floor.Index <= horizon.Index {
		return floor
	}
	return horizon
}

// Want is given the position of a name that is owed its changes, and reports whether the copy lacks some of those. If the
// copy trimmed them, it forgets that it did.
func (f *Files) Want(l *log.Log, after record.Seq) (lacked bool) {
	o := &f.older
	if 0 < after && after < o.trimmed.Seq {
		o.trimmed, o.absent, o.round = o.gone, record.Point{}, round{}
	}
	return o.trimmed.Seq <= after && after < l.PiecesStart().Seq
}

// SetNeeded says whether any name needs what the copy lacks, and whether any stream may. It reports whether that has moved a trim point.
func (f *Files) SetNeeded(byName, byStream bool, from Sources) (moved bool) {
	o := &f.older
	possible := (byName || byStream) && !o.excused && len(f.Unrefused(from)) > 0
	owed, awaited := byName && possible, byStream && possible
	moved = owed != o.owed || awaited != o.awaited
	if o.owed && !owed {
		o.absent = record.Point{} // so that the search ends anew, and says so
	}
	o.owed, o.awaited = owed, awaited
	return moved
}

// Bounds is what a copy knows of history that it no longer has, and that its other files do not show.
type Bounds struct {
	_             struct{} `cbor:",toarray"`
	Generation    uint32
	Trimmed, Gone record.Point
	// CrowdedOut is zero unless it is past Trimmed, which needs format level 5. So it is stored apart.
	CrowdedOut record.Point `cbor:"-"`
}

// Bounds returns the copy's.
func (f *Files) Bounds() Bounds {
	o := &f.older
	b := Bounds{Generation: f.Base.Generation, Trimmed: o.trimmed, Gone: o.gone}
	if o.crowdedOut.Index > o.trimmed.Index {
		b.CrowdedOut = o.crowdedOut
	}
	return b
}

// StoresBounds reports whether there are any to store.
func (f *Files) StoresBounds() bool {
	return max(f.older.trimmed.Index, f.older.gone.Index, f.older.crowdedOut.Index) > 0
}

// LoadBounds ignores the bounds of a copy that has been replaced since.
func (f *Files) LoadBounds(l *log.Log, b Bounds) {
	o := &f.older
	if b.Generation != f.Base.Generation || max(b.Trimmed.Index, b.CrowdedOut.Index) > f.Base.Index {
		return
	}
	start := l.PiecesStart() // a crash may have kept a segment that was being removed
	o.trimmed, o.gone, o.crowdedOut = earlier(b.Trimmed, start), earlier(b.Gone, start), earlier(b.CrowdedOut, start)
}

// LoadOlder is given the pieces from before the snapshot that a restart has found, in order.
func (f *Files) LoadOlder(l *log.Log, pieces []history.Piece) { f.older.detached = l.Reattach(pieces) }

// Mending reports whether damaged history is still to be replaced or given up.
func (f *Files) Mending(l *log.Log) bool { return f.older.mending && f.LacksHistory(l) }

// HistoryMoved follows each change of what the copy has or expects.
func (f *Files) HistoryMoved(l *log.Log) {
	if !f.LacksHistory(l) {
		f.older.mending = false
	}
}

// LosePiece stops using the piece that an extent came from. It reports false if that had been trimmed or lost already.
func (f *Files) LosePiece(l *log.Log, e *log.Extent) bool {
	return f.detach(l, func(p history.Piece) bool {
		damaged := p.Segment == e.Piece.Segment && p.First <= e.Last && e.First <= p.Last
		if damaged && p.Last > f.Base.Index {
			f.Rewrite, f.unreadable = true, max(f.unreadable, p.Last)
		}
		return damaged
	})
}

// detach stops using the damaged pieces, and reports whether there were any.
func (f *Files) detach(l *log.Log, damaged func(history.Piece) bool) bool {
	o := &f.older
	before := len(l.Pieces) + len(o.detached)
	if n := lastWhere(l.Pieces, damaged); n > 0 {
		o.detached, l.Pieces, o.round = append(o.detached, l.Pieces[:n]...), l.Pieces[n:], round{}
	}
	if o.detached = slices.DeleteFunc(o.detached, damaged); len(l.Pieces)+len(o.detached) == before {
		return false
	}
	o.mending = true
	return true
}

// lastWhere returns the number of pieces up to and including the last one that matches.
func lastWhere(pieces []history.Piece, match func(history.Piece) bool) int {
	for i, p := range slices.Backward(pieces) {
		if match(p) {
			return i + 1
		}
	}
	return 0
}
