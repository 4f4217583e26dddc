package files

import (
	"time"

	"example.com/baton/internal/replica/log"
	"example.com/baton/internal/storage/history"
	"example.com/baton/internal/storage/record"
)

// Supply is a node's answer to a request for older history.
type Supply uint8

// The answers.
const (
	Unanswered Supply = iota
	Supplied
	NeverHad   // or lost it
	TrimmedOut // it trimmed the record, or knows it to be gone
	GivenUp    // it has waited in vain for silent nodes that may have it
)

// Stretch is some records for a copy that is fetching them itself, in a fill or for older history.
type Stretch struct {
	log.Extent
	Saved    record.Index    // set by ReadLog
	Seq      record.Seq      // set by ReadOlder: of the last change before it
	Previous record.BranchID // set by ReadOlder: of the record before it
}

// ReadOlder returns some records that end with the one at an index of a branch. Those from memory lie within span.
func (f *Files) ReadOlder(l *log.Log, last record.Index, branch record.BranchID, span time.Duration) (s Stretch, supply Supply) {
	o := &f.older
	var first record.Index
	detached := lastWhere(o.detached, func(p history.Piece) bool {
		return p.First <= last && last <= l.Agreeing(&p) && l.BranchAt(last) == branch
	})
	switch held := l.Floor().Index < last && last <= l.Last.Index && l.BranchAt(last) == branch; {
	case held && last > l.Base.Index:
		first, s.Seq = l.StretchStart(last, span)
	case held:
		first, s.Seq = l.PieceOf(last).First, l.PieceOf(last).Seq
	case detached > 0:
		p := o.detached[detached-1]
		p.Last = last
		return Stretch{Extent: log.Extent{First: p.First, Last: last, Branch: p.Branch, Piece: &p}, Seq: p.Seq, Previous: p.Previous}, Supplied
	case last <= later(o.trimmed, o.gone).Index || last <= o.absent.Index && o.excused:
		return s, TrimmedOut
	case last <= o.absent.Index && o.outwaited:
		return s, GivenUp
	default:
		return s, NeverHad
	}
	s.Extent, s.Previous = l.Read(first, last, record.MaxBytes), l.BranchAt(first-1)
	return s, Supplied
}
