package files

import (
	"slices"

	"example.com/baton/internal/replica/log"
	"example.com/baton/internal/storage/history"
	"example.com/baton/internal/storage/record"
)

// Prefix is a copy's history up to the end of its part in a segment.
type Prefix struct {
	detached, attached int // how many pieces of each list
	Last               history.Piece
	// End is the sequence of its last change. If a gap follows, that is unknown, and the last change of the gap is
	// used.
	End record.Seq
}

// PrefixThrough finds none if the copy has no part in the segment.
func (f *Files) PrefixThrough(l *log.Log, segment uint64) (p Prefix, found bool) {
	detached := f.older.detached
	inSegment := func(p history.Piece) bool { return p.Segment == segment }
	if n := lastWhere(l.Pieces, inSegment); n > 0 {
		p = Prefix{detached: len(detached), attached: n, Last: l.Pieces[n-1]}
		if n < len(l.Pieces) {
			p.End = l.Pieces[n].Seq
		} else {
			point, _ := l.At(l.Flushed)
			p.End = point.Seq
		}
		return p, true
	}
	n := lastWhere(detached, inSegment)
	if n == 0 {
		return p, false
	}
	if p = (Prefix{detached: n, Last: detached[n-1], End: l.PiecesStart().Seq}); n < len(detached) {
		p.End = detached[n].Seq
	}
	return p, true
}

// Fate is what a copy makes of the history that it drops.
type Fate uint8

// The fates.
const (
	StillWanted Fate = iota // it will fetch that again, and consumers keep their places
	CrowdedOut              // likewise, for as long as a name needs it (crowded.go)
	Unwanted
	Gone // no name is owed it either
)

// Drop takes a prefix off the copy's history.
func (f *Files) Drop(l *log.Log, p *Prefix, fate Fate) {
	o := &f.older
	l.Pieces, o.detached = slices.Delete(l.Pieces, 0, p.attached), slices.Delete(o.detached, 0, p.detached)
	point := record.Point{Index: p.Last.Last, Seq: p.End}
	if p.attached == 0 {
		point.Seq = p.Last.Seq // the true end is unknown; a guess that is too early only makes a stream wait before it is told
	}
	switch fate {
	case StillWanted:
	case CrowdedOut:
		// The others' refusals were of an earlier record. But the silent ones get no more time, or trims could put the end off for ever.
		o.crowdedOut, o.round = later(o.crowdedOut, point), round{waitingSince: o.waitingSince, outwaited: o.outwaited}
	case Unwanted:
		o.trimmed = later(o.trimmed, point)
	case Gone:
		o.trimmed, o.gone = later(o.trimmed, point), later(o.gone, point)
	}
}

// Pin marks the records that a fill has yet to fetch: those from Next on.
type Pin struct{ Next record.Index }

// Pin returns a pin on the records after the snapshot.
func (f *Files) Pin() *Pin {
	pin := &Pin{f.Base.Index + 1}
	f.pins = append(f.pins, pin)
	return pin
}

// Unpin ends a pin.
func (f *Files) Unpin(p *Pin) {
	f.pins = slices.DeleteFunc(f.pins, func(other *Pin) bool { return other == p })
}

// Pinned reports whether a fill has yet to fetch some of a prefix, and still can.
func (f *Files) Pinned(l *log.Log, p *Prefix) bool {
	return slices.ContainsFunc(f.pins, func(pin *Pin) bool { return l.Floor().Index < pin.Next && pin.Next <= p.Last.Last })
}
