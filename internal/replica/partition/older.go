package partition

// How a copy gets the history that it lacks.
//
// A copy can be without older records for three reasons: it was refilled from a snapshot, a file was
// damaged, or it has restarted and no longer knows whether it trimmed them. All three are handled alike.
// The log's pieces are always one unbroken stretch that ends at the newest record on disk. Pieces beyond
// a gap are kept aside, detached. The copy fetches backwards from the start of the stretch, and takes
// the detached pieces back when it reaches them.
//
//	       trimmed              start of the stretch
//	  . . . . |--- detached ---| gap |--- pieces ---|--- chunks ---|
//	                              <- fetched
//
// It asks each node that the map gives a part in the partition, whatever that node's role and its own.
// A request names a record by index and branch. Only one active ever wrote that branch, so any copy that
// has such a record has the right one and all before it, and no epoch needs to be checked.
//
// The search ends at the horizon: where the copy trimmed, or where every other copy has said that it
// has no more. Until then a stream from before the stretch waits, a move does not end, and the active
// does not hand over to this copy.
//
// The simpler design, in which only a replica fetches and only from its active, lost the history
// whenever a new copy became the active first. See journal/trimming.md.

import (
	"cmp"
	"slices"
	"time"

	"example.com/baton/internal/control/partmap"
	"example.com/baton/internal/platform/host"
	"example.com/baton/internal/storage/history"
	"example.com/baton/internal/storage/record"
)

// SourcePatience is how long a copy waits for a node that may hold its older history and does not answer.
// It asks that node later all the same, but streams are told meanwhile that the history is gone.
const SourcePatience = time.Minute

// older is a copy's search for the records before its pieces.
type older struct {
	detached []history.Piece // in order, with gaps
	trimmed  record.Point    // the copy has given up the records up to here, and does not want them back
	absent   record.Point    // no other copy had the record here
	mending  bool            // a gap comes from damage

	fetching *Fetch
	round
}

// round is what the other nodes have said about the record just before the pieces.
type round struct {
	refused []partmap.NodeID
	failed  []partmap.NodeID // they did not answer, the latest last
	// excused says that one of them trimmed it. It was then past some node's claims, so a silent node is not awaited.
	excused bool
	// waitingSince is when only silent nodes were left. Those that had refused may get the record from one
	// of them meanwhile, so they are asked once more, and lastCall is set.
	waitingSince host.Instant
	lastCall     bool
}

// piecesStart is the point just before the unbroken stretch on disk.
func (l *log) piecesStart() record.Point {
	if len(l.pieces) > 0 {
		return record.Point{Index: l.pieces[0].First - 1, Seq: l.pieces[0].Seq}
	}
	p, _ := l.at(l.flushed)
	return p
}

func later(a, b record.Point) record.Point {
	if a.Index >= b.Index {
		return a
	}
	return b
}

// unwanted is the point up to which history was trimmed: here, or by the copy that this one's failover log came from.
func (c *Copy) unwanted() record.Point {
	if len(c.log.branches) == 0 {
		return c.log.last
	}
	oldest := c.log.branches[0]
	return later(c.files.older.trimmed, record.Point{Index: oldest.Index - 1, Seq: oldest.Seq})
}

// horizon is the point before which the copy expects no history.
func (c *Copy) horizon() record.Point { return later(c.unwanted(), c.files.older.absent) }

func (c *Copy) lacksHistory() bool { return c.log.piecesStart().Index > c.horizon().Index }

// trimPoint is the earliest position that a stream may have. Between there and the floor, it waits.
func (c *Copy) trimPoint() record.Point {
	floor, horizon := c.log.floor(), c.horizon()
	if floor.Index <= horizon.Index {
		return floor
	}
	return horizon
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
	before := len(l.pieces) + len(o.detached)
	if n := lastWhere(l.pieces, damaged); n > 0 {
		o.detached, l.pieces, o.round = append(o.detached, l.pieces[:n]...), l.pieces[n:], round{}
	}
	if o.detached = slices.DeleteFunc(o.detached, damaged); len(l.pieces)+len(o.detached) == before {
		return false
	}
	o.mending = true
	c.wake(c.env.Attention)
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

// reattach gives the log the detached pieces that its own have come to meet.
func (l *log) reattach(detached []history.Piece) (left []history.Piece) {
	next := l.piecesStart().Index
	detached = cutPieces(detached, next)
	n := len(detached)
	for ; n > 0 && detached[n-1].Last == next && l.agreeing(&detached[n-1]) == next; n-- {
		next = detached[n-1].First - 1
	}
	l.pieces = slices.Insert(l.pieces, 0, detached[n:]...)
	return detached[:n]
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

// Fetch is one request to one node for older history. End it with Finish.
type Fetch struct {
	copy       *Copy
	generation uint32
	Source     partmap.NodeID
	// Last is the newest record that is wanted, and Branch its branch. Those up to Until are not wanted.
	Last, Until record.Index
	Branch      record.BranchID
	// Urgent says that the copy is the active, so that consumers may be waiting.
	Urgent bool
}

// Partition returns the partition whose history is wanted.
func (f *Fetch) Partition() record.PartitionID { return f.copy.id }

func (c *Copy) tickHistory(t *Tick, d *Duties) {
	if c.searchIsOver(t.Map, t.Now) {
		o, start := &c.files.older, c.log.piecesStart()
		d.Absences = append(d.Absences, Absence{c.id, start, c.log.branchAt(start.Index), o.mending, c.unrefused(t.Map)})
		o.absent = start
		c.historyMoved()
	}
	if f := c.askNext(t.Map); f != nil {
		d.FetchOld = append(d.FetchOld, f)
	}
	if c.lacksHistory() {
		d.Lacking = append(d.Lacking, c.id)
	}
}

// Absence says that a copy has found no other with the history up to some point.
type Absence struct {
	Partition record.PartitionID
	record.Point
	Branch record.BranchID
	// Damaged says that this copy had it, in a file that was damaged. Silent lists the nodes that did not answer.
	Damaged bool
	Silent  []partmap.NodeID
}

// searchIsOver reports whether every other node has refused, or has been waited for long enough.
func (c *Copy) searchIsOver(m *partmap.Map, now host.Instant) bool {
	o := &c.files.older
	if !c.lacksHistory() || !c.maySearch() {
		return false
	}
	left := c.unrefused(m)
	if slices.ContainsFunc(left, func(id partmap.NodeID) bool { return !m.Node(id).Down && !slices.Contains(o.failed, id) }) {
		return false
	}
	if len(left) > 0 && !o.excused {
		if o.waitingSince = cmp.Or(o.waitingSince, now); now.Sub(o.waitingSince) < SourcePatience {
			return false
		}
	}
	if (o.waitingSince != 0 || len(o.failed) > 0) && !o.lastCall {
		o.refused, o.lastCall = nil, true
		return false
	}
	return true
}

// maySearch reports whether the copy's log is one that stays, and its pieces start among saved records.
func (c *Copy) maySearch() bool {
	settled := c.lead != nil || c.follow != nil && c.follow.state == live
	start := c.log.piecesStart().Index
	return settled && c.unwanted().Index < start && start <= c.log.saved
}

// askNext returns a fetch from a running node that has not refused, if the copy wants one.
// Even past the horizon it asks a node that has come since, as that may have been away with the history.
func (c *Copy) askNext(m *partmap.Map) *Fetch {
	l, o := &c.log, &c.files.older
	if o.fetching != nil || !c.maySearch() {
		return nil
	}
	o.detached = l.reattach(o.detached) // a cut can make them meet
	running := slices.DeleteFunc(c.unrefused(m), func(id partmap.NodeID) bool { return m.Node(id).Down })
	if len(running) == 0 || !c.maySearch() {
		return nil
	}
	source := slices.MinFunc(running, func(a, b partmap.NodeID) int { return slices.Index(o.failed, a) - slices.Index(o.failed, b) })
	last := l.piecesStart().Index
	o.fetching = &Fetch{
		copy: c, generation: c.files.base.Generation, Source: source,
		Last: last, Until: c.unwanted().Index, Branch: l.branchAt(last), Urgent: c.lead != nil,
	}
	if n := len(o.detached); n > 0 && o.detached[n-1].Last < last {
		o.fetching.Until = max(o.fetching.Until, o.detached[n-1].Last)
	}
	return o.fetching
}

// unrefused lists the other nodes that may hold a copy, and have not refused in this round.
func (c *Copy) unrefused(m *partmap.Map) (nodes []partmap.NodeID) {
	add := func(ids ...partmap.NodeID) {
		for _, id := range ids {
			if id != c.env.Self.Node && !slices.Contains(c.files.older.refused, id) && !slices.Contains(nodes, id) && m.Node(id) != nil {
				nodes = append(nodes, id)
			}
		}
	}
	for _, member := range m.Entries[c.id].Set {
		add(member.Node)
	}
	add(m.Entries[c.id].Pending...)
	add(m.Plan[c.id]...)
	return nodes
}

// Supply is a node's answer to a request for older history.
type Supply uint8

// The answers.
const (
	Unanswered Supply = iota
	Supplied
	NeverHad   // or lost it
	TrimmedOut // it had the record, and trimmed it
)

// ReadOlder returns some records that end with the one at an index of a branch. The copy may be in any role.
func (c *Copy) ReadOlder(last record.Index, branch record.BranchID) (s Stretch, supply Supply) {
	c.lock()
	defer c.unlock()
	l, o := &c.log, &c.files.older
	var first record.Index
	detached := lastWhere(o.detached, func(p history.Piece) bool { return p.First <= last && last <= p.Last && p.Branch == branch })
	switch held := l.floor().Index < last && last <= l.last.Index && l.branchAt(last) == branch; {
	case held && last > l.base.Index:
		first, s.Seq = l.chunkOf(last).first, l.chunkOf(last).seq
	case held:
		first, s.Seq = l.pieceOf(last).First, l.pieceOf(last).Seq
	case detached > 0:
		p := o.detached[detached-1]
		p.Last = last
		return Stretch{Extent: Extent{First: p.First, Last: last, Branch: branch, piece: &p}, Seq: p.Seq, Previous: p.Previous}, Supplied
	case last <= o.trimmed.Index || last <= o.absent.Index && o.excused:
		return s, TrimmedOut
	default:
		return s, NeverHad
	}
	s.Extent, s.Previous = l.read(first, last, record.MaxBytes), l.branchAt(first-1)
	return s, Supplied
}

// Draft returns a draft of fetched records, which keeps their memory.
func (f *Fetch) Draft(s *Stretch) (d history.Draft) {
	d.Partition, d.Generation, d.First, d.Seq, d.Branch, d.Previous = f.copy.id, f.generation, s.First, s.Seq, s.Branch, s.Previous
	d.Add(s.Run, s.Last)
	return d
}

// Finish puts the fetched pieces, newest first, before the copy's own, and takes the source's last answer.
// It returns the fetch that should follow, if any. After a failure that is left to Tick.
func (f *Fetch) Finish(pieces []history.Piece, answer Supply, m *partmap.Map) (next *Fetch) {
	c := f.copy
	c.lock()
	defer c.unlock()
	l, o := &c.log, &c.files.older
	if o.fetching != f {
		return nil // the copy has been replaced
	}
	o.fetching = nil
	asked := f.Last // the record that the answer is about
	for _, p := range pieces {
		if p.Last == l.piecesStart().Index && p.Last > o.trimmed.Index && l.agreeing(&p) == p.Last {
			l.pieces, o.round = slices.Insert(l.pieces, 0, p), round{}
			if p.Last <= o.absent.Index {
				o.absent = record.Point{}
			}
		}
		asked = p.First - 1
	}
	o.detached = l.reattach(o.detached)
	switch {
	case answer == Unanswered:
		o.failed = append(slices.DeleteFunc(o.failed, func(id partmap.NodeID) bool { return id == f.Source }), f.Source)
	case answer != Supplied && asked == l.piecesStart().Index:
		o.refused, o.excused = append(o.refused, f.Source), o.excused || answer == TrimmedOut
	}
	if len(pieces) > 0 {
		c.historyMoved()
	}
	if answer == Unanswered {
		return nil
	}
	if next = c.askNext(m); next == nil {
		c.wake(c.env.Attention)
	}
	return next
}

// awaitsHistoryOf reports whether the active should put off admitting a copy until that has the older history.
// It does in a move, for the copies that hold the history may leave at any time after. Healing cannot wait.
func (c *Copy) awaitsHistoryOf(f *Follower, m *partmap.Map) bool {
	set := c.lead.entry.Set
	whole := len(set) >= m.Copies && !slices.ContainsFunc(set, func(member partmap.Member) bool { return !m.Live(member) })
	return !f.hasHistory && c.files.base.Index > 0 && whole && c.serving() && slices.Contains(m.Plan[c.id], f.Node)
}

// locate returns the record at or shortly before the change after seq, or 0 if that is below the floor.
func (l *log) locate(seq record.Seq) record.Index {
	if seq < l.floor().Seq {
		return 0
	}
	next, _ := l.seek(seq)
	return next
}

// reach says where a stream reads on from. It is 0 while the stream waits for older history, or if that is gone.
// A stream that has not found its place yet gives 0 as next.
func (s *Stream) reach(next record.Index) (_ record.Index, gone bool) {
	c := s.copy
	if next == 0 {
		return c.log.locate(s.from), s.from < c.trimPoint().Seq
	}
	if next <= c.log.floor().Index {
		return 0, next <= c.trimPoint().Index
	}
	return next, false
}
