package check

import "strings"

// The model spells a bitmap out as a text of 0s and 1s, and so shares no arithmetic with the server.

func (e entry) bits(least int64) string {
	text, _ := e.text().(string)
	var bits strings.Builder
	for _, b := range []byte(text) {
		for mask := byte(0x80); mask > 0; mask >>= 1 {
			bits.WriteByte("01"[count(b&mask != 0)])
		}
	}
	for int64(bits.Len()) < least || bits.Len()%8 != 0 {
		bits.WriteByte('0')
	}
	return bits.String()
}

func (m *machine) setBit(e entry, args []string) any {
	at := number(args[0])
	old := e.bits(at + 1)
	bits, text := old[:at]+args[1]+old[at+1:], make([]byte, len(old)/8)
	for i := range bits {
		text[i/8] = 2*text[i/8] + bits[i] - '0'
	}
	if string(text) != e.text() {
		e.items = []string{string(text)}
		m.store(e, nil)
	}
	return number(old[at : at+1])
}

func (*machine) getBit(e entry, args []string) any {
	at := number(args[0])
	return number(e.bits(at + 1)[at : at+1])
}

func (*machine) bitCount(e entry, _ []string) any { return int64(strings.Count(e.bits(0), "1")) }

// flipBit is BITFIELD key INCRBY u1 bit 1.
func (m *machine) flipBit(e entry, args []string) any {
	flipped := 1 - m.getBit(e, args[2:]).(int64)
	m.setBit(e, []string{args[2], show(flipped)})
	return []any{flipped}
}
