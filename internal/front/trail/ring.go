package trail

import (
	"math/bits"
	"slices"
)

const (
	// A ring starts small, since a busy connection goes round all of it, at the cost of page faults and cache misses.
	firstLogBytes, firstInputBytes = 4 << 10, 16 << 10
	// maxRingBytes bounds a ring in its connection's own slot. A larger one is a spill, which is mapped by itself.
	maxRingBytes = 256 << 10
)

// An area has separate room for a ring of each size, so that one can be copied to a larger while it still counts.
type area [2 * maxRingBytes]byte

// ring says where each place of the input or the log is kept. Its size is a power of two.
type ring struct {
	base, size uint64
	spill      uint64 // its offset in the file, or 0 if it is in its area
}

// tape is a ring with its memory.
type tape struct {
	base  uint64
	bytes []byte
}

func (a *area) tape(r ring) tape { return tape{r.base, a[r.size : 2*r.size]} }

func (t *Trail) tape(own *area, r ring) tape {
	if r.spill != 0 {
		return tape{r.base, t.spills[r.spill]}
	}
	return own.tape(r)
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
		if !t.MaySpill && !t.inherited {
			return r, false
		}
		offset, spill, err := t.memory.newSpill(next.size)
		if err != nil {
			return r, false
		}
		if t.spills == nil {
			t.spills = map[uint64][]byte{}
		}
		next.spill, t.spills[offset] = offset, spill
	}
	first, second := t.tape(own, r).parts(from, to)
	bytesOfNext := t.tape(own, next).bytes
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
