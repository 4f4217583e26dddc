package store

import (
	"bytes"
	"math"
	"math/bits"
	"unsafe"

	"example.com/baton/internal/storage/store/arena"
)

const (
	minSlots   = 4
	maxSlots   = 1024
	groupSlots = 64
	slotBytes  = int(unsafe.Sizeof(slot{})) + 4 // with its place

	// never is the soonest deadline among keys that have none.
	never = math.MaxInt64
)

// keyHash is a key's hash. The high half is its place, which orders scans and
// picks the segment. The low 16 bits are its tag, which picks the slot.
type keyHash uint64

func (h keyHash) place() uint32 { return uint32(h >> 32) }

// slot holds one key. Keeping the deadline here lets expiry and EXPIRE leave entries alone.
type slot struct {
	tagged   uint64 // entry<<16 | tag, or 0 if empty
	deadline int64
}

func newSlot(h keyHash, v Value) slot {
	return slot{uint64(v.entry)<<16 | uint64(uint16(h)), v.deadline}
}

func (s slot) entry() entry { return entry(s.tagged >> 16) }

func (s slot) value() Value { return Value{entry: s.entry(), deadline: s.deadline} }

func isDue(deadline, now int64) bool { return deadline != 0 && deadline <= now }

// segment is a linear-probing hash table for the keys whose places share their
// first depth bits. It always has an empty slot. A lookup reads only the slots:
//
//	| slots: 16 each | places: 4 each |
type segment struct {
	block       arena.Addr
	size, count uint16
	depth       uint8
	// No key in the segment, or in a group of its slots, is due before these.
	soonest int64
	groups  [maxSlots / groupSlots]int64

	usesBlock arena.Addr // 0 unless the store evicts (uses.go)
}

// allocate gives g empty slots, with room to spare for the count keys that it is about to get.
func (g *segment) allocate(m *memory, count int) {
	size := min(max(count*7/5+2, minSlots), maxSlots)
	size = min(arena.Round(size*slotBytes)/slotBytes, maxSlots) // use the whole block
	g.block, g.size, g.count, g.soonest = m.heap.Alloc(size*slotBytes), uint16(size), uint16(count), never
	for i := range g.groups {
		g.groups[i] = never
	}
	clear(g.slots())
}

func (g *segment) free(m *memory) {
	m.heap.Free(g.block, int(g.size)*slotBytes)
	g.freeUses(m)
}

func (g *segment) slots() []slot { return unsafe.Slice((*slot)(g.block.Pointer()), g.size) }

func (g *segment) places() []uint32 {
	return unsafe.Slice((*uint32)(unsafe.Add(g.block.Pointer(), uintptr(g.size)*unsafe.Sizeof(slot{}))), g.size)
}

func (g *segment) isFull() bool { return int(g.count) >= int(g.size)*27/32 }

// span is the number of places that g covers.
func (g *segment) span() uint64 { return placeCount >> g.depth }

// end returns the place after the last that g covers, given any that it does.
func (g *segment) end(place uint64) uint64 { return place&^(g.span()-1) + g.span() }

func (g *segment) home(tag uint16) int { return int(tag) * int(g.size) >> 16 }

func (g *segment) after(i int) int {
	if i++; i == int(g.size) {
		return 0
	}
	return i
}

// find returns key's slot, or else the empty one where it would go.
func (g *segment) find(h keyHash, key []byte) int {
	slots := g.slots()
	for i := g.home(uint16(h)); ; i = g.after(i) {
		s := slots[i]
		if s.tagged == 0 {
			return i
		}
		if uint16(s.tagged) == uint16(h) {
			if s.entry().prefetch(); bytes.Equal(s.entry().key(), key) {
				return i
			}
		}
	}
}

func (g *segment) fill(i int, s slot, place uint32) {
	g.slots()[i], g.places()[i] = s, place
	g.note(i, s.deadline)
}

// note lowers the bounds that cover slot i.
func (g *segment) note(i int, deadline int64) {
	if deadline != 0 {
		g.groups[i/groupSlots] = min(g.groups[i/groupSlots], deadline)
		g.soonest = min(g.soonest, deadline)
	}
}

// remove empties a slot, and moves back the keys that had to probe past it.
func (g *segment) remove(hole int) {
	slots := g.slots()
	for i := g.after(hole); slots[i].tagged != 0; i = g.after(i) {
		home := g.home(uint16(slots[i].tagged))
		if hole < i && (home <= hole || home > i) || home <= hole && home > i {
			if g.fill(hole, slots[i], g.places()[i]); g.usesBlock != 0 {
				g.uses()[hole] = g.uses()[i]
			}
			hole = i
		}
	}
	if slots[hole] = (slot{}); g.usesBlock != 0 {
		g.uses()[hole] = 0
	}
	g.count--
}

// slotSet has a bit for each slot that is taken. It finds
// a free slot without the unpredictable branches of probing.
type slotSet [maxSlots / 64]uint64

// claim takes the first free slot from i on, wrapping at size.
func (set *slotSet) claim(i, size int) int {
	for {
		free := bits.TrailingZeros64(^set[i/64] >> (i % 64))
		if free == 64 {
			i = i&^63 + 64
		} else if i += free; i < size {
			set[i/64] |= 1 << (i % 64)
			return i
		}
		if i >= size {
			i = 0
		}
	}
}

// rebuild gives g new slots, with room to spare, for the keys in sources that have place&mask == want.
func (g *segment) rebuild(m *memory, mask, want uint32, sources ...*segment) {
	var picked [2][maxSlots]uint16
	var counts [2]int
	for k, src := range sources {
		places, n := src.places(), 0
		for i, s := range src.slots() {
			picked[k][n] = uint16(i)
			if places[i]&mask != want {
				s.tagged = 0
			}
			if s.tagged != 0 {
				n++
			}
		}
		counts[k] = n
	}
	fresh := segment{depth: g.depth}
	fresh.allocate(m, counts[0]+counts[1])
	slots, places := fresh.slots(), fresh.places()
	var taken slotSet
	for k, src := range sources {
		from, fromPlaces := src.slots(), src.places()
		if src.usesBlock != 0 && fresh.usesBlock == 0 {
			fresh.allocateUses(m)
		}
		for _, i := range picked[k][:counts[k]] {
			s := from[i]
			to := taken.claim(fresh.home(uint16(s.tagged)), len(slots))
			slots[to], places[to] = s, fromPlaces[i]
			if fresh.note(to, s.deadline); src.usesBlock != 0 {
				fresh.uses()[to] = src.uses()[i]
			}
		}
	}
	*g = fresh
}

// resize fits g to its keys, and to a sibling's if one is given.
func (g *segment) resize(m *memory, sibling ...*segment) {
	old := *g
	sources := [2]*segment{&old}
	g.rebuild(m, 0, 0, append(sources[:1], sibling...)...)
	old.free(m)
}
