package journal

import (
	"slices"

	"example.com/baton/internal/storage/frame"
	"example.com/baton/internal/storage/record"
)

// sectorBytes is the least that any disk writes whole or not at all.
const sectorBytes = 512

// cannotBeTorn reports whether a batch has a bad item that lies wholly in sectors which were written. A sector was, if
// it holds the batch's checksum or that of a whole item, since those are valid for no other write.
func cannotBeTorn(b []byte) bool {
	const leastItemBytes = itemChecksumBytes + frame.EntryHeaderBytes
	seed, _, items, ok := parseHeader(b)
	if !ok {
		return false
	}
	sector := func(offset int) int { return offset / sectorBytes }
	at, written := len(b)-len(items), 0
	for at < len(b) {
		_, size := parseItem(b[at:], seed)
		if size == 0 {
			break
		}
		if sector(at) == sector(at+itemChecksumBytes-1) {
			written = sector(at)
		}
		at += size
	}
	if at+leastItemBytes > len(b) || sector(at) != written {
		return false
	}
	_, size := frame.Measure(b[at+itemChecksumBytes:])
	end := min(at+max(itemChecksumBytes+size, leastItemBytes), len(b))
	if sector(end-1) == written {
		return true
	}
	_, next := parseItem(b[end:], seed)
	return next > 0 && sector(end+itemChecksumBytes-1) == written+1
}

// partitionsIn lists the partitions that the items of a batch claim to be of.
func partitionsIn(b []byte) (partitions []record.PartitionID) {
	_, _, items, _ := parseHeader(b)
	for len(items) >= itemChecksumBytes+frame.EntryHeaderBytes {
		p, size := frame.Measure(items[itemChecksumBytes:])
		partitions, items = append(partitions, p), items[min(itemChecksumBytes+size, len(items)):]
	}
	slices.Sort(partitions)
	return slices.Compact(partitions)
}
