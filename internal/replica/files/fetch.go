package files

import (
	"cmp"
	"slices"
	"time"

	"example.com/baton/internal/cluster/partmap"
	"example.com/baton/internal/platform/host"
	"example.com/baton/internal/replica/log"
	"example.com/baton/internal/storage/history"
	"example.com/baton/internal/storage/record"
)

// SourcePatience is how long a copy waits for a node that may hold its older history and does not answer.
// It asks that node later all the same, but streams with Resync are told meanwhile that the history is gone, unless a name is owed it.
const SourcePatience = time.Minute

// round is what the other nodes have answered, when asked for the record just before the copy's pieces.
type round struct {
	refused []partmap.NodeID
	failed  []partmap.NodeID // they did not answer, the latest last
	// excused says that one of them had trimmed the record. So it is old enough to be let go, and the copy does not
	// wait for nodes that are silent.
	excused bool
	// waitingSince is when all had refused but the silent nodes. One that refused may get the record from a silent one
	// in the meantime, so all are asked once more at the end, and lastCall is then set.
	waitingSince host.Instant
	lastCall     bool
	// outwaited says that the silent nodes have had their time, from this copy or from one that it asked.
	outwaited bool
	// probed says that some were asked only whether they hold what a name needs (crowded.go). The holders do. All are
	// asked again at askAgainAt.
	probed     bool
	holders    []partmap.NodeID
	askAgainAt host.Instant
}

// Sources is the nodes that may hold a partition's history. A node removes its copy only once it is none of them.
type Sources struct {
	Map       *partmap.Map
	Partition record.PartitionID
	Self      partmap.NodeID
}

// List may name a node twice, and includes Self if that is one.
func (s Sources) List() (nodes []partmap.NodeID) {
	m, p := s.Map, s.Partition
	for _, member := range m.Entries[p].Set {
		nodes = append(nodes, member.Node)
	}
	return slices.Concat(nodes, m.Entries[p].Pending, m.Plan[p], m.DonorsOf(p))
}

// Unrefused lists the other sources that have not refused in this round.
func (f *Files) Unrefused(from Sources) (nodes []partmap.NodeID) {
	for _, id := range from.List() {
		if id != from.Self && !slices.Contains(f.older.refused, id) && !slices.Contains(nodes, id) && from.Map.Node(id) != nil {
			nodes = append(nodes, id)
		}
	}
	return nodes
}

// MayStillAsk reports whether some source may yet supply history that the copy wants, even if that is no longer awaited.
func (f *Files) MayStillAsk(l *log.Log, from Sources) bool {
	return f.LacksHistory(l) || f.unwanted(l).Index < l.PiecesStart().Index && !f.older.excused && len(f.Unrefused(from)) > 0
}

// MaySearch reports whether the copy wants older history, and the record that it would ask for is saved.
func (f *Files) MaySearch(l *log.Log) bool {
	start := l.PiecesStart().Index
	return f.unwanted(l).Index < start && start <= l.Saved
}

// SearchIsOver reports whether every other node has refused, or has been waited for long enough. It also
// takes the search on to its next stage.
func (f *Files) SearchIsOver(l *log.Log, from Sources, now host.Instant) bool {
	o := &f.older
	left := f.Unrefused(from)
	if slices.ContainsFunc(left, func(id partmap.NodeID) bool { return !from.Map.Node(id).Down && !slices.Contains(o.failed, id) }) {
		return false
	}
	if len(left) > 0 && !o.excused && o.gone.Index < l.PiecesStart().Index {
		if o.waitingSince = cmp.Or(o.waitingSince, now); !o.outwaited && now.Sub(o.waitingSince) < SourcePatience {
			return false
		}
		o.outwaited = true
	}
	if (o.waitingSince != 0 || len(o.failed) > 0) && !o.lastCall {
		o.refused, o.lastCall = nil, true
		return false
	}
	return true
}

// Absence says that a copy has found no other with the history up to some point.
type Absence struct {
	Partition record.PartitionID
	record.Point
	Branch record.BranchID
	// Damaged says that this copy had it, in a file that was damaged. Silent lists the nodes that did not answer.
	Damaged bool
	Silent  []partmap.NodeID
	// Owed says that streams go on waiting for those, for a name's sake. Another Absence follows if they wait in vain.
	Owed bool
	// Awaited says that those without Resync do.
	Awaited bool
}

// EndSearch follows SearchIsOver.
func (f *Files) EndSearch(l *log.Log, from Sources) Absence {
	o, start, silent := &f.older, l.PiecesStart(), f.Unrefused(from)
	final := o.excused || len(silent) == 0
	if final && o.probed {
		f.giveUpNeed(l)
		return Absence{Partition: from.Partition, Point: o.gone, Branch: l.BranchAt(o.gone.Index), Silent: silent}
	}
	o.absent = start
	if final {
		o.gone = start
	}
	return Absence{from.Partition, start, l.BranchAt(start.Index), o.mending, silent, o.owed, o.awaited && len(silent) > 0 && !o.excused}
}

// Fetch is one request to one node for older history.
type Fetch struct {
	partition  record.PartitionID
	generation uint32
	Source     partmap.NodeID
	// Last is the newest record that is wanted, and Branch its branch. Those up to Until are not wanted.
	Last, Until record.Index
	Branch      record.BranchID
	Need        Need
}

// Partition returns the partition whose history is wanted.
func (f *Fetch) Partition() record.PartitionID { return f.partition }

// AskNext returns a fetch from a running node that has not refused, if the copy wants one. Even when the search is
// over, it asks a node that has come back since, which may have the history.
func (f *Files) AskNext(l *log.Log, from Sources) *Fetch {
	o := &f.older
	if o.fetching != nil || !f.MaySearch(l) {
		return nil
	}
	o.detached = l.Reattach(o.detached) // a cut can make them meet
	running := slices.DeleteFunc(f.Unrefused(from), func(id partmap.NodeID) bool {
		return from.Map.Node(id).Down || slices.Contains(o.holders, id)
	})
	if len(running) == 0 || !f.MaySearch(l) {
		return nil
	}
	source := slices.MinFunc(running, func(a, b partmap.NodeID) int { return slices.Index(o.failed, a) - slices.Index(o.failed, b) })
	last := l.PiecesStart().Index
	o.fetching = &Fetch{
		partition: from.Partition, generation: f.Base.Generation, Source: source,
		Last: last, Until: f.unwanted(l).Index, Branch: l.BranchAt(last), Need: o.need,
	}
	if n := len(o.detached); n > 0 && o.detached[n-1].Last < last {
		o.fetching.Until = max(o.fetching.Until, o.detached[n-1].Last)
	}
	return o.fetching
}

// Draft returns a draft of fetched records, which keeps their memory.
func (f *Fetch) Draft(s *Stretch) (d history.Draft) {
	d.Partition, d.Generation, d.Saved = f.partition, f.generation, s.Last
	d.First, d.Seq, d.Branch, d.Previous = s.First, s.Seq, s.Branch, s.Previous
	run := s.Run
	for i, rest := s.First, run; i <= min(f.Until+1, s.Last); i++ { // skip unwanted branches, which the log may no longer list
		r, after := rest.Cut()
		if i > d.First && r.Kind() == record.KindBranch {
			d.First, d.Seq, d.Branch, d.Previous, run = i, r.Seq(), r.Branch(i).ID, d.Branch, rest
		}
		rest = after
	}
	d.Add(run, s.Last)
	return d
}

// Awaits reports false for a fetch from before the copy was replaced.
func (f *Files) Awaits(fetch *Fetch) bool { return f.older.fetching == fetch }

// EndFetch puts the fetched pieces, newest first, before the log's own, and takes the source's last answer.
func (f *Files) EndFetch(l *log.Log, pieces []history.Piece, answer Supply) {
	o, fetch := &f.older, f.older.fetching
	o.fetching = nil
	asked := fetch.Last // the record that the answer is about
	start := l.PiecesStart()
	var taken []history.Piece
	for _, p := range pieces {
		if p.Last == start.Index && p.Last > o.trimmed.Index && l.Agreeing(&p) == p.Last {
			taken, start, o.round = append(taken, p), record.Point{Index: p.First - 1, Seq: p.Seq}, round{}
			if p.Last <= o.absent.Index {
				o.absent = record.Point{}
			}
			o.gone, o.crowdedOut = earlier(o.gone, start), earlier(o.crowdedOut, start)
		}
		asked = p.First - 1
	}
	slices.Reverse(taken)
	l.Pieces = slices.Insert(l.Pieces, 0, taken...) // all at once, since it moves every piece of the history
	o.detached = l.Reattach(o.detached)
	switch {
	case answer == Unanswered:
		o.failed = append(slices.DeleteFunc(o.failed, func(id partmap.NodeID) bool { return id == fetch.Source }), fetch.Source)
	case answer != Supplied && asked == l.PiecesStart().Index:
		o.refused, o.excused = append(o.refused, fetch.Source), o.excused || answer == TrimmedOut
		o.outwaited = o.outwaited || answer == GivenUp
	}
}
