package resp

import (
	"encoding/binary"
	"math/bits"
	"unsafe"

	"example.com/baton/internal/platform/invariant"
)

// Nearly all requests are whole, well formed, and made of short strings. These functions take just those, with far fewer
// steps than a Parser, which can tell what is wrong with any other.

// ShortBytes is more than any string that they take.
const ShortBytes = 10_000

// CutShortCount reads the start of an array of 1 to 99 strings. It returns where the first begins, or 0.
func CutShortCount(buf []byte) (count, next int) {
	if len(buf) < 6 || buf[0] != '*' || buf[1]-'1' > 8 {
		return 0, 0
	}
	count = int(buf[1] - '0')
	switch {
	case string(buf[2:4]) == "\r\n":
		return count, 4
	case buf[2]-'0' <= 9 && string(buf[3:5]) == "\r\n":
		return 10*count + int(buf[2]-'0'), 5
	}
	return 0, 0
}

// CutShortStrings fills args with the strings that start at buf[at], and returns where they end, or 0.
func CutShortStrings(buf []byte, at int, args [][]byte) (end int) {
	const shortest = len("$0\r\n\r\n")
	in := UncheckedOf(buf)
	for i := range args {
		if at+shortest > len(buf) {
			return 0
		}
		head := in.Uint32(at)
		size := int(OneDigitSize(head))
		switch digits := head ^ ('$' | '0'<<8 | '0'<<16 | '\r'<<24); {
		case size <= 9:
			at += 4
		case digits&0xfff0f0ff == 0 && byte(digits>>8)-1 < 9 && digits < 10<<16 && in.Uint16(at+3) == LineEnd:
			size, at = 10*int(byte(digits>>8))+int(digits>>16), at+5
		case byte(head) != '$' || byte(head>>8)-'1' > 8 || byte(head>>16)-'0' > 9 || byte(head>>24)-'0' > 9:
			return 0
		default:
			size, at = 100*int(head>>8&15)+10*int(head>>16&15)+int(head>>24&15), at+6
			if last := in.Uint16(at - 2); last != LineEnd {
				if byte(last)-'0' > 9 || at >= len(buf) || in.Uint16(at-1) != LineEnd {
					return 0
				}
				size, at = 10*size+int(last&15), at+1
			}
		}
		if at+size+2 > len(buf) || in.Uint16(at+size) != LineEnd {
			return 0
		}
		args[i], at = in.Bytes(at, size), at+size+2
	}
	return at
}

// LineEnd is CRLF, as a little-endian number.
const LineEnd = '\r' | '\n'<<8

// OneDigitSize returns the size in a string's header of four bytes, such as "$7\r\n". For any other bytes it is over 9.
func OneDigitSize(head uint32) uint32 { return bits.RotateLeft32(head-('$'|'0'<<8|LineEnd<<16), -8) }

// Unchecked reads a buffer at offsets that its caller has already compared with the length. Go's own checks would be
// most of the work of parsing. Test builds still make them.
type Unchecked struct{ buf []byte }

// UncheckedOf returns that of a buffer.
func UncheckedOf(buf []byte) Unchecked { return Unchecked{buf} }

func (u Unchecked) at(offset, bytes int) unsafe.Pointer {
	if invariant.Checked {
		_ = u.buf[:len(u.buf):len(u.buf)][offset : offset+bytes]
	}
	return unsafe.Add(unsafe.Pointer(unsafe.SliceData(u.buf)), offset)
}

// Uint16 reads a little-endian number.
func (u Unchecked) Uint16(at int) uint16 {
	return binary.LittleEndian.Uint16((*[2]byte)(u.at(at, 2))[:])
}

// Uint32 reads a little-endian number.
func (u Unchecked) Uint32(at int) uint32 {
	return binary.LittleEndian.Uint32((*[4]byte)(u.at(at, 4))[:])
}

// Uint64 reads a little-endian number.
func (u Unchecked) Uint64(at int) uint64 {
	return binary.LittleEndian.Uint64((*[8]byte)(u.at(at, 8))[:])
}

// Bytes returns fewer than ShortBytes, which must not be the buffer's last.
func (u Unchecked) Bytes(at, n int) []byte {
	return unsafe.Slice((*byte)(u.at(at, n+1)), uint16(n))
}
