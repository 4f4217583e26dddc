package partition

import (
	"slices"
	"sort"

	"example.com/baton/internal/cluster/partmap"
	"example.com/baton/internal/format"
	"example.com/baton/internal/storage/history"
	"example.com/baton/internal/storage/record"
)

// Hold is a set of reasons why a copy would rather keep a segment. The keeper weighs them.
type Hold uint8

// Free is the empty set.
const Free Hold = 0

// The reasons.
const (
	NeedSnapshot Hold = 1 << iota // the segment has records that are not yet in the copy's snapshot
	Unread                        // a named consumer has not read them
	Filling                       // a copy that is being filled has not fetched them
	// UnreadBehind is Unread for a copy that is catching up. It may have yet to hear of the commit, and can fetch them again.
	UnreadBehind
)

// prefix is a copy's history up to the end of its part in a segment.
type prefix struct {
	detached, attached int // how many pieces of each list
	last               history.Piece
	// end is the sequence of its last change. If a gap follows, that is unknown, and the last change of the gap is
	// used.
	end record.Seq
}

func (c *Copy) prefixThrough(segment uint64) (p prefix, found bool) {
	l, detached := &c.log, c.files.older.detached
	inSegment := func(p history.Piece) bool { return p.Segment == segment }
	if n := lastWhere(l.Pieces, inSegment); n > 0 {
		p = prefix{detached: len(detached), attached: n, last: l.Pieces[n-1]}
		if n < len(l.Pieces) {
			p.end = l.Pieces[n].Seq
		} else {
			point, _ := l.At(l.Flushed)
			p.end = point.Seq
		}
		return p, true
	}
	n := lastWhere(detached, inSegment)
	if n == 0 {
		return p, false
	}
	if p = (prefix{detached: n, last: detached[n-1], end: l.PiecesStart().Seq}); n < len(detached) {
		p.end = detached[n].Seq
	}
	return p, true
}

func (c *Copy) holdOn(p *prefix) (hold Hold) {
	// A consumer before the trim point has lost its place already. One that waits for older history has not.
	from, to := c.trimPoint().Seq, min(p.end, c.log.SavedPoint().Seq)
	for r := range c.consumers.named {
		if from <= r.Seq && r.Seq < to {
			hold = Unread
		}
	}
	if hold == Unread && c.files.catchingUp {
		hold = UnreadBehind
	}
	if slices.ContainsFunc(c.files.pins, func(pin *Pin) bool { return c.log.Floor().Index < pin.next && pin.next <= p.last.Last }) {
		hold |= Filling
	}
	if p.last.Last > c.files.base.Index {
		hold |= NeedSnapshot
	}
	return hold
}

func (c *Copy) catchesUp(m *partmap.Map) bool {
	e, self := m.Entries[c.id], c.env.Self.Node
	return slices.Contains(e.Pending, self) && !e.Names(self) && e.Epoch == c.seal && m.Live(c.env.Self) &&
		!slices.Contains(m.DonorsOf(c.id), self) && !slices.ContainsFunc(e.Set, func(member partmap.Member) bool { return !m.Live(member) })
}

// Holds says why the copy would rather keep a segment.
func (c *Copy) Holds(segment uint64) Hold {
	c.lock()
	defer c.unlock()
	if p, found := c.prefixThrough(segment); found {
		return c.holdOn(&p)
	}
	return Free
}

// Trim drops the copy's history up to the end of its part in a segment, and returns where that is, or zero
// if it has no part there. If the copy has holds on it besides the overruled ones, it drops nothing and returns those.
func (c *Copy) Trim(segment uint64, overruled Hold) (through record.Point, hold Hold) {
	c.lock()
	defer c.unlock()
	p, found := c.prefixThrough(segment)
	if !found {
		return through, Free
	}
	if hold = c.holdOn(&p); hold&^overruled != Free {
		return through, hold &^ overruled
	}
	l, o := &c.log, &c.files.older
	l.Pieces, o.detached = slices.Delete(l.Pieces, 0, p.attached), slices.Delete(o.detached, 0, p.detached)
	through = record.Point{Index: p.last.Last, Seq: p.end}
	point := through
	if p.attached == 0 {
		point.Seq = p.last.Seq // the true end is unknown; a guess that is too early only makes a stream wait before it is told
	}
	if hold&UnreadBehind == 0 || overruled&Unread != 0 { // else it still wants them, and consumers keep their places
		o.trimmed = later(o.trimmed, point)
	}
	if overruled&Unread != 0 {
		o.gone = later(o.gone, point)
	}
	// History can be fetched back only in a branch that the log lists; see holdOlder.
	listed := max(o.gone.Seq, l.Branches[max(0, len(l.Branches)-toldBranches)].Seq)
	l.Branches = l.Branches.Prune(min(l.Floor().Seq, o.trimmed.Seq, listed))
	if l.Branches[0].PrunedLoss != 0 && c.formatLevel() < format.Level4 {
		l.Branches[0].PrunedLoss, l.Branches[0].Unnamed = 0, false
	}
	c.historyMoved()
	return through, Free
}

// Pin puts the Filling hold on the records that a fill has yet to fetch, until it is released.
type Pin struct {
	copy *Copy
	next record.Index // guarded by the copy's lock
}

// Pin returns a pin on the records after the copy's snapshot.
func (c *Copy) Pin() *Pin {
	c.lock()
	defer c.unlock()
	pin := &Pin{c, c.files.base.Index + 1}
	c.files.pins = append(c.files.pins, pin)
	return pin
}

// Partition returns the partition whose records are pinned.
func (p *Pin) Partition() record.PartitionID { return p.copy.id }

// MoveTo pins the records from next on.
func (p *Pin) MoveTo(next record.Index) {
	p.copy.lock()
	defer p.copy.unlock()
	p.next = next
}

// Release ends the pin.
func (p *Pin) Release() {
	c := p.copy
	c.lock()
	defer c.unlock()
	c.files.pins = slices.DeleteFunc(c.files.pins, func(other *Pin) bool { return other == p })
}

// OldestUnread returns the segment that holds the oldest change which a named consumer has yet to read
// and still can, and that consumer's name. The name is empty if there is no such change on disk.
func (c *Copy) OldestUnread() (segment uint64, name string) {
	c.lock()
	defer c.unlock()
	l := &c.log
	flushed, _ := l.At(min(l.Flushed, l.Saved))
	from, oldest := c.trimPoint().Seq, flushed.Seq
	for r := range c.consumers.named {
		if from <= r.Seq && r.Seq < oldest {
			oldest, name = r.Seq, r.Name
		}
	}
	if name == "" || len(l.Pieces) == 0 {
		return 0, ""
	}
	after := sort.Search(len(l.Pieces), func(k int) bool { return l.Pieces[k].Seq > oldest })
	return l.Pieces[max(after, 1)-1].Segment, name
}
