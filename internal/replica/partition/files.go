package partition

import (
	"errors"
	"fmt"
	"io/fs"
	"slices"

	"example.com/baton/internal/storage/blockfile"
	"example.com/baton/internal/storage/history"
	"example.com/baton/internal/storage/record"
)

var errMissingSnapshot = fmt.Errorf("%w: the snapshot is missing", blockfile.ErrCorrupt)

// files is what a copy knows of its files. Background threads do the I/O, between the steps here.
type files struct {
	replayBytes int64        // of the records after the snapshot
	base        history.Base // of the snapshot on disk
	// snapshotBytes is the size that the snapshot's keys had in memory, which is about the file's.
	snapshotBytes int64
	// damaged is base.Damaged, until the copy is a member again.
	damaged bool
	// hasHistory says that the copy wants no older history than it has.
	hasHistory bool
	// rewrite asks for a new snapshot, after which the pieces up to unreadable are dropped.
	rewrite    bool
	unreadable record.Index

	snapshotting *Snapshotting
	// renaming is the right to replace the snapshot file.
	renaming bool
}

// Flush is one copy's part in a checkpoint.
type Flush struct {
	copy   *Copy
	cuts   uint32
	Drafts int
}

// StartFlush appends the records that are in no segment yet.
func (c *Copy) StartFlush(drafts []history.Draft) ([]history.Draft, Flush) {
	c.lock()
	defer c.unlock()
	l, start := &c.log, len(drafts)
	for next := l.flushed + 1; next <= l.last.Index; {
		e := l.read(next, l.last.Index, record.MaxBytes)
		if n := len(drafts) - 1; n < start || drafts[n].Branch != e.Branch || int(drafts[n].Bytes)+len(e.Run) > history.PieceBytes {
			before, _ := l.at(next - 1)
			var d history.Draft
			d.Partition, d.Generation, d.First, d.Seq = c.id, c.files.base.Generation, next, before.Seq
			d.Branch, d.Previous, d.Saved = e.Branch, l.branchAt(next-1), l.saved
			drafts = append(drafts, d)
		}
		drafts[len(drafts)-1].Add(e.Run, e.Last)
		next = e.Last + 1
	}
	return drafts, Flush{copy: c, cuts: l.cuts, Drafts: len(drafts) - start}
}

// Finish takes the copy's pieces of a durable segment, and frees the memory that held them.
func (f Flush) Finish(pieces []history.Piece) {
	c := f.copy
	c.lock()
	defer c.unlock()
	l := &c.log
	for _, p := range pieces {
		if l.cuts != f.cuts { // keep what came before the cut
			if p.Generation != c.files.base.Generation || p.First != l.flushed+1 {
				break
			}
			p.Last = l.agreeing(&p)
		}
		if p.Last >= p.First {
			l.pieces, l.flushed = append(l.pieces, p), p.Last
		}
	}
	if c.applied < l.saved {
		c.apply()
	}
	l.evict(c.applied)
}

// agreeing returns the last record of p that the log holds too, or an index before p.
func (l *log) agreeing(p *history.Piece) record.Index {
	k := l.branches.Find(p.First)
	if k < 0 || l.branches[k].ID != p.Branch {
		return p.First - 1
	}
	if k+1 < len(l.branches) {
		return min(p.Last, l.branches[k+1].Index-1)
	}
	return min(p.Last, l.last.Index)
}

// Hold says why a copy cannot do without a segment.
type Hold uint8

// The holds, weakest first.
const (
	Free         Hold = iota
	NeedSnapshot      // the segment has records that are not yet in its snapshot
	Unread            // a named consumer has not read them, and the operator wants them kept
)

// lastIn returns the number of pieces up to and including the last one in a segment.
func (l *log) lastIn(segment uint64) int {
	for i := len(l.pieces) - 1; i >= 0; i-- {
		if l.pieces[i].Segment == segment {
			return i + 1
		}
	}
	return 0
}

func (c *Copy) hold(pieces int) Hold {
	l := &c.log
	if pieces == 0 {
		return Free
	}
	if c.env.HoldHistory {
		floor, end := l.floor().Seq, l.savedPoint().Seq
		if pieces < len(l.pieces) {
			end = l.pieces[pieces].Seq
		} else if l.flushed <= l.saved {
			p, _ := l.at(l.flushed)
			end = p.Seq
		}
		if slices.ContainsFunc(c.consumers.saved, func(r record.Consumer) bool { return floor <= r.Seq && r.Seq < end }) {
			return Unread
		}
	}
	if l.pieces[pieces-1].Last > c.files.base.Index {
		return NeedSnapshot
	}
	return Free
}

// Holds says whether the copy could do without a segment.
func (c *Copy) Holds(segment uint64) Hold {
	c.lock()
	defer c.unlock()
	return c.hold(c.log.lastIn(segment))
}

// Trim drops the copy's history up to the end of its part in a segment, unless it holds that.
func (c *Copy) Trim(segment uint64) Hold {
	c.lock()
	defer c.unlock()
	pieces := c.log.lastIn(segment)
	hold := c.hold(pieces)
	if hold == Free && pieces > 0 {
		c.trim(pieces)
	}
	return hold
}

func (c *Copy) trim(pieces int) {
	l := &c.log
	l.pieces, c.files.hasHistory = slices.Delete(l.pieces, 0, pieces), true
	l.branches = l.branches.Prune(l.floor().Seq)
}

// ReadFailed tells the copy that an extent, or with nil its snapshot, could not be read. Its keys
// in memory are whole, so it writes a new snapshot and gives up the history that is damaged.
func (c *Copy) ReadFailed(e *Extent, err error) {
	if !errors.Is(err, blockfile.ErrCorrupt) && !errors.Is(err, fs.ErrNotExist) {
		return
	}
	c.lock()
	held := e == nil || c.log.lastIn(e.piece.Segment) > 0
	if held {
		if c.files.rewrite = true; e != nil {
			c.files.unreadable = max(c.files.unreadable, e.Last)
		}
	}
	c.unlock()
	if held {
		c.env.Log.Error("a file is damaged, and will be replaced from memory", "partition", c.id, "error", err)
	}
}

// OlderWanted returns the index before which a replica should fetch history.
func (f *Intake) OlderWanted() (record.Index, error) {
	c := f.copy
	c.lock()
	defer c.unlock()
	if c.follow != f || c.files.hasHistory {
		return 0, ErrEpochChanged
	}
	return c.log.floor().Index + 1, nil
}

// Draft returns an empty draft for older history.
func (f *Intake) Draft(s *Stretch) (d history.Draft) {
	c := f.copy
	c.lock()
	defer c.unlock()
	d.Partition, d.Generation, d.First, d.Seq, d.Branch, d.Previous = c.id, c.files.base.Generation, s.First, s.Seq, s.Branch, s.Previous
	return d
}

// AddOlder puts pieces, newest first, before the copy's history. Saved records are the
// same in every epoch, so they are welcome even if this one has ended.
func (f *Intake) AddOlder(pieces []history.Piece, complete bool) {
	c := f.copy
	c.lock()
	defer c.unlock()
	l := &c.log
	for _, p := range pieces {
		// The floor alone does not show a trim since the fetch began, if memory still has the records.
		onDisk := l.flushed + 1
		if len(l.pieces) > 0 {
			onDisk = l.pieces[0].First
		}
		if p.Generation != c.files.base.Generation || p.Last != l.floor().Index || p.Last+1 != onDisk || l.agreeing(&p) != p.Last {
			complete = true
			break
		}
		l.pieces = slices.Insert(l.pieces, 0, p)
	}
	if complete && c.follow == f {
		c.files.hasHistory = true
		c.wake(c.env.Attention)
	}
}

// EndOlder lets Tick ask for older history again, if the copy still lacks some.
func (f *Intake) EndOlder() {
	f.copy.lock()
	defer f.copy.unlock()
	f.fetching = false
}
