package partition

import (
	"errors"
	"fmt"
	"io"
	"slices"

	"example.com/baton/internal/platform/host"
	"example.com/baton/internal/storage/blockfile"
	"example.com/baton/internal/storage/history"
)

// openOwnSnapshot opens the copy's snapshot. A sound file with the right label may still be
// from another time, so it must be the one that was installed, or one installed during the call.
func (c *Copy) openOwnSnapshot(disk host.Disk) (*history.Snapshot, error) {
	c.lock()
	before := c.files.Base
	c.unlock()
	s, err := history.OpenSnapshot(disk, c.env.Owner(), c.id)
	if err != nil {
		return nil, err
	}
	c.lock()
	stray := s.Before(&before) || c.files.Base.Before(&s.Base) && !c.files.Renaming
	c.unlock()
	if !stray {
		return s, nil
	}
	if s.Close(); s.Missing() {
		return nil, blockfile.ReadError(s.Name(), errMissingSnapshot)
	}
	return nil, blockfile.ReadError(s.Name(), fmt.Errorf("%w: it is not the snapshot that was last written", blockfile.ErrCorrupt))
}

// CheckSnapshot reads all of the copy's snapshot.
func (c *Copy) CheckSnapshot(disk host.Disk) error {
	s, err := c.openOwnSnapshot(disk)
	if err != nil {
		return err
	}
	defer s.Close()
	for err == nil {
		_, err = s.Next()
	}
	if errors.Is(err, io.EOF) {
		return nil
	}
	return err
}

// Rewriting reports whether a restart would meet a damaged file of this copy, until it has a new snapshot.
func (c *Copy) Rewriting() bool {
	c.lock()
	defer c.unlock()
	return c.files.Rewrite
}

// ExtentsIn appends the records that the copy counts on a segment for, a piece at a time.
func (c *Copy) ExtentsIn(extents []Extent, segment uint64) []Extent {
	c.lock()
	defer c.unlock()
	return c.files.ExtentsIn(&c.log, extents, segment)
}

// Needs reports whether the copy still counts on the piece that an extent lies in.
func (c *Copy) Needs(e *Extent) bool {
	return slices.ContainsFunc(c.ExtentsIn(nil, e.Piece.Segment), func(held Extent) bool { return held.First <= e.Last && e.First <= held.Last })
}
