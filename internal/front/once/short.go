package once

import (
	"math"
	"math/bits"

	"example.com/baton/internal/front/resp"
)

// CutShort reads the header of a Read, Write, Peek or Mail straight from a link's input, as Append writes it. It returns
// the digits of the tag, how many arguments follow, and where. Next is 0 for anything else, which is left to a
// resp.Parser and Cut.
func (h *Header) CutShort(in []byte) (tag []byte, args, next int) {
	const read, write, peek, mail = "$9\r\nONCE.READ\r\n", "$10\r\nONCE.WRITE\r\n", "$9\r\nONCE.PEEK\r\n", "$9\r\nONCE.MAIL\r\n"
	count, at := resp.CutShortCount(in)
	if at == 0 || len(in) < at+len(write) {
		return nil, 0, 0
	}
	switch name := (*[len(write)]byte)(in[at:]); {
	case string(name[:len(read)]) == read:
		h.Verb, at = Read, at+len(read)
	case string(name[:]) == write:
		h.Verb, at = Write, at+len(write)
	case string(name[:len(peek)]) == peek:
		h.Verb, at = Peek, at+len(peek)
	case string(name[:len(mail)]) == mail:
		h.Verb, at = Mail, at+len(mail)
	default:
		return nil, 0, 0
	}
	tagAt := at
	if h.Tag, at = cutNumber(in, at); at == 0 {
		return nil, 0, 0
	}
	if tagAt += len("$1\r\n"); in[tagAt-1] != '\n' {
		tagAt++
	}
	tagEnd := at - 2
	partition, at := cutNumber(in, at)
	if at == 0 || partition > math.MaxInt32 || len(in) < at+8 {
		return nil, 0, 0
	}
	proto := resp.UncheckedOf(in).Uint64(at)
	if (proto|1<<32)<<8 != ('$'|'1'<<8|lineEnd<<16|'3'<<32|lineEnd<<40)<<8 {
		return nil, 0, 0
	}
	h.Partition, h.Proto, at = int(partition), int(proto>>32&3), at+len("$1\r\n3\r\n")
	if tag = resp.UncheckedOf(in).Bytes(tagAt, tagEnd-tagAt); h.Verb == Read {
		h.ID, h.Number, h.Floor = 0, 0, 0
		return tag, count - 4, at
	}
	h.ID, at = cutLongNumber(in, at)
	h.Number, at = cutNumber(in, at)
	h.Floor, at = cutNumber(in, at)
	return tag, count - 7, at
}

// cutNumber reads what AppendNumber writes. Next is 0 if it cannot, or if at is.
func cutNumber(in []byte, at int) (n uint64, next int) {
	if at == 0 || at+len("$8\r\n12345678\r\n") > len(in) {
		return cutLastNumber(in, at)
	}
	b := resp.UncheckedOf(in)
	size := uint(resp.OneDigitSize(b.Uint32(at)))
	if size-1 >= 8 {
		return cutLongNumber(in, at)
	}
	word := b.Uint64(at + 4)
	n, ok := firstDigits(word, size)
	if !ok || b.Uint16(at+4+int(size)) != lineEnd || byte(word) == '0' && size > 1 {
		return 0, 0
	}
	return n, at + 6 + int(size)
}

// cutLongNumber is cutNumber for an id, which nearly always has 17 to 19 digits.
func cutLongNumber(in []byte, at int) (n uint64, next int) {
	if at == 0 || at+len("$19\r\n1234567890123456789\r\n") > len(in) {
		return cutLastNumber(in, at)
	}
	b := resp.UncheckedOf(in)
	first := uint(bits.RotateLeft32(b.Uint32(at)-('$'|'1'<<8|'6'<<16|'\r'<<24), -16))
	word := b.Uint64(at + 5)
	if first-1 >= 3 || b.Uint16(at+3) != lineEnd || byte(word) == '0' {
		return cutLastNumber(in, at)
	}
	high, highOK := firstDigits(word, first)
	at += 5 + int(first)
	middle, middleOK := firstDigits(b.Uint64(at), 8)
	low, lowOK := firstDigits(b.Uint64(at+8), 8)
	n = (high*wordLimit+middle)*wordLimit + low
	if !highOK || !middleOK || !lowOK || n > math.MaxInt64 || b.Uint16(at+16) != lineEnd {
		return 0, 0
	}
	return n, at + 18
}

// firstDigits reads the first 1 to 8 bytes of a word as digits.
func firstDigits(word uint64, count uint) (n uint64, ok bool) {
	word = (word ^ zeros) << (-8 * int(count) & 63)
	return valueOf(word), notDigits(word) == 0
}

// cutLastNumber is cutNumber for any length, and at the very end of the input.
func cutLastNumber(in []byte, at int) (n uint64, next int) {
	var arg [1][]byte
	if at != 0 {
		next = resp.CutShortStrings(in, at, arg[:])
	}
	if n, ok := Number(arg[0]); ok && next != 0 {
		return n, next
	}
	return 0, 0
}

// AppendDone is Answer.Append for one that is Done, given the digits of its tag.
func AppendDone(b, tag, reply []byte) []byte {
	w := resp.Writer{Buf: append(append(append(b, answerStart+":"...), tag...), "\r\n+done\r\n"...)}
	w.BeginBulk(len(reply))
	return append(append(w.Buf, reply...), "\r\n"...)
}
