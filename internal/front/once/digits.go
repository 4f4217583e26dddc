package once

import (
	"encoding/binary"
	"math/bits"
	"slices"

	"example.com/baton/internal/front/resp"
)

// A request has up to seven numbers, and an answer two. A digit at a time, they would cost a gateway a tenth of its
// instructions, so they are written and read eight at a time. In a word, the first digit is the lowest byte.

const (
	wordLimit = 100_000_000
	zeros     = 0x3030303030303030
	// numberRoom is what putNumber may write to, which is more than it keeps.
	numberRoom = 32
)

// AppendNumber writes one argument: a command's count, or a watch's name.
func AppendNumber(b []byte, n uint64) []byte {
	if n < 10 {
		return append(b, '$', '1', '\r', '\n', byte('0'+n), '\r', '\n')
	}
	b = slices.Grow(b, numberRoom)
	return b[:len(b)+putNumber((*[numberRoom]byte)(b[len(b):cap(b)]), n)]
}

// putNumber writes a number as a bulk string, and returns the length of that.
func putNumber(to *[numberRoom]byte, n uint64) int {
	le := binary.LittleEndian
	if n < wordLimit {
		word, count := leadingDigits(n)
		le.PutUint32(to[:], '$'|'0'<<8|lineEnd<<16+uint32(count)<<8)
		le.PutUint64(to[4:], word)
		le.PutUint16(to[4+count:], lineEnd)
		return int(count) + 6
	}
	high, low := n/wordLimit, n%wordLimit
	if high >= wordLimit { // as an id is
		word, count := leadingDigits(high / wordLimit)
		le.PutUint64(to[:], '$'|'1'<<8|'6'<<16|lineEnd<<24+uint64(count)<<16)
		if count == 4 {
			to[1], to[2] = '2', '0'
		}
		le.PutUint64(to[5:], word)
		le.PutUint64(to[5+count:], digitsOf(high%wordLimit)|zeros)
		le.PutUint64(to[13+count:], digitsOf(low)|zeros)
		le.PutUint16(to[21+count:], lineEnd)
		return int(count) + 23
	}
	word, count := leadingDigits(high)
	start := uint(4)
	if count == 1 {
		le.PutUint32(to[:], '$'|'9'<<8|lineEnd<<16)
	} else {
		le.PutUint64(to[:], '$'|'1'<<8|'0'<<16|lineEnd<<24+uint64(count-2)<<16)
		start = 5
	}
	le.PutUint64(to[start:], word)
	le.PutUint64(to[start+count:], digitsOf(low)|zeros)
	le.PutUint16(to[start+count+8:], lineEnd)
	return int(start+count) + 10
}

// lineEnd is "\r\n" as a little-endian number.
const lineEnd = resp.LineEnd

// digitsOf returns the values of the digits of a number under wordLimit. It halves them three times, and each time
// divides all the parts by one multiplication.
func digitsOf(n uint64) uint64 {
	x := n<<32 - n/1e4*(1e4<<32-1)
	x = x<<16 - (x*10486>>20&0x7f0000007f)*(100<<16-1)
	return x<<8 - (x*103>>10&0x000f000f000f000f)*(10<<8-1)
}

// leadingDigits returns the text of such a number, with no leading zeros.
func leadingDigits(n uint64) (word uint64, count uint) {
	x := digitsOf(n)
	skipped := uint(bits.TrailingZeros64(x|1<<56)) & 56
	return (x | zeros) >> skipped, 8 - skipped/8
}

// cutDigits reads the digits at the start of a word.
func cutDigits(word uint64) (n uint64, count uint) {
	word ^= zeros
	count = uint(bits.TrailingZeros64(notDigits(word))) / 8
	return valueOf(word << (64 - 8*count)), count
}

// notDigits is given text less zeros. It sets the high bit of the first byte that is no digit, and perhaps of later ones.
func notDigits(word uint64) uint64 { return (word + 0x7676767676767676 | word) & 0x8080808080808080 }

// valueOf undoes digitsOf.
func valueOf(word uint64) uint64 {
	word = word * (10<<8 + 1) >> 8 & 0x00ff00ff00ff00ff
	return (word * (100<<16 + 1) >> 16 & 0x0000ffff0000ffff) * (1e4<<32 + 1) >> 32
}

var powersOfTen = [...]uint64{1, 1e1, 1e2, 1e3, 1e4, 1e5, 1e6, 1e7, 1e8}
