package journal

// Whose records a damaged last batch held. No later batch lists its items, so they must speak for themselves.

import (
	"bytes"
	"math"
	"slices"

	"example.com/baton/internal/storage/blockfile"
	"example.com/baton/internal/storage/frame"
	"example.com/baton/internal/storage/record"
)

// Doubt says which copies may have lost their newest records.
type Doubt struct {
	Partitions []record.PartitionID
	// All says that the damage hides whose they were.
	All bool
}

// doubtItems reads the items of a batch, some of which are bad.
func doubtItems(items []byte, seed uint32) (d Doubt) {
	for len(items) > 0 {
		e, size := parseItem(items, seed)
		if size > 0 {
			d.Partitions = append(d.Partitions, e.Partition)
		} else {
			size = findItem(items, seed)
			owners := ownersOf(items[:size], seed)
			d.Partitions, d.All = append(d.Partitions, owners...), d.All || owners == nil
		}
		items = items[size:]
	}
	slices.Sort(d.Partitions)
	d.Partitions = slices.Compact(d.Partitions)
	return d
}

// findItem returns where the first whole item in b starts, or len(b). A bad item's own length is no guide.
func findItem(b []byte, seed uint32) int {
	for at := range b {
		if _, size := parseItem(b[at:], seed); size > 0 {
			return at
		}
	}
	return len(b)
}

// ownersOf returns the partitions that a bad item may be of, or nil if it may be of any.
//
// The number lies between the length and the epoch. So damage that reaches it from either side shows in those, and
// damage to it alone shows in that another number fits the checksum.
func ownersOf(item []byte, seed uint32) (owners []record.PartitionID) {
	if len(item) < itemChecksumBytes+frame.EntryHeaderBytes || len(item) > 2*sectorBytes {
		return nil
	}
	var e frame.Entry
	sum, entry := le.Uint32(item), bytes.Clone(item[itemChecksumBytes:])
	if _, size := frame.Measure(entry); size != len(entry) {
		return nil
	}
	_, _ = e.Cut(entry) // its records may be what is damaged
	if e.Epoch == 0 || e.Epoch != e.Previous.Epoch() {
		return nil
	}
	named := e.Partition
	for p := range math.MaxUint16 + 1 {
		e.Partition = record.PartitionID(p)
		if e.AppendHeader(entry[:0]); blockfile.Checksum(seed, entry) == sum {
			return []record.PartitionID{e.Partition}
		}
	}
	return []record.PartitionID{named}
}
