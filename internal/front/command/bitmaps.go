package command

import (
	"bytes"
	"crypto/subtle"
	"encoding/binary"
	"math/bits"
	"slices"

	"example.com/baton/internal/front/resp"
	"example.com/baton/internal/storage/record"
	"example.com/baton/internal/storage/store"
)

// A bitmap is a string whose bit 0 is the highest of its first byte. Past its end it reads as zeros.

const (
	errBitOffset = "ERR bit offset is not an integer or out of range"
	// Reads reach as far as in Redis, and writes as far as a string can.
	readableBits, writableBits = 1 << 32, 8 * store.MaxValueBytes
	// maxSourceBytes bounds the work of a BITOP, since a request can name a long string many times.
	maxSourceBytes = 16 << 30
)

func (c *Call) bitOffset(arg []byte, limit int64) (int, bool) {
	n, ok := resp.ParseInt(arg)
	return int(n), ok && 0 <= n && n < limit || c.fail(errBitOffset)
}

func byteAt(s []byte, i int) byte {
	if i < len(s) {
		return s[i]
	}
	return 0
}

func maskOf(bit int) byte { return 0x80 >> (bit % 8) }

func getBit(c *Call) {
	if bit, ok := c.bitOffset(c.Args[2], readableBits); ok {
		if v, ok := c.str(); ok {
			c.Out.Flag(byteAt(v.Bytes(), bit/8)&maskOf(bit) != 0)
		}
	}
}

func setBit(c *Call) {
	bit, ok := c.bitOffset(c.Args[2], writableBits)
	on := Is(c.Args[3], "1")
	if !ok || !on && !Is(c.Args[3], "0") && !c.fail("ERR bit is not an integer or out of range") {
		return
	}
	v, ok := c.str()
	if !ok {
		return
	}
	b := byteAt(v.Bytes(), bit/8)
	was := b&maskOf(bit) != 0
	if c.Out.Flag(was); was != on {
		b ^= maskOf(bit)
	} else if bit/8 < v.Len() {
		return
	}
	_, _ = c.Tx.Overwrite(c.Args[1], bit/8, []byte{b}, store.LongBitmapBytes) // str has checked the type
}

// byBit is for SETBIT.
func byBit(c *Call) int {
	bit, _ := resp.ParseInt(c.Args[2])
	return c.overwriteSize(c.Tx.Get(c.Args[1]), int(max(0, min(bit, writableBits)))/8, 1, store.LongBitmapBytes)
}

// bitRange is the [start [end [BYTE | BIT]]] of BITCOUNT and BITPOS.
type bitRange struct {
	start, end int64
	unit       int // in bits
}

// parseBitRange returns the error to answer, if any.
func parseBitRange(args [][]byte) (r bitRange, errText string) {
	r = bitRange{end: -1, unit: 8}
	goodStart, goodEnd, goodUnit := true, true, true
	switch len(args) {
	default:
		return r, ErrTextSyntax
	case 3:
		if goodUnit = Is(args[2], "byte"); Is(args[2], "bit") {
			r.unit, goodUnit = 1, true
		}
		fallthrough
	case 2:
		r.end, goodEnd = resp.ParseInt(args[1])
		fallthrough
	case 1:
		r.start, goodStart = resp.ParseInt(args[0])
	case 0:
	}
	switch {
	case !goodStart, !goodEnd && goodUnit:
		return r, ErrTextNotInteger
	case !goodUnit:
		return r, ErrTextSyntax
	}
	return r, ""
}

// within returns the range's bits in a string.
func (r bitRange) within(s []byte) (from, to int) {
	n := len(s) * 8 / r.unit
	from, to = span(r.start, max(r.end, -int64(n)), n)
	return from * r.unit, to * r.unit
}

// byBitRange makes the size of a command whose range starts at Args[at].
func byBitRange(at int) func(*Call) int {
	return func(c *Call) int {
		r, _ := parseBitRange(c.Args[at:])
		from, to := r.within(c.Tx.Get(c.Args[1]).Bytes())
		return (to - from) / 8 / bytesPerMember
	}
}

// rangeOfBits returns the string, and the range that starts at Args[at].
func (c *Call) rangeOfBits(at int) (v store.Value, r bitRange, ok bool) {
	r, errText := parseBitRange(c.Args[at:])
	if errText != "" {
		return v, r, c.fail(errText)
	}
	v, ok = c.str()
	return v, r, ok
}

func bitCount(c *Call) {
	v, r, ok := c.rangeOfBits(2)
	if !ok {
		return
	}
	from, to := r.within(v.Bytes())
	if from == to || r.start < 0 && r.end < r.start {
		c.count(0)
		return
	}
	s := v.Bytes()[from/8 : (to+7)/8]
	c.count(countOnes(s) - bits.OnesCount8(s[0]>>(8-from%8)) - bits.OnesCount8(s[len(s)-1]<<((to-1)%8+1)))
}

func countOnes(s []byte) (n int) {
	ones := func(word []byte) int { return bits.OnesCount64(binary.LittleEndian.Uint64(word)) }
	for ; len(s) >= 32; s = s[32:] {
		n += ones(s) + ones(s[8:]) + ones(s[16:]) + ones(s[24:])
	}
	for _, b := range s {
		n += bits.OnesCount8(b)
	}
	return n
}

func bitPos(c *Call) {
	bit, ok := c.integer(c.Args[2])
	if !ok || bit != 0 && bit != 1 && !c.fail("ERR The bit argument must be 1 or 0.") {
		return
	}
	v, r, ok := c.rangeOfBits(3)
	if !ok {
		return
	}
	from, to := r.within(v.Bytes())
	switch at := findBit(v.Bytes(), from, to, bit == 1); {
	case !v.Exists():
		c.Out.Int(-bit)
	case at < to, bit == 0 && from < to && len(c.Args) < 5: // with no end given, the zeros past the string count
		c.count(at)
	default:
		c.Out.Int(-1)
	}
}

var noBits, allBits = make([]byte, 512), bytes.Repeat([]byte{0xff}, 512)

// findBit returns the first bit in a range that is on, or off, or else the range's end.
func findBit(s []byte, from, to int, on bool) int {
	others := noBits
	if !on {
		others = allBits
	}
	for at := from; at < to; at++ {
		for n := len(others); n > 0 && at%8 == 0; n /= 8 { // pass over long runs, then short ones
			for at+8*n < to && bytes.HasPrefix(s[at/8:], others[:n]) {
				at += 8 * n
			}
		}
		if (s[at/8]&maskOf(at) != 0) == on {
			return at
		}
	}
	return to
}

// foldBits combines a string into the start of a result, by OR or else by AND.
func foldBits(result, s []byte, or bool) {
	order := binary.LittleEndian
	for ; len(s) >= 32 && len(result) >= 32; result, s = result[32:], s[32:] {
		for i := 0; i < 32; i += 8 {
			order.PutUint64(result[i:], fold(order.Uint64(result[i:]), order.Uint64(s[i:]), or))
		}
	}
	for i, b := range s {
		result[i] = fold(result[i], b, or)
	}
}

func fold[T byte | uint64](a, b T, or bool) T {
	if or {
		return a | b
	}
	return a & b
}

// combineBits returns the result of a BITOP, which is as long as the longest source.
func combineBits(op []byte, sources [][]byte) []byte {
	slices.SortFunc(sources, func(a, b []byte) int { return len(a) - len(b) })
	first, result := sources[0], make([]byte, len(sources[len(sources)-1]))
	if Is(op, "not") {
		for at := 0; at < len(first); {
			at += subtle.XORBytes(result[at:], first[at:], allBits)
		}
		return result
	}
	copy(result, first)
	for _, s := range sources[1:] {
		switch {
		case Is(op, "and"):
			foldBits(result, s[:len(first)], false)
		case Is(op, "or"):
			foldBits(result, s, true)
		default:
			subtle.XORBytes(result, result, s)
		}
	}
	return result
}

func bitOp(c *Call) {
	switch op := c.Args[1]; {
	case Is(op, "not") && len(c.Args) > 4:
		c.fail("ERR BITOP NOT must be called with a single source key.")
		return
	case !Is(op, "and") && !Is(op, "or") && !Is(op, "xor") && !Is(op, "not"):
		c.fail(ErrTextSyntax)
		return
	}
	var sources [][]byte
	total := 0
	for _, key := range c.Args[3:] {
		v, ok := c.lookup(key, record.String)
		if !ok {
			return
		}
		sources, total = append(sources, v.Bytes()), total+v.Len()
	}
	if total > maxSourceBytes {
		c.fail("ERR the sources hold more than 16 GiB")
		return
	}
	result := combineBits(c.Args[1], sources)
	if c.count(len(result)); len(result) == 0 {
		c.Tx.Delete(c.Args[2])
	} else {
		c.Tx.SetString(c.Args[2], result, 0)
	}
}

// bySources is for BITOP, which goes over its sources and then logs and stores as much again.
func bySources(c *Call) int { return 3 * wholeKeys(c) }
