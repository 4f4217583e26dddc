package history

import (
	"cmp"
	"errors"
	"fmt"
	"io/fs"
	"slices"
	"sync/atomic"
	"time"

	"example.com/baton/internal/platform/host"
	"example.com/baton/internal/platform/rank"
	"example.com/baton/internal/storage/blockfile"
	"example.com/baton/internal/storage/record"
)

// Shelf is a node's list of segments. It is safe for concurrent use.
type Shelf struct {
	// Span gives that of each new segment. Set it before the first.
	Span func() time.Duration

	disk       host.Disk
	owner      blockfile.Owner
	lastNumber atomic.Uint64
	bytes      atomic.Int64

	mu       rank.Mutex[rank.Leaf]
	segments []Segment
	// indexes holds each segment's list of pieces, so that damage to it costs no history while the node runs.
	indexes map[uint64]index
}

// Inventory is what a folder holds.
type Inventory struct {
	Pieces    []Piece // in the order written
	Snapshots []record.PartitionID
	// Corrupt holds an error for each segment whose list of pieces could not be read.
	Corrupt []error
}

// LabelOf returns the label that a file of that name must have, if it is a snapshot's or a segment's name.
func LabelOf(name string, owner blockfile.Owner) (_ blockfile.Label, ok bool) {
	var n uint64
	if _, err := fmt.Sscanf(name, "snapshot-%d", &n); err == nil && name == SnapshotName(record.PartitionID(n)) {
		return SnapshotLabel(owner, record.PartitionID(n)), true
	}
	if _, err := fmt.Sscanf(name, "history-%d", &n); err == nil && name == segmentName(n) {
		return segmentLabel(owner, n), true
	}
	return blockfile.Label{}, false
}

// OpenShelf reads the list of pieces of every segment.
func OpenShelf(disk host.Disk, owner blockfile.Owner) (*Shelf, Inventory, error) {
	s, inv := &Shelf{Span: func() time.Duration { return 0 }, disk: disk, owner: owner, indexes: map[uint64]index{}}, Inventory{}
	names, err := disk.List()
	if err != nil {
		return nil, inv, err
	}
	for _, name := range names {
		label, _ := LabelOf(name, owner)
		if label.Format == SnapshotFormat {
			inv.Snapshots = append(inv.Snapshots, record.PartitionID(label.Place))
		}
		if label.Format != segmentFormat {
			continue
		}
		n := label.Place
		segment, pieces, err := s.readSegment(n)
		if err = blockfile.ReadError(name, err); blockfile.Damaged(err) { // it may have gone since it was listed
			segment, inv.Corrupt = Segment{Number: n}, append(inv.Corrupt, err)
		} else if err != nil {
			return nil, inv, err
		}
		s.lastNumber.Store(n)
		s.Add(segment)
		inv.Pieces = append(inv.Pieces, pieces...)
	}
	return s, inv, nil
}

// Write makes a durable segment of drafts. Add it only once the copies have been given its pieces, or it could be
// trimmed without their knowing.
func (s *Shelf) Write(drafts []Draft) (Segment, []Piece, error) {
	return s.WritePaced(drafts, func(int) {})
}

// WritePaced is Write, which tells pace of its work as it goes, counted in bytes written.
func (s *Shelf) WritePaced(drafts []Draft, pace func(bytes int)) (Segment, []Piece, error) {
	return s.writeSegment(s.lastNumber.Add(1), drafts, pace)
}

// Add lists a segment.
func (s *Shelf) Add(segment Segment) {
	s.bytes.Add(segment.Bytes)
	s.mu.Lock()
	defer s.mu.Unlock()
	i, _ := slices.BinarySearchFunc(s.segments, segment, func(a, b Segment) int {
		return cmp.Or(cmp.Compare(a.TimeMs, b.TimeMs), cmp.Compare(a.Number, b.Number))
	})
	s.segments = slices.Insert(s.segments, i, segment)
}

// Segments lists the segments by the age of their records, oldest first.
func (s *Shelf) Segments() []Segment {
	s.mu.Lock()
	defer s.mu.Unlock()
	return slices.Clone(s.segments)
}

// Bytes is the size of all segments.
func (s *Shelf) Bytes() int64 { return s.bytes.Load() }

// Remove deletes a segment that no copy needs.
func (s *Shelf) Remove(segment Segment) error {
	s.dropIndex(segment.Number) // first, or a scrub could take the file for missing
	if err := s.disk.Remove(segmentName(segment.Number)); err != nil && !errors.Is(err, fs.ErrNotExist) {
		return err
	}
	s.bytes.Add(-segment.Bytes)
	s.mu.Lock()
	defer s.mu.Unlock()
	s.segments = slices.DeleteFunc(s.segments, func(other Segment) bool { return other.Number == segment.Number })
	return nil
}
