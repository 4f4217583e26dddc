package partition

import (
	"fmt"

	"example.com/baton/internal/platform/host"
	"example.com/baton/internal/replica/ledger"
	"example.com/baton/internal/replica/log"
	"example.com/baton/internal/storage/blockfile"
	"example.com/baton/internal/storage/history"
	"example.com/baton/internal/storage/record"
)

var errMissingSnapshot = fmt.Errorf("%w: the snapshot is missing", blockfile.ErrCorrupt)

// files is what a copy knows of its files. Background threads do the I/O, between the steps here.
type files struct {
	replayBytes int64        // of the records after the snapshot
	base        history.Base // of the snapshot on disk
	// snapshotBytes is about the size of the snapshot's file.
	snapshotBytes int64
	// watched says that the store has noted which keys have changed since that snapshot.
	watched bool
	// damaged says that a recovery must not trust this copy. It starts as base.Damaged, and ends when the copy is a
	// member again.
	damaged bool
	// rewrite asks for a new snapshot. That must cover the records up to unreadable, so that a restart has no damaged
	// piece to replay.
	rewrite    bool
	unreadable record.Index

	// For the limit on age: the time of the snapshot's oldest stored reply, if any, its mail and ledger, and the state of outdated.
	replyMs      int64
	mail         storedMail
	ledger       ledger.Stored
	leftBehindAt host.Instant
	outdated     bool

	// catchingUp says that the copy is being filled, and that no member needs its history.
	catchingUp bool

	readers log.Readers
	older   older
	pins    []*Pin

	snapshotting *Snapshotting
	// revoked says that the last refill lost its fresh snapshot.
	revoked bool
	// renaming says that some thread is replacing the snapshot file. Only one may.
	renaming bool
}

// Flush is one copy's part in a checkpoint.
type Flush struct {
	copy    *Copy
	cuts    uint32
	Drafts  int
	Partial bool // some records lay outside the span
}

// StartFlush appends the records that are in no segment yet, as far as they lie in a span.
func (c *Copy) StartFlush(drafts []history.Draft, span Span) ([]history.Draft, Flush) {
	c.lock()
	defer c.unlock()
	l, start := &c.log, len(drafts)
	through := l.FlushableThrough(span.FromMs, span.ToMs)
	for next := l.Flushed + 1; next <= through; {
		e := l.Peek(next, min(max(l.BranchEnd(next), l.Saved), through), record.MaxBytes) // see agreeing
		if n := len(drafts) - 1; n < start || drafts[n].Branch != e.Branch || int(drafts[n].Bytes)+len(e.Run) > history.PieceBytes {
			before, _ := l.At(next - 1)
			var d history.Draft
			d.Partition, d.Generation, d.First, d.Seq = c.id, c.files.base.Generation, next, before.Seq
			d.Branch, d.Previous, d.Saved = e.Branch, l.BranchAt(next-1), l.Saved
			drafts = append(drafts, d)
		}
		drafts[len(drafts)-1].Add(e.Run, e.Last)
		next = e.Last + 1
	}
	return drafts, Flush{copy: c, cuts: l.Cuts, Drafts: len(drafts) - start, Partial: through < l.Last.Index}
}

// Finish takes the copy's pieces of a durable segment, and frees the memory that held them.
func (f Flush) Finish(pieces []history.Piece) {
	c := f.copy
	c.lock()
	defer c.unlock()
	l := &c.log
	for _, p := range pieces {
		if l.Cuts != f.cuts { // keep what came before the cut
			if p.Generation != c.files.base.Generation || p.First != l.Flushed+1 {
				break
			}
			p.Last = l.Agreeing(&p)
		}
		if p.Last >= p.First {
			l.Pieces, l.Flushed = append(l.Pieces, p), p.Last
		}
	}
	if c.applied < l.Saved {
		c.apply()
	}
	l.Evict(c.applied)
}

// ReadFailed tells the copy that an extent, or with nil its snapshot, could not be read. Its keys in
// memory are whole, so it writes a new snapshot if a restart would need the file. Damaged history is fetched again.
func (c *Copy) ReadFailed(e *Extent, err error) {
	if !blockfile.Damaged(err) {
		return
	}
	if e == nil {
		c.lock()
		c.files.rewrite = true
		c.unlock()
		c.env.Scrubber.Found(err)
		c.env.Log.Error("a file is damaged, and will be replaced from memory", "partition", c.id, "error", err)
	} else if c.losePiece(e) {
		c.env.Scrubber.Found(err)
		c.env.Log.Error("history is damaged, and will be fetched from another copy", "partition", c.id, "error", err)
	}
}

// losePiece stops using the piece that an extent came from. It reports false if that had been trimmed or lost already.
func (c *Copy) losePiece(e *Extent) bool {
	c.lock()
	defer c.unlock()
	f := &c.files
	return c.detach(func(p history.Piece) bool {
		damaged := p.Segment == e.Piece.Segment && p.First <= e.Last && e.First <= p.Last
		if damaged && p.Last > f.base.Index {
			f.rewrite, f.unreadable = true, max(f.unreadable, p.Last)
		}
		return damaged
	})
}
