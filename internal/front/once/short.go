package once

import (
	"encoding/binary"
	"math"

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
	var partition uint64
	var digits int
	if h.Tag, digits, at = cutNumber(in, at); at == 0 {
		return nil, 0, 0
	}
	tag = in[at-2-digits : at-2]
	if partition, _, at = cutNumber(in, at); at == 0 || partition > math.MaxInt32 || len(in) < at+7 {
		return nil, 0, 0
	}
	proto := (*[7]byte)(in[at:])
	if string(proto[:4]) != "$1\r\n" || proto[4]|1 != '3' || string(proto[5:]) != "\r\n" {
		return nil, 0, 0
	}
	h.Partition, h.Proto, at = int(partition), int(proto[4]-'0'), at+len(proto)
	if h.Verb == Read {
		h.ID, h.Number, h.Floor = 0, 0, 0
		return tag, count - 4, at
	}
	h.ID, _, at = cutNumber(in, at)
	h.Number, _, at = cutNumber(in, at)
	h.Floor, _, at = cutNumber(in, at)
	return tag, count - 7, at
}

// cutNumber reads what AppendNumber writes. Next is 0 if it cannot, or if at is. It needs a few bytes beyond the number.
func cutNumber(in []byte, at int) (n uint64, digits, next int) {
	const room = 32
	if at == 0 || len(in)-at < room {
		return cutLastNumber(in, at)
	}
	b, le := (*[room]byte)(in[at:]), binary.LittleEndian
	if size := b[1] - '0'; size-1 < 8 && le.Uint32(b[:])&^0xff00 == '$'|lineEnd<<16 {
		n, count := cutDigits(le.Uint64(b[4:]))
		if count != uint(size) || le.Uint16(b[4+count&15:]) != lineEnd || b[4] == '0' && size > 1 {
			return 0, 0, 0
		}
		return n, int(size), at + 6 + int(size)
	}
	if string(b[:2]) != "$1" || b[2]-'7' > 2 || string(b[3:5]) != "\r\n" { // an id nearly always has 17 to 19 digits
		return cutLastNumber(in, at)
	}
	first := int(b[2]-'6') & 3
	high, inHigh := cutDigits(le.Uint64(b[5:]) | 0xff<<(8*first))
	middle, inMiddle := cutDigits(le.Uint64(b[5+first:]))
	low, inLow := cutDigits(le.Uint64(b[13+first:]))
	n = (high*wordLimit+middle)*wordLimit + low
	if int(inHigh+inMiddle+inLow) != 16+first || b[5] == '0' || n > math.MaxInt64 || le.Uint16(b[21+first:]) != lineEnd {
		return 0, 0, 0
	}
	return n, 16 + first, at + 23 + first
}

// cutLastNumber is cutNumber for any length, and at the very end of the input.
func cutLastNumber(in []byte, at int) (n uint64, digits, next int) {
	var arg [1][]byte
	if at != 0 {
		next = resp.CutShortStrings(in, at, arg[:])
	}
	if n, ok := Number(arg[0]); ok && next != 0 {
		return n, len(arg[0]), next
	}
	return 0, 0, 0
}

// AppendDone is Answer.Append for one that is Done, given the digits of its tag.
func AppendDone(b, tag, reply []byte) []byte {
	w := resp.Writer{Buf: append(append(append(b, answerStart+":"...), tag...), "\r\n+done\r\n"...)}
	w.BeginBulk(len(reply))
	return append(append(w.Buf, reply...), "\r\n"...)
}
