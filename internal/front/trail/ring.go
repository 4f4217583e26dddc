package trail

import (
	"math/bits"
	"slices"
)

const (
	// A ring starts small, since a busy connection goes round all of it, at the cost of page faults and cache misses.
	firstLogBytes, firstInputBytes = 4 << 10, 16 << 10
	// maxRingBytes bounds a ring in its connection's own slot, and maxSpillBytes one that has moved to a spill.
	maxRingBytes, maxSpillBytes = 256 << 10, 32 << 20
)

// An area or a spill has separate room for a ring of each size, so that one can be copied to a larger while it still
// counts. Spills are shared out as they are needed, since one for each connection would not fit some address spaces.
type (
	area  [2 * maxRingBytes]byte
	spill [2 * maxSpillBytes]byte
)

// ring says where each place of the input or the log is kept. Its size is a power of two.
type ring struct {
	base, size uint64
	spill      uint64 // 1 more than an index, or 0 if it is in its area
}

// tape is a ring with its memory.
type tape struct {
	base  uint64
	bytes []byte
}

func (m *Memory) tape(own *area, r ring) tape {
	if r.spill != 0 {
		return tape{r.base, m.spills[r.spill-1][r.size : 2*r.size]}
	}
	return tape{r.base, own[r.size : 2*r.size]}
}

// from returns the memory from a place to where it wraps.
func (t tape) from(at uint64) []byte { return t.bytes[(at-t.base)&uint64(len(t.bytes)-1):] }

func (t tape) put(at uint64, b []byte) {
	if n := copy(t.from(at), b); n < len(b) {
		copy(t.bytes, b[n:])
	}
}

// parts returns what is between two places, before and after it wraps.
func (t tape) parts(from, to uint64) (first, second []byte) {
	rest := t.from(from)
	n := min(uint64(len(rest)), to-from)
	return rest[:n], t.bytes[:to-from-n]
}

func (t tape) get(from, to uint64) []byte { return slices.Concat(t.parts(from, to)) }

// resize copies a part of a ring to a new one that has room for so many bytes. It reports false if there is none.
func (t *Trail) resize(own *area, r ring, from, to, bytes uint64) (_ ring, ok bool) {
	next := ring{base: from, size: 1 << bits.Len64(bytes-1)}
	if next.size > maxRingBytes {
		if !t.MaySpill || next.size > maxSpillBytes {
			return r, false
		}
		if next.spill = r.spill; next.spill == 0 {
			next.spill = t.memory.takeSpill()
		}
		if next.spill == 0 {
			return r, false
		}
	}
	first, second := t.memory.tape(own, r).parts(from, to)
	bytesOfNext := t.memory.tape(own, next).bytes
	copy(bytesOfNext[copy(bytesOfNext, first):], second)
	return next, true
}

// unspill returns a ring that is in its area, if what it holds fits there with room to spare.
func (t *Trail) unspill(own *area, r ring, from, to uint64) ring {
	if r.spill != 0 && to-from <= maxRingBytes/2 {
		r, _ = t.resize(own, r, from, to, maxRingBytes)
	}
	return r
}
