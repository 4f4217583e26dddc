package rdb

import (
	"encoding/binary"
	"math/bits"
	"slices"

	"example.com/baton/internal/platform/host"
	"example.com/baton/internal/storage/timeline"
)

// timelineBuilder writes entries as they come, in rising order, and the other rows at the end. Those may come in any
// order, but for a group before what is in it, and must keep their bytes until then.
type timelineBuilder struct {
	blocksAt, blocks int // where their count is, and that count
	block            []byte
	base, first      timeline.ID
	last             timeline.ID
	inBlock, strings int // the block's entries, and its listpack's
	entries          int64

	head   *timeline.Row
	groups []*groupRows
	byName map[string]*groupRows
}

type groupRows struct {
	timeline.Row
	consumers, pending []timeline.Row
}

func (t *timelineBuilder) begin(b []byte) []byte {
	t.blocksAt, t.byName = len(b)+1, map[string]*groupRows{}
	return append(b, length32, 0, 0, 0, 0)
}

func (t *timelineBuilder) add(b []byte, it Item) []byte {
	switch r := it.Row(); r.Kind {
	case timeline.Entry:
		return t.addEntry(b, &r)
	case timeline.Head:
		t.head = new(r)
	case timeline.Group:
		g := &groupRows{Row: r}
		t.groups, t.byName[string(r.Group)] = append(t.groups, g), g
	case timeline.Consumer:
		g := t.byName[string(r.Group)]
		g.consumers = append(g.consumers, r)
	case timeline.Pending:
		g := t.byName[string(r.Group)]
		g.pending = append(g.pending, r)
	}
	return b
}

// addEntry gives each entry its own fields, so a block has none in common.
func (t *timelineBuilder) addEntry(b []byte, r *timeline.Row) []byte {
	const blockEntries, blockBytes = 100, 4096
	if t.inBlock == blockEntries || len(t.block)+len(r.Fields) > blockBytes {
		b = t.closeBlock(b)
	}
	if t.inBlock == 0 {
		t.base = r.ID
	}
	if t.last = r.ID; t.entries == 0 {
		t.first = r.ID
	}
	n := r.Fields.Len()
	t.block = appendPackedInts(t.block, 0, int64(r.ID.Ms-t.base.Ms), int64(r.ID.Seq-t.base.Seq), int64(n/2))
	for s := range r.Fields.All() {
		t.block = appendPackedString(t.block, s)
	}
	t.block = appendPackedInts(t.block, int64(n+4))
	t.inBlock, t.strings, t.entries = t.inBlock+1, t.strings+n+5, t.entries+1
	return b
}

func (t *timelineBuilder) closeBlock(b []byte) []byte {
	const headerBytes, uncounted = 6, 1<<16 - 1
	if t.inBlock == 0 {
		return b
	}
	head := appendPackedInts(nil, int64(t.inBlock), 0, 0, 0)
	size := headerBytes + len(head) + len(t.block) + 1
	b = appendLength(t.base.AppendBytes(appendLength(b, timeline.IDBytes)), size)
	b = binary.LittleEndian.AppendUint16(binary.LittleEndian.AppendUint32(b, uint32(size)), uint16(min(t.strings+4, uncounted)))
	b = append(host.AppendLong(append(b, head...), t.block), endOfEntries)
	t.block, t.inBlock, t.strings, t.blocks = t.block[:0], 0, 0, t.blocks+1
	return b
}

func appendNumbers(b []byte, numbers ...uint64) []byte {
	for _, n := range numbers {
		if n < 1<<31 {
			b = appendLength(b, int(n))
		} else {
			b = binary.BigEndian.AppendUint64(append(b, length64), n)
		}
	}
	return b
}

func appendString(b, s []byte) []byte { return append(appendLength(b, len(s)), s...) }

// finish makes up a Head if there was none, as in the first piece of a snapshot.
func (t *timelineBuilder) finish(b []byte) []byte {
	b = t.closeBlock(b)
	binary.BigEndian.PutUint32(b[t.blocksAt:], uint32(t.blocks))
	h := t.head
	if h == nil {
		h = &timeline.Row{ID: t.last, Count: t.entries}
	}
	b = appendNumbers(b, uint64(t.entries), h.ID.Ms, h.ID.Seq, t.first.Ms, t.first.Seq, h.MaxDeleted.Ms, h.MaxDeleted.Seq, uint64(h.Count), uint64(len(t.groups)))
	for _, g := range t.groups {
		b = g.appendTo(b)
	}
	return b
}

func (g *groupRows) appendTo(b []byte) []byte {
	slices.SortFunc(g.pending, func(a, b timeline.Row) int { return a.ID.Compare(b.ID) })
	owned := map[string][]timeline.ID{}
	b = appendNumbers(appendString(b, g.Group), g.ID.Ms, g.ID.Seq, uint64(g.Count), uint64(len(g.pending)))
	for _, p := range g.pending {
		b = appendNumbers(binary.LittleEndian.AppendUint64(p.ID.AppendBytes(b), uint64(p.SeenMs)), uint64(p.Count))
		owned[string(p.Consumer)] = append(owned[string(p.Consumer)], p.ID)
	}
	b = appendLength(b, len(g.consumers))
	for _, c := range g.consumers {
		b = binary.LittleEndian.AppendUint64(binary.LittleEndian.AppendUint64(appendString(b, c.Consumer), uint64(c.SeenMs)), uint64(c.ActiveMs))
		b = appendLength(b, len(owned[string(c.Consumer)]))
		for _, id := range owned[string(c.Consumer)] {
			b = id.AppendBytes(b)
		}
	}
	return b
}

// appendPackedInts appends entries of a listpack.
func appendPackedInts(b []byte, numbers ...int64) []byte {
	for _, n := range numbers {
		switch {
		case 0 <= n && n < 1<<7:
			b = append(b, byte(n), 1)
		case n == int64(int16(n)):
			b = append(binary.LittleEndian.AppendUint16(append(b, 0xf1), uint16(n)), 3)
		default:
			b = append(binary.LittleEndian.AppendUint64(append(b, 0xf4), uint64(n)), 9)
		}
	}
	return b
}

// Portable reports whether every server can read a timeline's payload that has a string in an entry. A listpack repeats
// each string's length behind it. Where that is all ones, Valkey before 9.1 and most releases of Redis give it a byte more
// than Valkey 9.1 does, and either kind may lose its place in the other's, and crash.
func Portable(s []byte) bool {
	const formBytes = 5
	length := formBytes + len(s)
	return length != 1<<14-1 && length != 1<<21-1 // the next is past timeline.MaxEntryBytes
}

// appendPackedString writes for Valkey 9.1: see Portable.
func appendPackedString(b, s []byte) []byte {
	start := len(b)
	switch n := len(s); {
	case n < 1<<6:
		b = append(b, 0x80|byte(n))
	case n < 1<<12:
		b = append(b, 0xe0|byte(n>>8), byte(n))
	default:
		b = binary.LittleEndian.AppendUint32(append(b, 0xf0), uint32(n))
	}
	b = host.AppendLong(b, s)
	length := uint(len(b) - start)
	size := (bits.Len(length) + 6) / 7
	b = append(b, byte(length>>(7*(size-1))))
	for i := size - 2; i >= 0; i-- {
		b = append(b, 0x80|byte(length>>(7*i)))
	}
	return b
}
