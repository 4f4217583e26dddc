package frame

import (
	"encoding/binary"

	"example.com/baton/internal/storage/record"
)

// Entry is some consecutive records of one partition. It replaces any records that the log held
// from First on, unless they are the same. Numbers are little-endian:
//
//	| length of the records: 4 | partition: 2 | epoch: 4 | generation: 4 | first: 8 | previous: 8 | saved: 8 | records |
type Entry struct {
	Partition  record.PartitionID
	Epoch      record.Epoch    // under which they were written or taken
	Generation uint32          // of the copy; it grows when the copy is refilled or removed
	First      record.Index    // of the first record
	Previous   record.BranchID // of the record before it
	Saved      record.Index    // the saved point at the time
	Run        record.Run
}

// EntryHeaderBytes is the size of an entry without its records.
const EntryHeaderBytes = 38

var le = binary.LittleEndian

// Header is an encoded entry without its records.
type Header [EntryHeaderBytes]byte

// Epoch is the entry's.
func (h *Header) Epoch() record.Epoch { return record.Epoch(le.Uint32(h[6:])) }

// First is the entry's.
func (h *Header) First() record.Index { return record.Index(le.Uint64(h[14:])) }

// Saved is the entry's.
func (h *Header) Saved() record.Index { return record.Index(le.Uint64(h[30:])) }

// SetOwn sets the fields in which the copies' entries for one record differ.
func (h *Header) SetOwn(generation uint32, saved record.Index) {
	le.PutUint32(h[10:], generation)
	le.PutUint64(h[30:], uint64(saved))
}

// AppendHeader appends all of the entry but its records.
func (e *Entry) AppendHeader(b []byte) []byte {
	b = append(b, make([]byte, EntryHeaderBytes)...)
	h := (*Header)(b[len(b)-EntryHeaderBytes:])
	le.PutUint32(h[0:], uint32(len(e.Run)))
	le.PutUint16(h[4:], uint16(e.Partition))
	le.PutUint32(h[6:], uint32(e.Epoch))
	le.PutUint64(h[14:], uint64(e.First))
	le.PutUint64(h[22:], uint64(e.Previous))
	h.SetOwn(e.Generation, e.Saved)
	return b
}

// Measure returns the partition and the whole size of the entry whose header starts b.
func Measure(b []byte) (record.PartitionID, int) {
	return record.PartitionID(le.Uint16(b[4:])), EntryHeaderBytes + int(le.Uint32(b))
}

// Cut sets e to the first entry in b, whose memory it shares, and returns what follows.
func (e *Entry) Cut(b []byte) (rest []byte, err error) {
	if len(b) < EntryHeaderBytes {
		return nil, record.ErrMalformed
	}
	partition, size := Measure(b)
	if size > len(b) {
		return nil, record.ErrMalformed
	}
	h := (*Header)(b)
	e.Partition, e.Epoch, e.Generation = partition, h.Epoch(), le.Uint32(b[10:])
	e.First, e.Previous = h.First(), record.BranchID(le.Uint64(b[22:]))
	e.Saved, e.Run = h.Saved(), b[EntryHeaderBytes:size]
	_, err = e.Run.Check()
	return b[size:], err
}
