// Package history holds the files behind the journal: segments, in which each
// partition's records lie together in large pieces, and one snapshot for each copy.
// Both are written once, whole, and never changed.
package history

import (
	"encoding/binary"
	"errors"
	"fmt"
	"io"
	"time"

	"example.com/baton/internal/platform/host"
	"example.com/baton/internal/storage/blockfile"
	"example.com/baton/internal/storage/record"
)

// A segment is a block file whose one block lists its pieces, each as a pieceHeader. Its Span follows, in 8 bytes,
// unless that is 0.
// The pieces' records follow the end block, in the same order.
const segmentFormat blockfile.Format = "batonseg"

// PieceBytes is the size up to which a piece gathers records.
const PieceBytes = 256 << 10

type pieceHeader struct {
	Partition  record.PartitionID
	Generation uint32
	First      record.Index
	Last       record.Index // in memory, it falls when the log is cut
	Seq        record.Seq   // of the last change before the piece
	Branch     record.BranchID
	Previous   record.BranchID // of the record before the piece
	Saved      record.Index    // the saved point when it was written
	TimeMs     int64           // of its first record
	Bytes      uint32
	Checksum   uint32
}

// Piece is where one partition's consecutive records lie in a segment. They are of one branch.
type Piece struct {
	pieceHeader
	Segment uint64
	offset  int64
}

// Draft is a piece that is still in memory. Its Runs are never modified.
type Draft struct {
	Piece
	Runs []record.Run
}

// Add extends the draft by a run that ends with record last.
func (d *Draft) Add(run record.Run, last record.Index) {
	if len(d.Runs) == 0 {
		first, _ := run.Cut()
		d.TimeMs = first.TimeMs()
	}
	d.Runs, d.Last, d.Bytes = append(d.Runs, run), last, d.Bytes+uint32(len(run))
}

// Segment describes one segment file.
type Segment struct {
	Number uint64
	Bytes  int64
	TimeMs int64 // of its newest piece
	Oldest []Oldest
	// Span is how far apart in age its records can be, leaving aside any that were too old already. It is 0 for no bound.
	Span time.Duration
}

// Oldest is the time of a partition's oldest record in a segment.
type Oldest struct {
	Partition record.PartitionID
	TimeMs    int64
}

func segmentName(number uint64) string { return fmt.Sprintf("history-%012d", number) }

func segmentLabel(owner blockfile.Owner, number uint64) blockfile.Label {
	return blockfile.Label{Format: segmentFormat, Owner: owner, Place: number}
}

// index is a segment's list of pieces, as its file has it.
type index struct {
	block []byte
	stamp blockfile.Stamp
}

// create starts a segment's file, up to where its records begin.
func (s *Shelf) create(number uint64, list index) *blockfile.Writer {
	w := blockfile.CreateAs(s.disk, segmentName(number), segmentLabel(s.owner, number), list.stamp)
	w.Block(list.block)
	w.End()
	return w
}

func describe(number uint64, pieces []Piece, offset int64, span time.Duration) Segment {
	s := Segment{Number: number, Span: span}
	for i := range pieces {
		p := &pieces[i]
		p.Segment, p.offset = number, offset
		offset, s.TimeMs = offset+int64(p.Bytes), max(s.TimeMs, p.TimeMs)
		if n := len(s.Oldest) - 1; n >= 0 && s.Oldest[n].Partition == p.Partition {
			s.Oldest[n].TimeMs = min(s.Oldest[n].TimeMs, p.TimeMs)
		} else {
			s.Oldest = append(s.Oldest, Oldest{p.Partition, p.TimeMs})
		}
	}
	s.Bytes = int64(host.RoundUp(int(offset)))
	return s
}

func (s *Shelf) writeSegment(number uint64, drafts []Draft, pace func(bytes int)) (Segment, []Piece, error) {
	const summedPerWritten = 8
	pieces, headers := make([]Piece, len(drafts)), make([]pieceHeader, len(drafts))
	for i, d := range drafts {
		for _, run := range d.Runs {
			d.Checksum = blockfile.Checksum(d.Checksum, run)
			pace(len(run) / summedPerWritten)
		}
		pieces[i], headers[i] = d.Piece, d.pieceHeader
	}
	block, err := binary.Append(nil, binary.LittleEndian, headers)
	if err != nil {
		return Segment{}, nil, err
	}
	span := s.Span()
	if span != 0 {
		block = binary.LittleEndian.AppendUint64(block, uint64(span))
	}
	list := index{block, blockfile.Current}
	w := s.create(number, list)
	segment := describe(number, pieces, w.Size(), span)
	for _, d := range drafts {
		for _, run := range d.Runs {
			w.Raw(run)
			pace(len(run))
		}
	}
	if err = w.Commit(segmentName(number), 0); err != nil {
		_ = s.disk.Remove(segmentName(number)) // it may have its name already, and no trim would know of it
		return Segment{}, nil, err
	}
	s.keepIndex(number, list)
	return segment, pieces, nil
}

// readIndex also returns the offset at which the records begin.
func (s *Shelf) readIndex(disk host.Disk, number uint64) (list index, offset int64, err error) {
	f, err := blockfile.Open(disk, segmentName(number), segmentLabel(s.owner, number))
	if err != nil {
		return list, 0, err
	}
	defer f.Close()
	block, err := f.Next()
	const endBlockBytes = 8
	return index{block, f.Stamp}, f.Offset + endBlockBytes, err
}

func (s *Shelf) readSegment(number uint64) (Segment, []Piece, error) {
	list, offset, err := s.readIndex(s.disk, number)
	if err != nil {
		return Segment{}, nil, err
	}
	headers := make([]pieceHeader, len(list.block)/binary.Size(pieceHeader{}))
	n, err := binary.Decode(list.block, binary.LittleEndian, headers)
	if err != nil {
		return Segment{}, nil, fmt.Errorf("%w: %w", blockfile.ErrCorrupt, err)
	}
	var span time.Duration
	if rest := list.block[n:]; len(rest) == 8 {
		span = time.Duration(binary.LittleEndian.Uint64(rest))
	}
	pieces := make([]Piece, len(headers))
	for i, h := range headers {
		pieces[i].pieceHeader = h
	}
	s.keepIndex(number, list)
	return describe(number, pieces, offset, span), pieces, nil
}

// Prefetch hints that the piece will be read soon.
func (p *Piece) Prefetch(disk host.Disk) {
	prefetch(disk, segmentName(p.Segment), p.offset, int(p.Bytes))
}

func prefetch(disk host.Disk, name string, offset int64, bytes int) {
	if f, err := disk.Open(name, host.ReadOnly); err == nil {
		f.Prefetch(offset, bytes)
		_ = f.Close()
	}
}

// Read returns the piece's records from index from on. It uses buf if that is
// large enough, and fails with fs.ErrNotExist if the segment has been trimmed.
func (p *Piece) Read(disk host.Disk, from record.Index, buf []byte) (record.Run, error) {
	f, err := disk.Open(segmentName(p.Segment), host.ReadOnly)
	if err != nil {
		return nil, blockfile.ReadError(segmentName(p.Segment), err)
	}
	defer f.Close()
	if cap(buf) < int(p.Bytes) {
		buf = make([]byte, p.Bytes)
	}
	run := record.Run(buf[:p.Bytes])
	if _, err = f.ReadAt(run, p.offset); errors.Is(err, io.EOF) || err == nil && blockfile.Checksum(0, run) != p.Checksum {
		err = blockfile.ErrCorrupt
	}
	if err != nil {
		return nil, blockfile.ReadError(segmentName(p.Segment), fmt.Errorf("the records at offset %d: %w", p.offset, err))
	}
	return run.Slice(int(from-p.First), int(p.Last+1-p.First)), nil
}
