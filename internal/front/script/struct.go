package script

import (
	"encoding/binary"
	"iter"
	"math"
	"math/bits"
	"slices"
	"strings"

	lua "github.com/yuin/gopher-lua"
)

// The struct library lays values out as Redis does on a 64-bit, little-endian machine.

const wordBytes, maxIntegerBytes = 8, 32

func structBuiltins() []builtin {
	return []builtin{{"pack", packStruct}, {"unpack", unpackStruct}, {"size", structSize}}
}

// structField is one letter of a format.
type structField struct {
	letter    byte
	bytes     int // 0 for a string that sets its own length
	alignment int
	bigEndian bool
}

// structFields parses the format in the first argument.
func (v *vm) structFields() iter.Seq[structField] {
	format := v.str(1)
	count := func(otherwise int) int {
		n, digits := 0, 0
		for ; digits < len(format) && '0' <= format[digits] && format[digits] <= '9'; digits++ {
			v.spend(1)
			n = n*10 + int(format[digits]-'0')
			if n > math.MaxInt32 {
				v.failf("integral size overflow")
			}
		}
		format = format[digits:]
		if digits == 0 {
			return otherwise
		}
		return n
	}
	return func(yield func(structField) bool) {
		for f := (structField{alignment: 1}); format != "" && format[0] != 0; {
			v.spend(2)
			f.letter, format = format[0], format[1:]
			switch f.letter {
			case 's':
				f.bytes = 0
			case 'c':
				f.bytes = count(1)
			case 'b', 'B', 'x':
				f.bytes = 1
			case 'h', 'H':
				f.bytes = 2
			case 'f':
				f.bytes = 4
			case 'l', 'L', 'T', 'd':
				f.bytes = wordBytes
			case 'i', 'I':
				f.bytes = count(4)
				if f.bytes > maxIntegerBytes {
					v.failf("integral size %d is larger than limit of %d", f.bytes, maxIntegerBytes)
				}
			case '!':
				f.alignment = count(wordBytes)
				if bits.OnesCount(uint(f.alignment)) != 1 {
					v.failf("alignment %d is not a power of 2", f.alignment)
				}
				continue
			case '<', '>':
				f.bigEndian = f.letter == '>'
				continue
			case ' ':
				continue
			default:
				v.badArg(1, "invalid format option '"+string([]byte{f.letter})+"'")
			}
			if !yield(f) {
				return
			}
		}
	}
}

// padding is how many bytes come between an offset and the field.
func (f structField) padding(offset int) int {
	if f.bytes == 0 || f.letter == 'c' {
		return 0
	}
	n := min(f.bytes, f.alignment)
	return (n - offset&(n-1)) & (n - 1)
}

// appendNumber gives an integer zeros beyond its eighth byte, even a negative one.
func (f structField) appendNumber(out []byte, n float64) []byte {
	word := truncateUnsigned(n)
	switch f.letter {
	case 'f':
		word = uint64(math.Float32bits(float32(n)))
	case 'd':
		word = math.Float64bits(n)
	}
	var b [maxIntegerBytes]byte
	binary.LittleEndian.PutUint64(b[:], word)
	return append(out, f.ordered(b[:f.bytes])...)
}

func (f structField) number(data string) float64 {
	var b [maxIntegerBytes]byte
	f.ordered(b[:copy(b[:], data)])
	word, unused := binary.LittleEndian.Uint64(b[:]), 8*max(0, wordBytes-f.bytes)
	switch f.letter {
	case 'f':
		return float64(math.Float32frombits(uint32(word)))
	case 'd':
		return math.Float64frombits(word)
	case 'b', 'h', 'i', 'l':
		return float64(int64(word) << unused >> unused)
	}
	return float64(word)
}

// ordered turns little-endian bytes into the field's order, or back, in place.
func (f structField) ordered(b []byte) []byte {
	if f.bigEndian {
		slices.Reverse(b)
	}
	return b
}

func packStruct(v *vm) int {
	var out []byte
	next, fields := 2, v.structFields()
	v.push(lua.LNil) // Redis calls the first missing value nil
	for f := range fields {
		out = v.appendText(out, strings.Repeat("\x00", f.padding(len(out))))
		switch f.letter {
		case 'x':
			out = v.appendText(out, "\x00")
			continue
		case 's':
			out = v.appendText(v.appendText(out, v.str(next)), "\x00")
		case 'c':
			s := v.str(next)
			if len(s) < f.bytes {
				v.badArg(next+1, "string too short") // Redis names the next argument too
			} else if f.bytes > 0 {
				s = s[:f.bytes]
			}
			out = v.appendText(out, s)
		default:
			v.allocate(f.bytes)
			out = f.appendNumber(out, v.number(next))
		}
		next++
	}
	return v.push(lua.LString(stringOf(out)))
}

func unpackStruct(v *vm) (results int) {
	fields, data, at := v.structFields(), v.str(2), v.integerOr(3, 1)-1
	if at == -1 {
		v.badArg(3, "offset must be 1 or greater")
	}
	take := func(n int) string {
		if at < 0 || n < 0 || n > len(data)-at {
			v.badArg(2, "data string too short")
		}
		at += n
		return data[at-n : at]
	}
	for f := range fields {
		take(f.padding(at))
		switch part := take(f.bytes); {
		case f.letter == 'x':
		case f.letter == 's':
			end := strings.IndexByte(data[at:], 0)
			if end < 0 {
				v.spend(len(data) / bytesPerStep)
				v.failf("unfinished string in data")
			}
			results += v.push(v.text(strings.Clone(take(end + 1)[:end])))
		case f.letter == 'c' && f.bytes == 0: // the last result is its length, and gives way to it
			n, ok := v.toNumber(v.stack[v.top-1])
			if results == 0 || !ok {
				v.failf("format 'c0' needs a previous size")
			}
			v.stack[v.top-1] = v.text(strings.Clone(take(int(truncate(n)))))
		case f.letter == 'c':
			results += v.push(v.text(strings.Clone(part)))
		default:
			results += v.push(number(f.number(part)))
		}
	}
	return results + v.pushInt(at+1)
}

func structSize(v *vm) int {
	size := 0
	for f := range v.structFields() {
		if f.letter == 's' {
			v.badArg(1, "option 's' has no fixed size")
		} else if f.letter == 'c' && f.bytes == 0 {
			v.badArg(1, "option 'c0' has no fixed size")
		}
		size += f.padding(size) + f.bytes
	}
	return v.pushInt(size)
}
