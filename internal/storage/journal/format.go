package journal

import (
	"encoding/binary"
	"fmt"

	"example.com/baton/internal/platform/host"
	"example.com/baton/internal/storage/blockfile"
	"example.com/baton/internal/storage/record"
)

// The journal is one file of fixed size: two anchors, then a ring of batches.
// Each of these starts on a block. Numbers are little-endian.
//
//	anchor: | "batonjnl" | version: 4 | checksum: 4 | salt: 8 | ring size: 8 | start: 8 |
//	batch:  | salt: 8 | position: 8 | length: 4 | checksum: 4 | entry… | zeros |
//	entry:  | length: 4 | partition: 2 | generation: 4 | first: 8 | previous: 8 | saved: 8 | records |
//
// A position counts bytes since the file was made, so a batch from an earlier lap
// never passes for a new one, and the secret salt keeps users' values from doing so.
// Anchors are written in turn, and the one with the later start counts.
const (
	fileName         = "journal"
	magic            = "batonjnl"
	ringOffset       = 2 * host.BlockBytes
	anchorBytes      = 40
	batchHeaderBytes = 24
	entryHeaderBytes = 34
)

var le = binary.LittleEndian

// Position is a place in the journal.
type Position int64

// Entry is some consecutive records of one partition. It replaces any records
// that the log held from First on, unless they are the same.
type Entry struct {
	Partition  record.PartitionID
	Generation uint32          // of the copy; it grows when the copy is refilled or removed
	First      record.Index    // of the first record
	Previous   record.BranchID // of the record before it
	Saved      record.Index    // the saved point at the time
	Run        record.Run
}

func (e *Entry) size() int { return entryHeaderBytes + len(e.Run) }

func (e *Entry) append(b []byte) []byte {
	b = le.AppendUint32(b, uint32(len(e.Run)))
	b = le.AppendUint16(b, uint16(e.Partition))
	b = le.AppendUint32(b, e.Generation)
	b = le.AppendUint64(b, uint64(e.First))
	b = le.AppendUint64(b, uint64(e.Previous))
	b = le.AppendUint64(b, uint64(e.Saved))
	return host.AppendLong(b, e.Run)
}

func appendEntries(entries []Entry, b []byte) ([]Entry, error) {
	for len(b) > 0 {
		if len(b) < entryHeaderBytes || int(le.Uint32(b)) > len(b)-entryHeaderBytes {
			return entries, record.ErrMalformed
		}
		end := entryHeaderBytes + int(le.Uint32(b))
		e := Entry{
			Partition: record.PartitionID(le.Uint16(b[4:])), Generation: le.Uint32(b[6:]),
			First: record.Index(le.Uint64(b[10:])), Previous: record.BranchID(le.Uint64(b[18:])),
			Saved: record.Index(le.Uint64(b[26:])), Run: b[entryHeaderBytes:end],
		}
		if _, err := e.Run.Check(); err != nil {
			return entries, err
		}
		entries, b = append(entries, e), b[end:]
	}
	return entries, nil
}

type anchor struct {
	salt      uint64
	ringBytes int64
	start     Position
}

func (a anchor) block() []byte {
	b := le.AppendUint64(append(host.AlignedBuffer(host.BlockBytes), magic...), uint64(blockfile.Current))
	b = le.AppendUint64(le.AppendUint64(le.AppendUint64(b, a.salt), uint64(a.ringBytes)), uint64(a.start))
	le.PutUint32(b[12:], anchorChecksum(b))
	return b[:host.BlockBytes]
}

func anchorChecksum(b []byte) uint32 {
	return blockfile.Checksum(blockfile.Checksum(0, b[:12]), b[16:anchorBytes])
}

func parseAnchor(b []byte) (anchor, error) {
	if string(b[:8]) != magic || le.Uint32(b[12:]) != anchorChecksum(b) {
		return anchor{}, fmt.Errorf("%w: no anchor", blockfile.ErrCorrupt)
	}
	if err := blockfile.Stamp(le.Uint32(b[8:])).Check(); err != nil {
		return anchor{}, err
	}
	return anchor{salt: le.Uint64(b[16:]), ringBytes: int64(le.Uint64(b[24:])), start: Position(le.Uint64(b[32:]))}, nil
}

// seal fills in the header of a batch that will stand at p, and pads it to whole blocks.
func (a anchor) seal(batch []byte, p Position) []byte {
	le.PutUint64(batch, a.salt)
	le.PutUint64(batch[8:], uint64(p))
	le.PutUint32(batch[16:], uint32(len(batch)))
	le.PutUint32(batch[20:], batchChecksum(batch))
	padded := batch[:host.RoundUp(len(batch))]
	clear(padded[len(batch):])
	return padded
}

func batchChecksum(batch []byte) uint32 {
	return blockfile.Checksum(blockfile.Checksum(0, batch[:20]), batch[batchHeaderBytes:])
}

// header returns what a block claims, if it starts a batch of any lap.
func (a anchor) header(block []byte) (p Position, length int, ok bool) {
	length = int(le.Uint32(block[16:]))
	ok = le.Uint64(block) == a.salt && length >= batchHeaderBytes && int64(length) <= a.ringBytes
	return Position(le.Uint64(block[8:])), length, ok
}

// transfer reads or writes b at p, in two parts if it passes the ring's end.
func (a anchor) transfer(do func([]byte, int64) (int, error), b []byte, p Position) error {
	for len(b) > 0 {
		offset := int64(p) % a.ringBytes
		n := int(min(int64(len(b)), a.ringBytes-offset))
		if _, err := do(b[:n], ringOffset+offset); err != nil {
			return err
		}
		b, p = b[n:], p+Position(n)
	}
	return nil
}
