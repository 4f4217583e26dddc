package journal

import (
	"encoding/binary"
	"fmt"

	"example.com/baton/internal/platform/host"
	"example.com/baton/internal/storage/blockfile"
	"example.com/baton/internal/storage/frame"
	"example.com/baton/internal/storage/record"
)

// The journal is one file of fixed size: two anchors, then a ring of batches. An anchor says where the ring's live part
// starts. Each anchor and batch starts on a block. Numbers are little-endian.
//
//	anchor:   | "batonjnl" | version: 4 | checksum: 4 | salt: 8 | ring size: 8 | start: 8 | cluster: 8 | node: 8 |
//	batch:    | salt: 8 | position: 8 | length: 4 | checksum: 4 | seed: 4 | contents of the last batch | item… | zeros |
//	contents: | seed: 4 | length: 4 | count: 4 | then for each item | partition: 2 | size: 4 |
//	item:     | checksum: 4 | frame.Entry |
//
// A position counts bytes since the file was made, so a batch from an earlier lap is never taken for a new one. The
// salt is secret, so a user's value cannot be made to look like a batch. The two anchors are written in turn, and the
// one with the later start counts.
//
// A batch's checksum covers what comes before its items. Each item has its own, which starts from the batch's seed, so
// that it is valid in no other batch. The next batch lists the items again. So if one batch is damaged, the next says
// which partitions have lost records.
const (
	magic             = "batonjnl"
	ringOffset        = 2 * host.BlockBytes
	anchorBytes       = 56
	contentsOffset    = 28
	batchHeaderBytes  = contentsOffset + 12
	listingBytes      = 6
	itemChecksumBytes = 4
)

// FileName is the journal's name in the folder.
const FileName = "journal"

var le = binary.LittleEndian

// Position is a place in the journal.
type Position int64

type anchor struct {
	stamp     blockfile.Stamp
	owner     blockfile.Owner
	salt      uint64
	ringBytes int64
	start     Position
}

func (a anchor) block() []byte {
	b := le.AppendUint64(append(host.AlignedBuffer(host.BlockBytes), magic...), uint64(a.stamp))
	b = le.AppendUint64(le.AppendUint64(le.AppendUint64(b, a.salt), uint64(a.ringBytes)), uint64(a.start))
	b = le.AppendUint64(le.AppendUint64(b, a.owner.Cluster), uint64(a.owner.Node))
	le.PutUint32(b[12:], anchorChecksum(b))
	return b[:host.BlockBytes]
}

func anchorChecksum(b []byte) uint32 {
	size := anchorBytes
	if blockfile.Stamp(le.Uint32(b[8:])) == blockfile.Format1 {
		size = format1AnchorBytes
	}
	return blockfile.Checksum(blockfile.Checksum(0, b[:12]), b[16:size])
}

func parseAnchor(b []byte) (anchor, error) {
	if string(b[:8]) != magic || le.Uint32(b[12:]) != anchorChecksum(b) {
		return anchor{}, fmt.Errorf("%w: no anchor", blockfile.ErrCorrupt)
	}
	a := anchor{
		stamp: blockfile.Stamp(le.Uint32(b[8:])), salt: le.Uint64(b[16:]), ringBytes: int64(le.Uint64(b[24:])), start: Position(le.Uint64(b[32:])),
		owner: blockfile.Owner{Cluster: le.Uint64(b[40:]), Node: uint32(le.Uint64(b[48:]))},
	}
	if err := a.stamp.Check(); err != nil || a.ringBytes > 0 {
		return a, err
	}
	return anchor{}, fmt.Errorf("%w: its ring has no room", blockfile.ErrCorrupt)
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

// claim returns the position and length that a block claims, if it starts a batch of any lap.
func (a anchor) claim(block []byte) (p Position, length int, ok bool) {
	length = int(le.Uint32(block[16:]))
	ok = le.Uint64(block) == a.salt && length >= format1BatchHeaderBytes && int64(length) <= a.ringBytes
	return Position(le.Uint64(block[8:])), length, ok
}

// contents describes one batch, in the next.
type contents struct {
	seed     uint32
	length   int
	listings []byte
}

func (c *contents) list(p record.PartitionID, itemBytes int) {
	n := uint32(itemBytes)
	c.listings = append(c.listings, byte(p), byte(p>>8), byte(n), byte(n>>8), byte(n>>16), byte(n>>24))
}

// listing returns the partition and size of the i-th item.
func (c *contents) listing(i int) (record.PartitionID, int) {
	b := c.listings[i*listingBytes:]
	return record.PartitionID(le.Uint16(b)), int(le.Uint32(b[2:]))
}

func (c *contents) count() int { return len(c.listings) / listingBytes }

// batch builds one batch after another.
type batch struct {
	bytes          []byte
	contents, last contents
}

// start begins the batch that follows the one last sealed.
func (b *batch) start(seed uint32) {
	b.last, b.contents = b.contents, contents{seed: seed, listings: b.last.listings[:0]}
	if cap(b.bytes) > 3*batchLimitBytes {
		b.bytes = nil
	}
	b.bytes = b.bytes[:0]
	b.grow(batchHeaderBytes + len(b.last.listings))
	b.bytes = le.AppendUint32(le.AppendUint32(b.bytes[:contentsOffset-4], seed), b.last.seed)
	b.bytes = le.AppendUint32(le.AppendUint32(b.bytes, uint32(b.last.length)), uint32(b.last.count()))
	b.bytes = append(b.bytes, b.last.listings...)
}

func (b *batch) grow(more int) {
	if len(b.bytes)+more > cap(b.bytes) {
		b.move(more)
	}
}

func (b *batch) move(more int) {
	b.bytes = host.AppendLong(host.AlignedBuffer(2*len(b.bytes)+more), b.bytes)
}

// add takes entries that are laid end to end. The last of them ends with tail.
func (b *batch) add(head, tail []byte) {
	for len(head) > 0 {
		partition, size := frame.Measure(head)
		b.grow(itemChecksumBytes + size)
		start := len(b.bytes)
		b.bytes = b.bytes[:start+itemChecksumBytes+size]
		item := b.bytes[start:]
		entry := item[itemChecksumBytes:]
		n := copy(entry, head)
		if head = head[n:]; n < size {
			host.AppendLong(entry[:n], tail)
		}
		le.PutUint32(item, blockfile.Checksum(b.contents.seed, entry))
		b.contents.list(partition, len(item))
	}
}

// seal returns the batch as it will stand at p, padded to whole blocks.
func (b *batch) seal(salt uint64, p Position) []byte {
	b.contents.length = len(b.bytes)
	le.PutUint64(b.bytes, salt)
	le.PutUint64(b.bytes[8:], uint64(p))
	le.PutUint32(b.bytes[16:], uint32(len(b.bytes)))
	le.PutUint32(b.bytes[20:], batchChecksum(b.bytes[:batchHeaderBytes+len(b.last.listings)]))
	padded := b.bytes[:host.RoundUp(len(b.bytes))]
	clear(padded[len(b.bytes):])
	return padded
}

func batchChecksum(covered []byte) uint32 {
	return blockfile.Checksum(blockfile.Checksum(0, covered[:20]), covered[24:])
}

// parseHeader returns a batch's seed, the contents of the one before, and its own items.
func parseHeader(b []byte) (seed uint32, last contents, items []byte, ok bool) {
	if len(b) < batchHeaderBytes {
		return 0, last, nil, false
	}
	end := batchHeaderBytes + listingBytes*int(le.Uint32(b[contentsOffset+8:]))
	if end > len(b) || le.Uint32(b[20:]) != batchChecksum(b[:end]) {
		return 0, last, nil, false
	}
	last = contents{seed: le.Uint32(b[contentsOffset:]), length: int(le.Uint32(b[contentsOffset+4:])), listings: b[batchHeaderBytes:end]}
	return le.Uint32(b[contentsOffset-4:]), last, b[end:], true
}

// parseItem returns the entry of the item that starts b, and the item's size, or 0 if it is damaged.
func parseItem(b []byte, seed uint32) (e frame.Entry, size int) {
	if len(b) < itemChecksumBytes {
		return e, 0
	}
	rest, err := e.Cut(b[itemChecksumBytes:])
	if size = len(b) - len(rest); err != nil || le.Uint32(b) != blockfile.Checksum(seed, b[itemChecksumBytes:size]) {
		return e, 0
	}
	return e, size
}
