package command

import (
	"bytes"

	"example.com/baton/internal/front/resp"
	"example.com/baton/internal/storage/store"
)

// bitField is one GET, SET or INCRBY of a BITFIELD.
type bitField struct {
	offset, width  int // in bits
	signed         bool
	writes, adds   bool
	saturate, fail bool // on an overflow, which otherwise wraps
	operand        int64
}

// parseBitFields returns the error to answer, if any, and the length that the writes give the string at least.
func parseBitFields(args [][]byte) (fields []bitField, length int, errText string) {
	var f bitField
	for len(args) > 0 {
		f.adds = Is(args[0], "incrby")
		f.writes = f.adds || Is(args[0], "set")
		switch {
		case Is(args[0], "overflow") && len(args) > 1:
			f.saturate, f.fail = Is(args[1], "sat"), Is(args[1], "fail")
			if !f.saturate && !f.fail && !Is(args[1], "wrap") {
				return nil, 0, "ERR Invalid OVERFLOW type specified"
			}
			args = args[2:]
			continue
		case f.writes && len(args) > 3, Is(args[0], "get") && len(args) > 2:
		default:
			return nil, 0, ErrTextSyntax
		}
		if errText = f.place(args[1], args[2]); errText != "" {
			return nil, 0, errText
		}
		if args = args[3:]; f.writes {
			var ok bool
			if f.operand, ok = resp.ParseInt(args[0]); !ok {
				return nil, 0, ErrTextNotInteger
			}
			length, args = max(length, (f.offset+f.width+7)/8), args[1:]
		}
		fields = append(fields, f)
	}
	return fields, length, ""
}

// place reads an encoding such as "u8", and an offset in bits or, after "#", in widths.
func (f *bitField) place(encoding, offset []byte) (errText string) {
	sign := encoding[:min(len(encoding), 1)]
	width, _ := resp.ParseInt(encoding[len(sign):])
	if f.width, f.signed = int(width), string(sign) == "i"; width < 1 || width > 64 || !f.signed && (string(sign) != "u" || width == 64) {
		return "ERR Invalid bitfield type. Use something like i16 u8. Note that u64 is not supported but i64 is."
	}
	offset, scaled := bytes.CutPrefix(offset, []byte("#"))
	n, ok := resp.ParseInt(offset)
	if ok = ok && 0 <= n && n < readableBits; scaled {
		n *= width
	}
	if f.offset = int(n); !ok || n >= readableBits || f.writes && n+width > writableBits {
		return errBitOffset
	}
	return ""
}

// wrap returns the number that the field's width keeps of some bits.
func (f *bitField) wrap(bits uint64) int64 {
	spare := 64 - f.width
	if f.signed {
		return int64(bits<<spare) >> spare
	}
	return int64(bits << spare >> spare)
}

func (f *bitField) read(s []byte) int64 {
	var bits uint64
	for at := f.offset; at < f.offset+f.width; at++ {
		bits = bits<<1 | uint64(byteAt(s, at/8)>>(7-at%8)&1)
	}
	return f.wrap(bits)
}

// written returns the bytes from offset/8 on as they are with n in the field, in buf's memory.
func (f *bitField) written(buf, s []byte, n int64) []byte {
	for i := f.offset / 8; i*8 < f.offset+f.width; i++ {
		buf = append(buf, byteAt(s, i))
	}
	for at := f.offset%8 + f.width - 1; at >= f.offset%8; at, n = at-1, n>>1 {
		buf[at/8] = buf[at/8]&^maskOf(at) | byte(n&1)*maskOf(at)
	}
	return buf
}

// result returns what a write makes of the field, or false if it fails.
func (f *bitField) result(old int64) (n int64, ok bool) {
	n, ok = f.operand, true
	if f.adds {
		n, ok = add(old, n)
	}
	if wrapped := f.wrap(uint64(n)); ok && wrapped == n || !f.saturate && !f.fail {
		return wrapped, true
	}
	least, most := int64(0), f.wrap(^uint64(0))
	if f.signed {
		least = -1 << (f.width - 1)
		most = ^least
	}
	if f.operand < 0 && (f.adds || f.signed) { // Redis takes a SET's negative number for a huge unsigned one
		return least, f.saturate
	}
	return most, f.saturate
}

// editsInPlace reports whether so many fields are logged one by one. If not, the string is logged once, whole.
func (c *Call) editsInPlace(v store.Value, fields, length int) bool {
	const loggedBytes = 8 // for each, a quarter of what a change takes beside its key
	return c.Tx.OverwritesInPlace(v, length, fields*loggedBytes+(fields-1)*len(c.Args[1])/4, store.LongBitmapBytes)
}

// byBitFields is for BITFIELD.
func byBitFields(c *Call) int {
	fields, length, _ := parseBitFields(c.Args[2:])
	v := c.Tx.Get(c.Args[1])
	if length > 0 && !c.editsInPlace(v, len(fields), length) {
		return max(len(v.Bytes()), length) / bytesPerMember
	}
	return max(0, length-len(v.Bytes())) / bytesPerMember
}

// bitFields makes BITFIELD and BITFIELD_RO.
func bitFields(mayWrite bool) func(*Call) {
	return func(c *Call) {
		fields, length, errText := parseBitFields(c.Args[2:])
		if length > 0 && !mayWrite {
			errText = "ERR BITFIELD_RO only supports the GET subcommand"
		}
		if errText != "" {
			c.fail(errText)
		} else if v, ok := c.str(); ok {
			c.runBitFields(v, fields, length)
		}
	}
}

func (c *Call) runBitFields(v store.Value, fields []bitField, length int) {
	key, s := c.Args[1], v.Bytes()
	copied, changed := length > 0 && !c.editsInPlace(v, len(fields), length), length > len(s)
	if copied {
		s = make([]byte, max(len(s), length))
		copy(s, v.Bytes())
	}
	write := func(at int, part []byte) {
		if at+len(part) <= len(s) && bytes.Equal(s[at:at+len(part)], part) {
			return
		}
		if changed = true; copied {
			copy(s[at:], part)
			return
		}
		_, _ = c.Tx.Overwrite(key, at, part, store.LongBitmapBytes) // str has checked the type
		s = c.Tx.Get(key).Bytes()
	}
	c.Out.Array(len(fields))
	for _, f := range fields {
		n := f.read(s)
		if f.writes {
			result, ok := f.result(n)
			if !ok {
				c.Out.Null()
				continue
			}
			if write(f.offset/8, f.written(make([]byte, 0, 9), s, result)); f.adds {
				n = result
			}
		}
		c.Out.Int(n)
	}
	if len(s) < length { // even a write that failed makes room for itself
		write(length-1, []byte{0})
	}
	if copied && changed {
		c.Tx.SetString(key, s, v.Deadline())
		c.Tx.Rewrote(key)
	}
}
