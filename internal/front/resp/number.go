package resp

import (
	"bytes"
	"math"
	"strconv"
)

// ParseInt reads an integer as strictly as Redis does: no plus sign, space or leading zero.
func ParseInt(b []byte) (int64, bool) {
	digits, negative := b, len(b) > 0 && b[0] == '-'
	if negative {
		digits = b[1:]
	}
	if len(digits) == 0 || len(digits) > 19 || digits[0] == '0' && len(b) > 1 {
		return 0, false
	}
	var n uint64
	for _, c := range digits {
		if c-'0' > 9 {
			return 0, false
		}
		n = n*10 + uint64(c-'0')
	}
	switch {
	case negative && n <= 1<<63:
		return -int64(n), true
	case n < 1<<63:
		return int64(n), true
	}
	return 0, false
}

// AppendFloat appends the shortest text that reads back as f, laid out as Redis does.
func AppendFloat(b []byte, f float64) []byte {
	switch {
	case math.IsNaN(f):
		return append(b, "nan"...)
	case math.IsInf(f, 1):
		return append(b, "inf"...)
	case math.IsInf(f, -1):
		return append(b, "-inf"...)
	case f != 0 && math.Abs(f) <= 1<<62 && f == math.Trunc(f):
		return strconv.AppendInt(b, int64(f), 10)
	}
	var room [32]byte
	text := strconv.AppendFloat(room[:0], f, 'e', -1, 64)
	e := bytes.IndexByte(text, 'e')
	exponent, _ := strconv.Atoi(string(text[e+1:]))
	decimals := 0
	if point := bytes.IndexByte(text, '.'); point >= 0 {
		decimals = e - point - 1
	}
	// scale is the power of ten of the last digit.
	if scale := exponent - decimals; -7 < scale && scale < 8 || scale < 0 && -4 < exponent && exponent < 4 {
		return strconv.AppendFloat(b, f, 'f', -1, 64)
	}
	return strconv.AppendInt(append(b, text[:e+2]...), int64(max(exponent, -exponent)), 10)
}
