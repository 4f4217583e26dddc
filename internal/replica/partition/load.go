package partition

import (
	"errors"
	"fmt"
	"io"
	"io/fs"
	"slices"

	"example.com/baton/internal/platform/host"
	"example.com/baton/internal/replica/log"
	"example.com/baton/internal/storage/blockfile"
	"example.com/baton/internal/storage/frame"
	"example.com/baton/internal/storage/history"
	"example.com/baton/internal/storage/record"
)

// Load rebuilds a copy that nothing else uses yet: from its snapshot, then its pieces in the
// order written, then its journal entries. It applies no record beyond the saved point. If it
// fails with blockfile.ErrCorrupt, the copy holds what came before the damage: call Salvage.
func (c *Copy) Load(disk host.Disk, pieces []history.Piece, entries []frame.Entry) error {
	c.becomeLoading()
	defer c.finishLoading()
	err := c.loadSnapshot(disk)
	generation := c.files.Base.Generation
	newest := generation
	for i := range pieces {
		newest = max(newest, pieces[i].Generation)
	}
	for i := range entries {
		newest = max(newest, entries[i].Generation)
	}
	if err == nil && newest > generation {
		err = blockfile.ReadError(history.SnapshotName(c.id), fmt.Errorf("%w, or is an older one", errMissingSnapshot))
	}
	var saved record.Index // the highest saved point that any record knew of
	if err == nil {
		pieces = slices.DeleteFunc(pieces, func(p history.Piece) bool { return p.Generation != generation })
		entries = slices.DeleteFunc(entries, func(e frame.Entry) bool { return e.Generation != generation })
		c.findHistory(pieces, entries)
		err = c.loadPieces(disk, pieces, &saved)
	}
	for i := 0; err == nil && i < len(entries); i++ {
		c.replay(&entries[i], &saved)
	}
	if err == nil && saved > c.log.Last.Index {
		err = fmt.Errorf("%w: the saved records from %d to %d are missing", blockfile.ErrCorrupt, c.log.Last.Index+1, saved)
		err = blockfile.ReadError(history.SnapshotName(c.id)+" or the history after it", err)
	}
	c.files.Base.Generation, c.log.Synced = newest, c.log.Last.Index
	return err
}

func (c *Copy) loadSnapshot(disk host.Disk) error {
	s, err := history.OpenSnapshot(disk, c.env.Owner(), c.id)
	if err != nil {
		return err
	}
	defer s.Close()
	c.files.Base.Generation = s.Generation
	keys := c.env.newStore(c.id)
	for {
		block, err := s.Next()
		if errors.Is(err, io.EOF) {
			c.replace(&s.Base, keys)
			return c.noteLayer(s)
		}
		if err == nil {
			err = keys.Load(block)
		}
		if err != nil {
			keys.Close()
			return err
		}
	}
}

// noteLayer counts the bytes that a layer has made out of date. A limit on age allows none.
func (c *Copy) noteLayer(s *history.Snapshot) error {
	if !s.Layered {
		return nil
	}
	whole, layer, err := s.Sizes()
	c.files.SnapshotBytes, c.files.Rewrite = max(c.files.SnapshotBytes, whole+layer), c.env.HistoryAge != 0
	return err
}

func (c *Copy) loadPieces(disk host.Disk, pieces []history.Piece, saved *record.Index) error {
	l, snapshot := &c.log, c.files.Base.Index
	var buf []byte
	for _, p := range pieces {
		if p.Last <= snapshot {
			continue
		}
		buf = slices.Grow(buf[:0], int(p.Bytes))
		run, err := p.Read(disk, p.First, buf)
		if errors.Is(err, fs.ErrNotExist) {
			err = fmt.Errorf("%w: %w", blockfile.ErrCorrupt, err)
		}
		if err != nil {
			return err
		}
		c.replay(&frame.Entry{First: p.First, Previous: p.Previous, Saved: p.Saved, Run: run}, saved)
		l.Attach(p)
		l.Evict(c.keys.Applied())
	}
	return nil
}

// replay adds records from the copy's files to the log. A record is known by its index and branch: one that the log
// holds is skipped, and one that differs replaces the tail.
//
// Records that do not continue the log are ignored, and are no sign of damage: they may be the end of a tail that was
// cut before the crash. Their saved point still counts, since the copy had synced that far and never cuts below it.
// Load reports damage if the log ends before it.
func (c *Copy) replay(e *frame.Entry, saved *record.Index) {
	*saved = max(*saved, e.Saved)
	l, i, branch := &c.log, e.First-1, e.Previous
	follows := func() bool { return i <= l.Last.Index && l.BranchAt(i) == branch }
	for r := range e.Run.All() {
		followed := follows()
		if i++; r.Kind() == record.KindBranch {
			branch = r.Branch(i).ID
		}
		switch {
		case i <= l.Saved || follows():
		case followed:
			c.cut(i - 1)
			c.remember(log.Keepable(record.Run(r)), l.Saved)
		default:
			return
		}
	}
	if follows() {
		c.save(min(e.Saved, i))
	}
}

// Distrust marks a copy that loaded well, but may lack its newest records. The caller then writes a snapshot, which
// stores the mark. The copy keeps its history, but until it is a member again a recovery treats it as damaged.
func (c *Copy) Distrust() {
	c.files.Damaged = true
	c.keys.Accept()
}

// Salvage cuts a damaged copy back to what is known to be saved, and marks it as Distrust does. It starts a new
// generation, so that once the caller has written a snapshot, the copy's older files are ignored.
func (c *Copy) Salvage() {
	c.becomeLoading()
	defer c.finishLoading()
	c.cut(c.log.Saved)
	c.files.Damaged = true
	base, keys := c.baseAt(c.keys.Applied()), c.keys.Made()
	base.Generation, c.keys.Store = base.Generation+1, nil
	c.replace(&base, keys)
}
