package partition

import (
	"fmt"

	"example.com/baton/internal/storage/blockfile"
	"example.com/baton/internal/storage/history"
)

var errMissingSnapshot = fmt.Errorf("%w: the snapshot is missing", blockfile.ErrCorrupt)

// care is what a copy's keys have to do with its files. It ends when they are replaced.
type care struct {
	snapshotting *Snapshotting
	shipped      bool // a shipper's snapshot is being built aside
	// revoked says that the last refill lost its fresh snapshot.
	revoked bool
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
	drafts = c.files.AppendDrafts(l, drafts, c.id, through)
	return drafts, Flush{copy: c, cuts: l.Cuts, Drafts: len(drafts) - start, Partial: through < l.Last.Index}
}

// Finish takes the copy's pieces of a durable segment, and frees the memory that held them.
func (f Flush) Finish(pieces []history.Piece) {
	c := f.copy
	c.lock()
	defer c.unlock()
	l := &c.log
	c.files.TakePieces(l, pieces, f.cuts)
	if c.keys.Applied() < l.Saved {
		c.apply()
	}
	l.Evict(c.evictable())
}

// ReadFailed tells the copy that an extent, or with nil its snapshot, could not be read. Its keys in
// memory are whole, so it writes a new snapshot if a restart would need the file. Damaged history is fetched again.
func (c *Copy) ReadFailed(e *Extent, err error) {
	if !blockfile.Damaged(err) {
		return
	}
	if e == nil {
		c.lock()
		c.files.Rewrite = true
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
	lost := c.files.LosePiece(&c.log, e)
	if lost {
		c.askForTick()
	}
	return lost
}
