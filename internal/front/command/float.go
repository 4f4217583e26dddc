package command

import (
	"bytes"
	"errors"
	"math"
	"math/big"
	"strconv"
	"strings"
	"unsafe"
)

// maxFloatBytes is Redis's bound on the text of a number.
const maxFloatBytes = 5 << 10

// strtod reads all of arg as C does, but refuses NaN. A number out of range
// is rounded to zero or infinity, and is not inRange.
func strtod(arg []byte) (f float64, inRange, ok bool) {
	if len(arg) >= maxFloatBytes {
		return 0, false, false
	}
	text, exponent := view(arg), "eE"
	if strings.ContainsAny(text, "xX") {
		if exponent = "pP"; !strings.ContainsAny(text, exponent) {
			text += "p0" // Go insists on the exponent of a hexadecimal number
		}
	}
	f, err := strconv.ParseFloat(text, 64)
	if errors.Is(err, strconv.ErrSyntax) || math.IsNaN(f) || strings.Contains(text, "_") {
		return 0, false, false
	}
	if f == 0 {
		i := strings.IndexAny(text, exponent)
		return f, i < 0 || strings.Trim(text[:i], "+-0.xX") == "", true
	}
	return f, err == nil, true
}

func parseFloat(arg []byte) (float64, bool) {
	f, inRange, ok := strtod(arg)
	return f, ok && inRange
}

// view returns b as a string that shares its memory.
func view(b []byte) string { return unsafe.String(unsafe.SliceData(b), len(b)) }

// Redis adds floats as x86 long doubles and prints 17 decimals, which is why
// 0.1 plus 0.2 is 0.3 there. Doubles would give other digits.
const (
	longDoubleBits        = 64
	longDoubleMaxExponent = 16384
	longDoubleMinExponent = -16444
)

func parseLongDouble(arg []byte) (*big.Float, bool) {
	f, inRange, ok := strtod(arg)
	if !ok {
		return nil, false
	}
	if inRange && math.IsInf(f, 0) {
		return big.NewFloat(f), true
	}
	x, _, err := big.ParseFloat(string(arg), 0, longDoubleBits, big.ToNearestEven)
	if err != nil || x.IsInf() {
		return nil, false
	}
	exponent := x.MantExp(nil)
	return x, longDoubleMinExponent <= exponent && exponent <= longDoubleMaxExponent
}

// addLongDoubles returns the text of a+b, or false if that is not finite.
func addLongDoubles(a, b *big.Float) ([]byte, bool) {
	if a.IsInf() || b.IsInf() {
		return nil, false
	}
	sum := new(big.Float).SetPrec(longDoubleBits).Add(a, b)
	if sum.MantExp(nil) > longDoubleMaxExponent {
		return nil, false
	}
	text := bytes.TrimSuffix(bytes.TrimRight(sum.Append(nil, 'f', 17), "0"), []byte("."))
	if string(text) == "-0" {
		text = text[1:]
	}
	return text, true
}
