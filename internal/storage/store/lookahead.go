package store

import (
	"slices"
	"unsafe"

	"example.com/baton/internal/platform/prefetch"
)

// nearSlots is how many slots from its home a key most likely is.
const nearSlots = 8

const stepBytes = int(unsafe.Sizeof(step{}))

// releasedSteps is how many steps of undo a write may expect to release. Under load, a partition has several writes unsaved.
const releasedSteps = 3

// Lookahead is what Prefetch keeps between its steps.
type Lookahead struct{ hash keyHash }

// Prefetch asks for the memory that a command on key will need. Each step, from 0, reads only what
// the one before has asked for, so take it for many keys before the next. The store may change in between.
func (s *Store) Prefetch(l *Lookahead, step int, key []byte, write bool) (more bool) {
	if step == 0 {
		prefetch.Write(s, int(unsafe.Offsetof(s.compaction)))
		return true
	}
	t := s.keys
	if t.directory == nil {
		return false
	}
	switch place := uint64(l.hash.place()); step {
	case 1:
		l.hash = keyHash(s.hash(key))
		prefetch.Read(&t.directory[uint64(l.hash.place())>>(32-t.depth)], 1)
		if write {
			oldest := s.undo.oldest(releasedSteps)
			prefetch.Write(unsafe.SliceData(oldest), len(oldest)*stepBytes)
			prefetch.WriteAt(prefetch.End(s.undo.steps), stepBytes)
		}
	case 2:
		prefetch.Read(t.segmentAt(place), int(unsafe.Offsetof(segment{}.soonest)))
		if write {
			s.prefetchBlocks()
		}
	case 3:
		t.prefetchSlots(l.hash)
	default:
		prefetchMatch(t.near(l.hash), l.hash)
		return false
	}
	return true
}

// prefetchBlocks asks for the blocks that a write will most likely free, and for the one that it will fill: the first
// of those, or else a spare.
func (s *Store) prefetchBlocks() {
	bytes := typicalEntryBytes
	for _, st := range s.undo.oldest(releasedSteps) {
		if st.entry != 0 {
			prefetch.WriteAt(uintptr(st.entry), bytes)
			bytes = shortHeaderBytes
		}
	}
	if spare := s.heap.Spare(); spare != 0 {
		prefetch.WriteAt(uintptr(spare), typicalEntryBytes)
	}
}

// near returns the slots among which a key most likely is. The table must not be empty.
func (t *table) near(h keyHash) []slot {
	g := t.segmentAt(uint64(h.place()))
	near := g.slots()[g.home(uint16(h)):]
	return near[:min(len(near), nearSlots)]
}

func (t *table) prefetchSlots(h keyHash) []slot {
	near := t.near(h)
	prefetch.Read(unsafe.SliceData(near), len(near)*int(unsafe.Sizeof(slot{})))
	return near
}

// prefetchMatch asks for the first entry among these that may be the key's.
func prefetchMatch(near []slot, h keyHash) {
	if i := slices.IndexFunc(near, func(s slot) bool { return s.tagged != 0 && uint16(s.tagged) == uint16(h) }); i >= 0 {
		near[i].entry().prefetch()
	}
}
