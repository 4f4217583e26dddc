package store

import (
	"cmp"

	"example.com/baton/internal/platform/prefetch"
)

const (
	placeCount = 1 << 32
	// mergeKeys is how few keys two sibling segments must have to become one.
	mergeKeys = maxSlots / 4
)

// table maps keys to entries by extendible hashing. A directory, indexed by the
// first bits of a key's place, leads to a segment of at most maxSlots. Segments
// grow, split and merge one at a time, so no write moves more than a thousand
// keys. And since each covers a run of places, a place is a cursor that stays
// good whatever the table does meanwhile.
//
// The table owns one reference to each entry in it.
type table struct {
	directory  []*segment  // nil when there are no keys
	room       [4]*segment // holds a small directory, which spares each lookup a page
	depth      uint8       // the directory has 1<<depth elements
	count      int
	expiring   int
	sweep      sweep
	mem        *memory
	refs       int
	dismantled uint16 // how many slots of the first segment dismantle has passed
}

func newTable(m *memory) *table {
	return &table{mem: m, refs: 1, sweep: sweep{soonest: never, next: never}}
}

func (t *table) segmentAt(place uint64) *segment { return t.directory[place>>(32-t.depth)] }

// position is where a key is, or would go. It is good until the table next changes.
type position struct {
	hash    keyHash
	segment *segment // nil if the table is empty
	index   int
}

func (t *table) find(h keyHash, key []byte) position {
	if t.directory == nil {
		return position{hash: h}
	}
	g := t.segmentAt(uint64(h.place()))
	return position{h, g, g.find(h, key)}
}

func (p position) value() Value {
	if p.segment == nil {
		return Value{}
	}
	return p.segment.slots()[p.index].value()
}

// swap stores v at p, or removes the key if v is missing. It takes over v's
// reference, and hands over that of the value that it returns.
func (t *table) swap(p position, v Value) (old Value) {
	old = p.value()
	switch {
	case v.Exists() && old.Exists():
		p.segment.slots()[p.index] = newSlot(p.hash, v)
		if old.deadline == 0 || v.deadline < old.deadline {
			p.segment.note(p.index, v.deadline)
		}
	case v.Exists():
		t.insert(p, v)
	case old.Exists():
		t.remove(p)
	}
	if old.deadline != 0 {
		t.expiring--
	}
	if v.deadline != 0 {
		t.expiring++
		t.sweep.note(v.deadline)
		if old.deadline == 0 || v.deadline < old.deadline {
			t.sweep.noteInRegion(p.hash.place(), v.deadline)
		}
	}
	return old
}

func (t *table) insert(p position, v Value) {
	for p.segment == nil || p.segment.isFull() {
		switch g := p.segment; {
		case g == nil:
			t.directory = append(t.room[:0], new(segment))
			t.directory[0].allocate(t.mem, 0)
		case g.size < maxSlots:
			g.resize(t.mem)
		default:
			t.split(g, uint64(p.hash.place()))
		}
		p = t.find(p.hash, v.entry.key())
	}
	p.segment.fill(p.index, newSlot(p.hash, v), p.hash.place())
	p.segment.count++
	t.count++
}

func (t *table) split(g *segment, place uint64) {
	if g.depth == t.depth {
		t.doubleDirectory()
	}
	bit := uint32(g.span() / 2)
	for _, side := range [...]uint32{0, bit} {
		half := &segment{depth: g.depth + 1}
		half.rebuild(t.mem, bit, side, g)
		t.link(half, uint64(uint32(place)&^bit|side))
	}
	g.free(t.mem)
}

func (t *table) doubleDirectory() {
	doubled := make([]*segment, 2*len(t.directory))
	for i := range doubled {
		doubled[i] = t.directory[i/2]
	}
	if clear(t.room[:]); len(doubled) <= len(t.room) {
		doubled = append(t.room[:0], doubled...)
	}
	t.directory, t.depth = doubled, t.depth+1
}

// link points the directory at g, for all the places that g covers around the given one.
func (t *table) link(g *segment, place uint64) {
	end, shift := g.end(place), 32-t.depth
	for i := (end - g.span()) >> shift; i < end>>shift; i++ {
		t.directory[i] = g
	}
}

func (t *table) remove(p position) {
	g, place := p.segment, uint64(p.hash.place())
	g.remove(p.index)
	t.count--
	// Merging as far as possible leaves an empty table with a single segment.
	for g.depth > 0 && g.count <= mergeKeys {
		sibling := t.segmentAt(place ^ g.span())
		if sibling.depth != g.depth || g.count+sibling.count > mergeKeys {
			break
		}
		g.resize(t.mem, sibling)
		sibling.free(t.mem)
		g.depth--
		t.link(g, place)
	}
	switch {
	case t.count == 0:
		g.free(t.mem)
		t.directory, t.room, t.depth = nil, [len(t.room)]*segment{}, 0
	case g.count < g.size/4:
		g.resize(t.mem)
	}
}

// dismantle frees one more piece of a table that nothing uses.
func (t *table) dismantle() (more bool) {
	if len(t.directory) == 0 {
		return false
	}
	g := t.directory[0]
	for t.dismantled < g.size {
		s := g.slots()[t.dismantled]
		if t.dismantled++; s.tagged != 0 {
			t.mem.release(s.entry())
			return true
		}
	}
	g.free(t.mem)
	t.directory, t.dismantled = t.directory[1<<(t.depth-g.depth):], 0
	return true
}

// rangeEnd returns the end of a run of places that starts at from, holds about
// count keys, and lies within one segment.
func (t *table) rangeEnd(from uint64, count int) uint64 {
	if t.directory == nil {
		return placeCount
	}
	g := t.segmentAt(from)
	if count >= int(g.count) {
		return g.end(from)
	}
	return min(g.end(from), from+cmp.Or(g.span()*uint64(count)/uint64(g.count), 1))
}

// each visits the keys with from <= place < to. Visit must not change the table.
func (t *table) each(from, to uint64, visit func(keyHash, Value)) { t.eachOf(nil, from, to, visit) }

// eachOf is each for the keys in a set, unless that is nil.
func (t *table) eachOf(only changedSet, from, to uint64, visit func(keyHash, Value)) {
	var indexes [maxSlots]uint16
	for t.directory != nil && from < to {
		g := t.segmentAt(from)
		slots, places := g.slots(), g.places()
		// Entries lie all over memory, so they are asked for together before the first is read.
		found := indexes[:0]
		for _, i := range g.between(&indexes, from, to) {
			if only == nil || only.has(keyHash(places[i])<<32) {
				found = append(found, i)
				slots[i].entry().prefetchKey()
			}
		}
		for _, i := range found {
			visit(keyHash(places[i])<<32|keyHash(uint16(slots[i].tagged)), slots[i].value())
		}
		from = g.end(from)
	}
}

// between lists the full slots with from <= place < to. Which those are is random, so it takes no branch on that.
func (g *segment) between(indexes *[maxSlots]uint16, from, to uint64) []uint16 {
	prefetch.ReadAt(uintptr(g.block), int(g.size)*slotBytes)
	slots, n := g.slots(), 0
	for i, place := range g.places() {
		indexes[n] = uint16(i)
		n += oneIf(slots[i].tagged != 0) & oneIf(uint64(place)-from < to-from)
	}
	return indexes[:n]
}

func oneIf(b bool) int {
	if b {
		return 1
	}
	return 0
}
