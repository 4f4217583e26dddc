package history

import (
	"bytes"
	"fmt"

	"example.com/baton/internal/platform/host"
	"example.com/baton/internal/storage/blockfile"
)

func (s *Shelf) keepIndex(number uint64, list index) {
	s.mu.Lock()
	defer s.mu.Unlock()
	s.indexes[number] = list
}

func (s *Shelf) dropIndex(number uint64) {
	s.mu.Lock()
	defer s.mu.Unlock()
	delete(s.indexes, number)
}

func (s *Shelf) index(number uint64) (list index, shelved bool) {
	s.mu.Lock()
	defer s.mu.Unlock()
	list, shelved = s.indexes[number]
	return list, shelved
}

// Name is the name of the segment's file.
func (s Segment) Name() string { return segmentName(s.Number) }

// CheckIndex reads a segment's label and list of pieces, and compares them with what was written.
func (s *Shelf) CheckIndex(disk host.Disk, segment Segment) error {
	found, _, err := s.readIndex(disk, segment.Number)
	written, shelved := s.index(segment.Number)
	if !shelved {
		return nil
	}
	if err == nil && !bytes.Equal(found.block, written.block) {
		err = fmt.Errorf("%w: it lists other records than were written to it", blockfile.ErrCorrupt)
	}
	return blockfile.ReadError(segment.Name(), err)
}

// RewriteIndex replaces a segment's file by one with the label and list of pieces that it should have. Whatever follows
// those stays at its offset, so the pieces that are whole can be read throughout. Call it on the thread that removes
// segments.
func (s *Shelf) RewriteIndex(segment Segment) error {
	list, shelved := s.index(segment.Number)
	if !shelved {
		return nil
	}
	w := s.create(segment.Number, list)
	defer w.Discard()
	switch old, err := s.disk.Open(segment.Name(), host.ReadOnly); {
	case err == nil:
		w.CopyRaw(old, w.Size())
		_ = old.Close()
	case !blockfile.Damaged(blockfile.Classify(err)):
		return err
	}
	return w.Commit(segment.Name(), 0)
}
