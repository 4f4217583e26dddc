package record

import (
	"crypto/sha256"
	"encoding/binary"
	"math/bits"
	"slices"
	"strings"
)

// Consumer is a named consumer's state in one partition. Each control record
// replaces it whole:
//
//	| owner: 7 | flags: 1 | branch: 8 | seq: 8 | claimed: 8 | heeded: 8 |
//	| prefixes: 8, if bound | generation: 8, unless zero | name |
//
// A record of format 1 is one with no flags: its owner had 8 bytes, and tokens are below 2^53.
type Consumer struct {
	Name string
	// Owner is the token of the process that may move the position. Zero forgets the consumer.
	Owner uint64
	// Branch and Seq are the position. Branch is zero until one is stored.
	Branch BranchID
	Seq    Seq
	// Claimed is the branch in which the owner claimed the name. Heeded says that the sink has dealt with any loss of
	// saved changes up to the start of that branch. It is zero until the first commit of delivered changes.
	Claimed, Heeded BranchID
	// Reset says that the sink was told to drop the partition, and has not committed since. It then
	// has no position, and Seq is the lowest that can follow the snapshot.
	Reset bool `cbor:",omitempty"`
	// Filter is the one that all the name's processes must use, once Bound.
	Bound  bool   `cbor:",omitempty"`
	Filter Filter `cbor:",omitempty"`
	// Generation is the lowest token of the name's present life. A process that joined under a lower one is refused.
	Generation uint64 `cbor:",omitempty"`
	// Forgotten says that this is only the mark of a name that was forgotten, in the branch Heeded.
	// A mark with no name is that of all the names which losses had taken by then.
	Forgotten bool `cbor:",omitempty"`
}

// Filter stands for the options that decide what a stream delivers.
type Filter struct {
	Prefixes uint64 // a digest, as the prefixes may take 64 KiB and every commit repeats it
	Resync   bool
}

// NewFilter gives the same Filter for all lists of prefixes that pass the same keys.
func NewFilter(prefixes [][]byte, resync bool) Filter {
	sorted := make([]string, max(1, len(prefixes))) // no prefix passes every key, as the empty one does
	for i, prefix := range prefixes {
		sorted[i] = string(prefix)
	}
	slices.Sort(sorted)
	var text []byte
	for len(sorted) > 0 {
		prefix := sorted[0]
		text = append(binary.AppendUvarint(text, uint64(len(prefix))), prefix...)
		sorted = slices.DeleteFunc(sorted, func(longer string) bool { return strings.HasPrefix(longer, prefix) })
	}
	digest := sha256.Sum256(text)
	return Filter{binary.LittleEndian.Uint64(digest[:]), resync}
}

const (
	consumerFixedBytes = 40
	consumerFlagsAt    = 7
)

const (
	flagReset byte = 1 << iota
	flagBound
	flagResync
	flagGeneration
	flagForgotten
	flagUnknown // and all above it
)

// Record encodes c, for a log whose last change is seq.
func (c Consumer) Record(seq Seq, timeMs int64) Record {
	b := binary.LittleEndian.AppendUint64(Start(nil), c.Owner)
	b[HeaderBytes+consumerFlagsAt] = flagIf(c.Reset, flagReset) | flagIf(c.Bound, flagBound) |
		flagIf(c.Filter.Resync, flagResync) | flagIf(c.Generation != 0, flagGeneration) | flagIf(c.Forgotten, flagForgotten)
	b = binary.LittleEndian.AppendUint64(b, uint64(c.Branch))
	b = binary.LittleEndian.AppendUint64(b, uint64(c.Seq))
	b = binary.LittleEndian.AppendUint64(b, uint64(c.Claimed))
	b = binary.LittleEndian.AppendUint64(b, uint64(c.Heeded))
	if c.Bound {
		b = binary.LittleEndian.AppendUint64(b, c.Filter.Prefixes)
	}
	if c.Generation != 0 {
		b = binary.LittleEndian.AppendUint64(b, c.Generation)
	}
	return Finish(append(b, c.Name...), KindConsumer, seq, timeMs)
}

func flagIf(set bool, flag byte) byte {
	if set {
		return flag
	}
	return 0
}

// isConsumer reports whether a body has only known flags, and room for its fields and a name.
func isConsumer(b []byte) bool {
	if len(b) <= consumerFixedBytes {
		return false
	}
	flags := b[consumerFlagsAt]
	nameBytes := len(b) - consumerFixedBytes - 8*bits.OnesCount8(flags&(flagBound|flagGeneration))
	return flags < flagUnknown && (nameBytes > 0 || nameBytes == 0 && flags&flagForgotten != 0)
}

// Consumer decodes a record of KindConsumer.
func (r Record) Consumer() Consumer {
	b := r.Body()
	flags, rest := b[consumerFlagsAt], b[consumerFixedBytes:]
	c := Consumer{
		Owner:     binary.LittleEndian.Uint64(b) & (1<<(8*consumerFlagsAt) - 1),
		Branch:    BranchID(binary.LittleEndian.Uint64(b[8:])),
		Seq:       Seq(binary.LittleEndian.Uint64(b[16:])),
		Claimed:   BranchID(binary.LittleEndian.Uint64(b[24:])),
		Heeded:    BranchID(binary.LittleEndian.Uint64(b[32:])),
		Reset:     flags&flagReset != 0,
		Forgotten: flags&flagForgotten != 0,
		Bound:     flags&flagBound != 0,
		Filter:    Filter{Resync: flags&flagResync != 0},
	}
	if c.Bound {
		c.Filter.Prefixes, rest = binary.LittleEndian.Uint64(rest), rest[8:]
	}
	if flags&flagGeneration != 0 {
		c.Generation, rest = binary.LittleEndian.Uint64(rest), rest[8:]
	}
	c.Name = string(rest)
	return c
}
