package record

import (
	"encoding/binary"
	"math/bits"
)

// uvarintAt is binary.Uvarint for the number at an offset. It returns the offset after that, or -1 if the number is
// malformed or at was -1. It has no loop, since each copy and each consumer decodes every change, and a deadline has six bytes.
func uvarintAt(b []byte, at int) (v uint64, next int) {
	if uint(at) >= uint(len(b)) {
		return 0, -1
	}
	if b[at] < 0x80 {
		return uint64(b[at]), at + 1
	}
	if len(b)-at >= 8 {
		x := binary.LittleEndian.Uint64(b[at:])
		if uint16(x) < 0x8000 {
			return x&0x7f | x>>1&0x3f80, at + 2
		}
		if ends := ^x & 0x8080808080808080; ends != 0 {
			x &= ends ^ (ends - 1) // drops the bytes after the last; the steps below close the gaps between groups of 7 bits
			x = x&0x007f007f007f007f | x>>1&0x3f803f803f803f80
			x = x&0x00003fff00003fff | x>>2&0x0fffc0000fffc000
			return x&0x0fffffff | x>>4&0x00fffffff0000000, at + bits.TrailingZeros64(ends)/8 + 1
		}
	}
	v, n := binary.Uvarint(b[at:])
	if n <= 0 {
		return 0, -1
	}
	return v, at + n
}

func cutUvarint(b []byte) (uint64, []byte, error) {
	v, n := uvarintAt(b, 0)
	if n < 0 {
		return 0, nil, ErrMalformed
	}
	return v, b[n:], nil
}
