package sketch

import (
	"encoding/binary"
	"math/bits"
)

// Union is a sketch with a byte for each register, to merge and add to. Its zero value is empty.
type Union struct{ ranks [registers]byte }

// Add reports whether the element raised a register.
func (u *Union) Add(element []byte) bool {
	index, rank := place(element)
	was := u.ranks[index]
	u.ranks[index] = max(was, rank)
	return rank > was
}

// Merge adds all the elements of a sketch.
func (u *Union) Merge(s Sketch) error {
	if !s.Dense() {
		return u.mergeSparse(s)
	}
	// Eight registers at a time. Each load starts two bytes early, so that the last stays within the string.
	const tops = 0x8080808080808080
	for i := range registers / 8 {
		w := binary.LittleEndian.Uint64(s[headerBytes-2+6*i:]) >> 16
		w = w&0xffffff | w>>24<<32
		w = w&0x00000fff00000fff | w&0x00fff00000fff000<<4
		w = w&0x003f003f003f003f | w&0x0fc00fc00fc00fc0<<2
		ours := binary.LittleEndian.Uint64(u.ranks[8*i:])
		keep := ((ours | tops) - w) & tops >> 7 * 0xff
		binary.LittleEndian.PutUint64(u.ranks[8*i:], ours&keep|w&^keep)
	}
	return nil
}

func (u *Union) mergeSparse(s Sketch) error {
	return s.eachRun(func(r run) {
		if r.rank == 0 {
			return
		}
		for i := r.index; i < r.index+r.length; i++ {
			u.ranks[i] = max(u.ranks[i], r.rank)
		}
	})
}

// Count estimates the number of distinct elements.
func (u *Union) Count() int64 {
	var lanes [4]histogram // neighbours are often equal, and would wait for each other's counts
	for i := 0; i < registers; i += 8 {
		w := binary.LittleEndian.Uint64(u.ranks[i:])
		if w == 0 {
			continue
		}
		for range 2 {
			lanes[0][w&rankMask]++
			lanes[1][w>>8&rankMask]++
			lanes[2][w>>16&rankMask]++
			lanes[3][w>>24&rankMask]++
			w >>= 32
		}
	}
	all := histogram{0: registers}
	for rank := 1; rank < len(all); rank++ {
		all[rank] = lanes[0][rank] + lanes[1][rank] + lanes[2][rank] + lanes[3][rank]
		all[0] -= all[rank]
	}
	return all.estimate()
}

// Sketch returns the sparse form if that is small, and else the dense one.
func (u *Union) Sketch() Sketch {
	if s := u.sparse(); s != nil {
		return s
	}
	return u.Dense()
}

// Dense returns that form.
func (u *Union) Dense() Sketch {
	s := newSketch(denseForm, DenseBytes)
	for i := 0; i < registers; i += 4 {
		r := u.ranks[i : i+4]
		s = append(s, r[0]|r[1]<<6, r[1]>>2|r[2]<<4, r[2]>>4|r[3]<<2)
	}
	return s
}

// sparse returns nil if the form is too large, or cannot hold a rank.
func (u *Union) sparse() Sketch {
	s := newSketch(sparseForm, 256)
	for index := 0; index < registers; {
		n, rank := 1, u.ranks[index]
		if rank == 0 {
			n = u.nextUsed(index) - index
		}
		for n < maxRankRun && index+n < registers && u.ranks[index+n] == rank {
			n++
		}
		s = appendRun(s, rank, n)
		if rank > maxSparseRank || len(s) > maxSparseBytes {
			return nil
		}
		index += n
	}
	return s
}

// nextUsed returns the first register from an index on that is not zero, or else the number of registers.
func (u *Union) nextUsed(index int) int {
	for ; index+8 <= registers; index += 8 {
		if w := binary.LittleEndian.Uint64(u.ranks[index:]); w != 0 {
			return index + bits.TrailingZeros64(w)/8
		}
	}
	for index < registers && u.ranks[index] == 0 {
		index++
	}
	return index
}
