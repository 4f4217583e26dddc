package partition

// How a copy gets the history that it lacks.
//
// A copy can be without older records for three reasons: it was refilled from a snapshot, a file was
// damaged, or it trimmed them before a name began. All three are handled alike.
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

	"example.com/baton/internal/cluster/partmap"
	"example.com/baton/internal/format"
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
	// gone is the point up to which no name is owed the records. They were trimmed for a cause that outranks names, or
	// a search found that another copy had trimmed them or that none has them.
	gone record.Point
	// stored says that the bounds came from the disk, and so may be stored before a map tells the format level.
	stored bool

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
func (c *Copy) unwanted() record.Point {
	if len(c.log.Branches) == 0 {
		return c.log.Last
	}
	oldest := c.log.Branches[0]
	return later(c.files.older.trimmed, record.Point{Index: oldest.Index - 1, Seq: oldest.Seq})
}

// horizon is the point before which the copy expects no history.
func (c *Copy) horizon() record.Point { return later(c.unwanted(), c.files.older.absent) }

func (c *Copy) lacksHistory() bool { return c.log.PiecesStart().Index > c.horizon().Index }

// trimPoint is the earliest position that a stream may have. Between there and the floor, it waits.
func (c *Copy) trimPoint() record.Point {
	floor, horizon := c.log.Floor(), c.horizon()
	if c.files.older.owed {
		horizon = c.unwanted()
	}
	if floor.Index <= horizon.Index {
		return floor
	}
	return horizon
}

// holdOlder looks after the changes that a name needs, and that this copy does not have.
//
// Each copy trims by itself, so a name may start, on the active, before what this one has trimmed. Once a commit shows
// that, the copy forgets that it trimmed, and so fetches what the others have. And while a node that may have those changes is
// silent, they do not count as gone, however long that lasts. The search ends all the same, so that it holds up no move.
func (c *Copy) holdOlder(m *partmap.Map) {
	o, needed := &c.files.older, false
	for r := range c.consumers.named {
		if !c.owes(&r) {
			continue
		}
		if 0 < r.Seq && r.Seq < o.trimmed.Seq {
			o.trimmed, o.absent, o.round = o.gone, record.Point{}, round{}
		}
		needed = needed || o.trimmed.Seq <= r.Seq && r.Seq < c.log.PiecesStart().Seq
	}
	if owed := needed && !o.excused && len(c.unrefused(m)) > 0; owed != o.owed {
		if o.owed = owed; !owed {
			o.absent = record.Point{} // so that the search ends anew, and says so
		}
		c.historyMoved()
	}
}

// owes reports whether the changes after a name's position are worth any wait.
func (c *Copy) owes(r *record.Consumer) bool {
	if r.Reset || r.Seq < max(c.oldestBranchSeq(), c.files.older.gone.Seq) {
		return false
	}
	// A name with Resync has said that a snapshot will do. Below format level 4 the bounds do not outlive a restart.
	return c.env.HoldHistory || !r.Filter.Resync && c.formatLevel() >= format.Level4
}

// Bounds is what a copy knows of history that it no longer has, and that its other files do not show.
type Bounds struct {
	_             struct{} `cbor:",toarray"`
	Generation    uint32
	Trimmed, Gone record.Point
}

// Bounds returns the copy's bounds, and whether there are any to store.
func (c *Copy) Bounds() (_ Bounds, store bool) {
	c.lock()
	defer c.unlock()
	o := &c.files.older
	b := Bounds{Generation: c.files.base.Generation, Trimmed: o.trimmed, Gone: o.gone}
	return b, later(o.trimmed, o.gone).Index > 0 && (o.stored || c.formatLevel() >= format.Level4)
}

// LoadBounds follows Load. It ignores the bounds of a copy that has been replaced since.
func (c *Copy) LoadBounds(b Bounds) {
	c.lock()
	defer c.unlock()
	o := &c.files.older
	if b.Generation != c.files.base.Generation || b.Trimmed.Index > c.files.base.Index {
		return
	}
	start := c.log.PiecesStart() // a crash may have kept a segment that was being removed
	o.trimmed, o.gone, o.stored = earlier(b.Trimmed, start), earlier(b.Gone, start), true
}

func (c *Copy) oldestBranchSeq() record.Seq {
	if len(c.log.Branches) == 0 {
		return c.log.Last.Seq
	}
	return c.log.Branches[0].Seq
}

// LacksHistory reports whether the copy is still after older history.
func (c *Copy) LacksHistory() bool {
	c.lock()
	defer c.unlock()
	return c.lacksHistory()
}

// Mending reports whether damaged history is still to be replaced or given up.
func (c *Copy) Mending() bool {
	c.lock()
	defer c.unlock()
	return c.files.older.mending && c.lacksHistory()
}

// detach stops using the damaged pieces, and reports whether there were any.
func (c *Copy) detach(damaged func(history.Piece) bool) bool {
	l, o := &c.log, &c.files.older
	before := len(l.Pieces) + len(o.detached)
	if n := lastWhere(l.Pieces, damaged); n > 0 {
		o.detached, l.Pieces, o.round = append(o.detached, l.Pieces[:n]...), l.Pieces[n:], round{}
	}
	if o.detached = slices.DeleteFunc(o.detached, damaged); len(l.Pieces)+len(o.detached) == before {
		return false
	}
	o.mending = true
	c.askForTick()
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

// historyMoved lets the streams that wait for older history look again.
func (c *Copy) historyMoved() {
	for _, s := range c.streams {
		s.list()
	}
	if !c.lacksHistory() {
		c.files.older.mending = false
	}
}

// awaitsHistoryOf reports whether the active should put off admitting a copy until that has the older history. It does
// so in a planned move, since the copies that hold the history may leave at any time after. A partition that is short
// of copies cannot wait.
func (c *Copy) awaitsHistoryOf(f *Follower, m *partmap.Map) bool {
	set := c.lead.entry.Set
	whole := len(set) >= m.Copies && !slices.ContainsFunc(set, func(member partmap.Member) bool { return !m.Live(member) })
	return !f.hasHistory && c.refillsNewCopies() && whole && c.serving() && slices.Contains(m.Plan[c.id], f.Node)
}

// reach returns the record that a stream reads next, or 0 if the stream must wait for older history or that is gone.
// next is 0 for a stream that has not found its first record yet.
func (s *Stream) reach(next record.Index) (_ record.Index, gone bool) {
	c := s.copy
	if next > c.log.Base.Index { // in memory, and the trim point is cold
		return next, false
	}
	// Records that the stream was only going to skip are not missed.
	if trimmed := c.trimPoint(); next == 0 || s.sought && next <= trimmed.Index && s.from >= trimmed.Seq {
		return c.log.Locate(s.from), s.from < trimmed.Seq
	}
	if next <= c.log.Floor().Index {
		return 0, next <= c.trimPoint().Index
	}
	return next, false
}
