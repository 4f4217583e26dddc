// Package rdb reads the form in which Redis and Valkey store values, both in their files and in the payloads
// of DUMP, and writes such payloads.
//
// Its input is not trusted. No length is believed before its bytes have arrived, so memory grows only with the
// input, and with the 88 times that LZF can expand it. The bytes of an Item are never overwritten.
package rdb

import (
	"encoding/binary"
	"errors"
	"fmt"
	"io"
	"strconv"
)

// ErrDamaged is wrapped by every error that means "no server wrote these bytes".
var ErrDamaged = errors.New("damaged")

// Unsupported describes a sound value that Baton cannot hold, such as "an array".
type Unsupported string

func (u Unsupported) Error() string { return string(u) }

const (
	// maxItemBytes is the longest string, member or field that Baton holds.
	maxItemBytes = 16 << 20
	// maxPackedBytes bounds a run of packed items, which servers keep to a few KiB unless one item is large.
	maxPackedBytes = 32 << 20
	chunkBytes     = 256 << 10
)

// input cuts bytes into lengths and strings. Its first error sticks, and later calls return zeros.
type input struct {
	src    io.Reader // nil if buf holds everything
	buf    []byte    // buf[pos:] is unread
	pos    int
	passed int64  // the bytes before buf
	sum    uint64 // of those
	err    error

	// While skipping, strings are passed over and read as nil.
	skipping bool
	oversize bool   // a string was too long, which started the skipping
	unpacked uint64 // the length of the strings so far, once expanded
	digits   []byte // holds the integers that have been turned into text
}

func (in *input) fail(err error) {
	if in.err == nil {
		in.err = err
	}
}

func (in *input) damaged(format string, args ...any) {
	if in.err == nil {
		in.err = fmt.Errorf("%w at byte %d: %s", ErrDamaged, in.offset(), fmt.Sprintf(format, args...))
	}
}

func (in *input) offset() int64 { return in.passed + int64(in.pos) }

// fill buffers n unread bytes. Each chunk is new, and at most twice the size of what has arrived.
func (in *input) fill(n int) bool {
	for in.err == nil && len(in.buf)-in.pos < n {
		if in.src == nil {
			in.damaged("it is cut short")
			break
		}
		if len(in.buf) == cap(in.buf) {
			rest := in.buf[in.pos:]
			in.sum, in.passed = checksum(in.sum, in.buf[:in.pos]), in.offset()
			in.buf, in.pos = append(make([]byte, 0, chunkBytes+min(n, 2*len(rest))), rest...), 0
		}
		got, err := io.ReadAtLeast(in.src, in.buf[len(in.buf):cap(in.buf)], 1)
		if in.buf = in.buf[:len(in.buf)+got]; err == io.EOF {
			in.src = nil
		} else {
			in.fail(err)
		}
	}
	return in.err == nil
}

func (in *input) take(n int) []byte {
	if len(in.buf)-in.pos < n && !in.fill(n) || in.err != nil {
		return nil
	}
	in.pos += n
	return in.buf[in.pos-n : in.pos : in.pos]
}

func (in *input) skip(n uint64) {
	for ; n > 0 && in.err == nil; n -= min(n, chunkBytes) {
		in.take(int(min(n, chunkBytes)))
	}
}

func (in *input) byte() byte { return byte(in.little(1)) }

// little reads an unsigned integer of n bytes, the lowest first.
func (in *input) little(n int) (v uint64) {
	for i, b := range in.take(n) {
		v |= uint64(b) << (8 * i)
	}
	return v
}

func (in *input) big(n int) (v uint64) {
	for _, b := range in.take(n) {
		v = v<<8 | uint64(b)
	}
	return v
}

func (in *input) signed(bytes int) int64 {
	unused := 64 - 8*bytes
	return int64(in.little(bytes)<<unused) >> unused
}

// A length's first byte gives its form. Where a string is due, 0xc0 and above stand for other forms of string.
//
//	00xxxxxx    01xxxxxx xxxxxxxx    0x80, 4 bytes    0x81, 8 bytes    (the highest first)
const (
	length14, length32, length64 = 0x40, 0x80, 0x81

	stringInt8, stringInt32, stringLZF = 0xc0, 0xc2, 0xc3
)

func (in *input) length() uint64 { return in.lengthFrom(in.byte()) }

func (in *input) lengthFrom(first byte) uint64 {
	switch {
	case first < length14:
		return uint64(first)
	case first < length32:
		return uint64(first-length14)<<8 | in.big(1)
	case first == length32:
		return in.big(4)
	case first == length64:
		return in.big(8)
	}
	in.damaged("%#x starts no length", first)
	return 0
}

func appendLength(b []byte, n int) []byte {
	switch {
	case n < 1<<6:
		return append(b, byte(n))
	case n < 1<<14:
		return append(b, length14|byte(n>>8), byte(n))
	}
	return binary.BigEndian.AppendUint32(append(b, length32), uint32(n))
}

// counted reads a length, and yields that many times or until an error.
func (in *input) counted(yield func() bool) {
	for n := in.length(); n > 0 && in.err == nil && yield(); n-- {
		continue
	}
}

func (in *input) string() []byte { return in.stringUpTo(maxItemBytes) }

func (in *input) stringUpTo(limit uint64) []byte {
	first := in.byte()
	if stringInt8 <= first && first <= stringInt32 {
		return in.text(in.signed(1 << (first - stringInt8)))
	}
	var stored, size uint64
	if first == stringLZF {
		if stored, size = in.length(), in.length(); stored >= size || size/MaxExpansion > stored {
			in.damaged("%d bytes are no compressed form of %d", stored, size)
		}
	} else {
		stored = in.lengthFrom(first)
		size = stored
	}
	if in.unpacked += min(size, maxPackedBytes); size > limit && !in.skipping {
		in.skipping, in.oversize = true, true
	}
	if in.skipping {
		in.skip(stored)
		return nil
	}
	b := in.take(int(stored))
	if first == stringLZF && in.err == nil {
		if b = expand(b, int(size)); b == nil {
			in.damaged("a compressed string does not expand to its length")
		}
	}
	return b
}

func (in *input) text(n int64) []byte {
	const longest = 20
	if cap(in.digits)-len(in.digits) < longest {
		in.digits = make([]byte, 0, min(2*cap(in.digits)+longest, 4<<10))
	}
	start := len(in.digits)
	in.digits = strconv.AppendInt(in.digits, n, 10)
	return in.digits[start:len(in.digits):len(in.digits)]
}

// MaxExpansion is the most that LZF gains: three bytes can repeat 264.
const MaxExpansion = 88

// expand undoes LZF, or returns nil. A byte below 32 is followed by that many literal bytes, plus one.
// Any other has a length in its top three bits, continued in the next byte if they are all set,
// and the top of a 13-bit distance back into the output.
func expand(src []byte, size int) []byte {
	out := make([]byte, 0, size)
	for len(src) > 1 {
		control := int(src[0])
		if src = src[1:]; control < 32 {
			if control >= len(src) || len(out)+control >= size {
				return nil
			}
			out, src = append(out, src[:control+1]...), src[control+1:]
			continue
		}
		n := control>>5 + 2
		if control>>5 == 7 {
			n, src = n+int(src[0]), src[1:]
		}
		if len(src) == 0 {
			return nil
		}
		from := len(out) - (control&31)<<8 - int(src[0]) - 1
		if src = src[1:]; from < 0 || len(out)+n > size {
			return nil
		}
		for end := len(out) + n; len(out) < end; { // the run may overlap what it adds
			out = append(out, out[from:min(len(out), from+end-len(out))]...)
		}
	}
	if len(src) > 0 || len(out) != size {
		return nil
	}
	return out
}
