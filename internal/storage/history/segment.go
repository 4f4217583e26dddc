// Package history holds the files behind the journal: segments, in which each
// partition's records lie together in large pieces, and one snapshot for each copy.
// Both are written once, whole, and never changed.
package history

import (
	"encoding/binary"
	"errors"
	"fmt"
	"io"

	"example.com/baton/internal/platform/host"
	"example.com/baton/internal/storage/blockfile"
	"example.com/baton/internal/storage/record"
)

// A segment is a block file whose one block lists its pieces, each as a pieceHeader.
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

// Piece locates consecutive records of one branch of one partition.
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
}

func segmentName(number uint64) string { return fmt.Sprintf("history-%012d", number) }

func describe(number uint64, pieces []Piece, offset int64) Segment {
	s := Segment{Number: number}
	for i := range pieces {
		p := &pieces[i]
		p.Segment, p.offset = number, offset
		offset, s.TimeMs = offset+int64(p.Bytes), max(s.TimeMs, p.TimeMs)
	}
	s.Bytes = int64(host.RoundUp(int(offset)))
	return s
}

func writeSegment(disk host.Disk, number uint64, drafts []Draft, pace func(bytes int)) (Segment, []Piece, error) {
	const summedPerWritten = 8
	pieces, headers := make([]Piece, len(drafts)), make([]pieceHeader, len(drafts))
	for i, d := range drafts {
		for _, run := range d.Runs {
			d.Checksum = blockfile.Checksum(d.Checksum, run)
			pace(len(run) / summedPerWritten)
		}
		pieces[i], headers[i] = d.Piece, d.pieceHeader
	}
	index, err := binary.Append(nil, binary.LittleEndian, headers)
	if err != nil {
		return Segment{}, nil, err
	}
	w := blockfile.Create(disk, segmentName(number), segmentFormat)
	w.Block(index)
	w.End()
	s := describe(number, pieces, w.Size())
	for _, d := range drafts {
		for _, run := range d.Runs {
			w.Raw(run)
			pace(len(run))
		}
	}
	return s, pieces, w.Commit(segmentName(number), 0)
}

func readSegment(disk host.Disk, number uint64) (Segment, []Piece, error) {
	f, err := blockfile.Open(disk, segmentName(number), segmentFormat)
	if err != nil {
		return Segment{}, nil, err
	}
	defer f.Close()
	index, err := f.Next()
	if err != nil {
		return Segment{}, nil, err
	}
	headers := make([]pieceHeader, len(index)/binary.Size(pieceHeader{}))
	if _, err := binary.Decode(index, binary.LittleEndian, headers); err != nil {
		return Segment{}, nil, fmt.Errorf("%w: %w", blockfile.ErrCorrupt, err)
	}
	pieces := make([]Piece, len(headers))
	for i, h := range headers {
		pieces[i].pieceHeader = h
	}
	const endBlockBytes = 8
	return describe(number, pieces, f.Offset+endBlockBytes), pieces, nil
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
		return nil, err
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
		return nil, fmt.Errorf("read %s at offset %d: %w", segmentName(p.Segment), p.offset, err)
	}
	return run.Slice(int(from-p.First), int(p.Last+1-p.First)), nil
}
