package keeper

import (
	"cmp"
	"slices"

	"example.com/baton/internal/replica/partition"
	"example.com/baton/internal/storage/blockfile"
	"example.com/baton/internal/storage/history"
	"example.com/baton/internal/storage/journal"
	"example.com/baton/internal/storage/scrub"
)

// Scrub implements scrub.Files. Each part of the folder is mended from somewhere else:
//
//   - A snapshot is written again from the keys in memory.
//   - A segment's list of pieces is written again from memory.
//   - A piece's records are fetched from another copy.
//   - The journal's entries are written to a segment, from memory.
//   - The bounds are written again from memory.
func (k *Keeper) Scrub(p *scrub.Pass) {
	k.scrubBounds(p)
	if !k.badJournal.Load() && p.Checked(journal.FileName, k.Journal.Verify(p.Disk)) {
		k.badJournal.Store(true)
		k.checkpointer.Notify()
	}
	for _, c := range k.Copies.All() {
		if p.Stopped() {
			return
		}
		if err := c.CheckSnapshot(p.Disk); p.Checked(history.SnapshotName(c.ID()), err) {
			c.ReadFailed(nil, err)
			k.upkeep.Notify()
		}
	}
	for _, segment := range k.Shelf.Segments() {
		if p.Stopped() {
			return
		}
		k.scrubSegment(p, segment)
	}
}

// scrubSegment reads only the pieces that are in use. The others were cut, replaced, or found damaged before.
func (k *Keeper) scrubSegment(p *scrub.Pass, segment history.Segment) {
	disk := &history.Visit{Disk: p.Disk}
	defer disk.End()
	var damage, failure error
	note := func(err error) {
		if blockfile.Damaged(err) {
			damage = cmp.Or(damage, err)
		} else {
			failure = cmp.Or(failure, err)
		}
	}
	note(k.Shelf.CheckIndex(disk, segment))
	badIndex := damage != nil
	var extents []partition.Extent
	buf := make([]byte, history.PieceBytes)
	for _, c := range k.Copies.All() {
		extents = c.ExtentsIn(extents[:0], segment.Number)
		for i := range extents {
			if err := extents[i].Load(disk, buf); err != nil && c.Needs(&extents[i]) {
				note(err)
				c.ReadFailed(&extents[i], err)
			}
		}
	}
	if p.Checked(segment.Name(), cmp.Or(damage, failure)) {
		k.mu.Lock()
		if badIndex && !slices.ContainsFunc(k.badIndexes, func(s history.Segment) bool { return s.Number == segment.Number }) {
			k.badIndexes = append(k.badIndexes, segment)
		}
		k.mu.Unlock()
		k.upkeep.Notify()
	}
}

// rewriteIndexes runs on the thread that removes segments, so that it brings none back.
func (k *Keeper) rewriteIndexes() {
	for {
		k.mu.Lock()
		segments := k.badIndexes
		k.mu.Unlock()
		if len(segments) == 0 {
			return
		}
		if err := k.Shelf.RewriteIndex(segments[0]); k.failed(err) {
			return
		}
		k.mu.Lock()
		k.badIndexes = k.badIndexes[1:]
		k.mu.Unlock()
	}
}

// Mending implements scrub.Files.
func (k *Keeper) Mending() bool {
	k.mu.Lock()
	indexes := len(k.badIndexes)
	k.mu.Unlock()
	return indexes > 0 || k.badJournal.Load() || k.badBounds.Load() || k.marksOwed.Load() || slices.ContainsFunc(k.Copies.All(), func(c *partition.Copy) bool { return c.Rewriting() || c.Mending() })
}
