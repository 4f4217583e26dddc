package store

import (
	"bytes"
	"math"
	"unsafe"

	"example.com/baton/internal/store/arena"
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
}

// reset gives g new, empty slots, with room for count keys and some more.
func (g *segment) reset(m *memory, count int) {
	size := min(max(count*4/3+2, minSlots), maxSlots)
	size = min(arena.Round(size*slotBytes)/slotBytes, maxSlots) // use the whole block
	*g = segment{block: m.heap.Alloc(size * slotBytes), size: uint16(size), depth: g.depth, soonest: never}
	for i := range g.groups {
		g.groups[i] = never
	}
	clear(g.slots())
}

func (g *segment) free(m *memory) { m.heap.Free(g.block, int(g.size)*slotBytes) }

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

// add stores a key that g does not hold.
func (g *segment) add(s slot, place uint32) {
	slots, i := g.slots(), g.home(uint16(s.tagged))
	for slots[i].tagged != 0 {
		i = g.after(i)
	}
	g.fill(i, s, place)
	g.count++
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
			g.fill(hole, slots[i], g.places()[i])
			hole = i
		}
	}
	slots[hole] = slot{}
	g.count--
}

// drain moves g's keys to the segment that the given bit of their place picks, and frees g's slots.
func (g *segment) drain(m *memory, to [2]*segment, bit uint32) {
	places := g.places()
	for i, s := range g.slots() {
		if s.tagged != 0 {
			to[min(places[i]&bit, 1)].add(s, places[i])
		}
	}
	g.free(m)
}

// resize fits g to count keys.
func (g *segment) resize(m *memory, count int) {
	old := *g
	g.reset(m, count)
	old.drain(m, [2]*segment{g}, 0)
}
