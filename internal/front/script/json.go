package script

import (
	"encoding/json"
	"strconv"
	"strings"
	"unicode/utf16"
	"unicode/utf8"

	lua "github.com/yuin/gopher-lua"
)

// cjson takes strings as bytes. encoding/json would replace those that are not UTF-8.

func (v *vm) jsonLibrary() *table {
	oneArgument := func(v *vm) {
		if len(v.args()) != 1 {
			v.badArg(1, "expected 1 argument")
		}
	}
	t := v.newLibrary(
		builtin{"encode", func(v *vm) int {
			oneArgument(v)
			return v.push(lua.LString(stringOf(v.appendJSON(nil, v.arg(1), 0))))
		}},
		builtin{"decode", func(v *vm) int {
			oneArgument(v)
			d := decoder{vm: v, text: v.str(1)}
			v.spend(len(d.text) / textPerStep)
			value := d.value(0)
			if d.peek(); d.at < len(d.text) {
				d.expected("the end")
			}
			return v.push(value)
		}},
	)
	for _, b := range jsonSetters() {
		v.define(t, b.name, newBuiltin(b))
	}
	v.define(t, "null", jsonNull{})
	return t
}

// The bytes that JSON writes as a backslash and a letter, and those letters.
const escaped, escapes = "\"\\/\b\f\n\r\t", `"\/bfnrt`

func (v *vm) appendJSON(b []byte, value lua.LValue, depth int) []byte {
	v.spend(3)
	switch value := value.(type) {
	case lua.LString:
		return v.appendQuoted(b, string(value))
	case lua.LNumber:
		return v.appendText(b, v.jsonNumber(float64(value)))
	case lua.LBool:
		return v.appendText(b, value.String())
	case *table:
		if depth++; depth > min(v.json.encodeDepth, maxNesting) {
			v.failf("Cannot serialise, excessive nesting (%d)", depth)
		}
		if n := v.jsonLength(value); n > 0 {
			b = v.appendText(b, "[")
			for i := range n {
				b = v.appendText(v.appendJSON(b, value.item(i+1), depth), ",")
			}
			return append(b[:len(b)-1], ']')
		}
		return v.appendObject(b, value, depth)
	case *function:
		v.failf("Cannot serialise function: type not supported")
	}
	return v.appendText(b, "null")
}

func (v *vm) jsonNumber(f float64) string {
	switch finite := isFinite(f); {
	case finite && v.json.precision != numberDigits:
		v.spend(12)
		return strconv.FormatFloat(f, 'g', v.json.precision, 64)
	case finite || v.json.encodeInvalid == lua.LTrue:
		return v.formatNumber(f)
	case v.json.encodeInvalid == lua.LFalse:
		v.failf("Cannot serialise number: must not be NaN or Inf")
	}
	return "null"
}

// ordinals reports whether a table's keys are all positive integers, and if so the highest and their number.
func (v *vm) ordinals(t *table) (highest float64, count int, ok bool) {
	for key := range v.pairs(t) {
		n, ok := key.(lua.LNumber)
		if !ok || n < 1 || n != lua.LNumber(truncate(float64(n))) {
			return 0, 0, false
		}
		highest, count = max(highest, float64(n)), count+1
	}
	return highest, count, true
}

// jsonLength is the length of a table that is written as an array, or else 0.
func (v *vm) jsonLength(t *table) int {
	highest, count, _ := v.ordinals(t)
	if s := v.json; s.sparseRatio == 0 || highest <= float64(max(s.sparseRatio*count, s.sparseSafe)) {
		return int(highest)
	}
	if v.json.sparseToObject == lua.LFalse {
		v.failf("Cannot serialise table: excessively sparse array")
	}
	return 0
}

func (v *vm) appendObject(b []byte, t *table, depth int) []byte {
	b = v.appendText(b, "{")
	start := len(b)
	for key, value := range v.pairs(t) {
		name, ok := v.toString(key)
		if !ok {
			v.failf("Cannot serialise %s: table key must be a number or string", key.Type())
		}
		if len(b) > start {
			b = append(b, ',')
		}
		b = v.appendJSON(append(v.appendQuoted(b, name), ':'), value, depth)
	}
	return append(b, '}')
}

func (v *vm) appendQuoted(b []byte, s string) []byte {
	const hexDigits = "0123456789abcdef"
	v.allocate(len(s) + len(`"":,`))
	v.spend(len(s) / textPerStep)
	b = append(b, '"')
	for _, c := range bytesOf(s) {
		if c >= ' ' && c != '"' && c != '\\' && c != '/' && c != 0x7f {
			b = append(b, c)
			continue
		}
		v.allocate(len(`u0000`))
		v.spend(1)
		if i := strings.IndexByte(escaped, c); i >= 0 {
			b = append(b, '\\', escapes[i])
		} else {
			b = append(b, '\\', 'u', '0', '0', hexDigits[c>>4], hexDigits[c&15])
		}
	}
	return append(b, '"')
}

type decoder struct {
	vm   *vm
	text string
	at   int
}

// peek passes over space and returns the next byte, or 0 at the end.
func (d *decoder) peek() byte {
	for ; d.at < len(d.text); d.at++ {
		if c := d.text[d.at]; c != ' ' && c != '\t' && c != '\r' && c != '\n' {
			return c
		}
	}
	return 0
}

func (d *decoder) take(word string) bool {
	d.peek()
	found := strings.HasPrefix(d.text[d.at:], word)
	if found {
		d.at += len(word)
	}
	return found
}

func (d *decoder) expected(what string) {
	found := "invalid token"
	if d.peek(); d.at == len(d.text) {
		found = "T_END"
	}
	d.vm.failf("Expected %s but found %s at character %d", what, found, d.at+1)
}

func (d *decoder) value(depth int) lua.LValue {
	d.vm.spend(4)
	switch c := d.peek(); {
	case c == '"':
		return d.quoted()
	case c == '[' || c == '{':
		if d.at++; depth == min(d.vm.json.decodeDepth, maxNesting) {
			d.vm.failf("Found too many nested data structures (%d) at character %d", depth+1, d.at)
		}
		if c == '[' {
			return d.array(depth + 1)
		}
		return d.object(depth + 1)
	case d.take("true"):
		return lua.LTrue
	case d.take("false"):
		return lua.LFalse
	case d.take("null"):
		return jsonNull{}
	}
	end := d.at
	for end < len(d.text) && (inClass('w', d.text[end]) || strings.IndexByte("+-.", d.text[end]) >= 0) {
		end++
	}
	n, ok := d.vm.toNumber(lua.LString(d.text[d.at:end]))
	if !ok || d.vm.json.decodeInvalid == lua.LFalse && !json.Valid(bytesOf(d.text[d.at:end])) {
		d.expected("value")
	}
	d.at = end
	return lua.LNumber(n)
}

func (d *decoder) array(depth int) lua.LValue {
	t := d.vm.newTable(0)
	for n := 1; !d.take("]"); n++ {
		if n > 1 && !d.take(",") {
			d.expected("comma or array end")
		}
		d.vm.set(t, lua.LNumber(n), d.value(depth))
	}
	return t
}

func (d *decoder) object(depth int) lua.LValue {
	t := d.vm.newTable(0)
	for first := true; !d.take("}"); first = false {
		if !first && !d.take(",") {
			d.expected("comma or object end")
		}
		if d.peek() != '"' {
			d.expected("object key string")
		}
		key := d.quoted()
		if !d.take(":") {
			d.expected("colon")
		}
		d.vm.set(t, key, d.value(depth))
	}
	return t
}

func (d *decoder) quoted() lua.LValue {
	var s []byte
	for d.at++; ; {
		n := strings.IndexAny(d.text[d.at:], `"\`)
		if n < 0 {
			d.badString("unexpected end of string", len(d.text))
		}
		d.vm.spend(2)
		s = append(s, d.text[d.at:d.at+n]...)
		if d.at += n; d.text[d.at] == '"' {
			d.at++
			return d.vm.text(stringOf(s))
		}
		s = d.unescape(s)
	}
}

func (d *decoder) badString(problem string, at int) {
	d.vm.failf("Expected value but found %s at character %d", problem, at+1)
}

func (d *decoder) unescape(s []byte) []byte {
	start := d.at
	if rest := d.text[start+1:]; !strings.HasPrefix(rest, "u") {
		i := strings.IndexAny(escapes, rest[:min(len(rest), 1)])
		if i < 0 {
			d.badString("invalid escape code", start)
		}
		d.at += 2
		return append(s, escaped[i])
	}
	r := d.codeUnit()
	if utf16.IsSurrogate(r) {
		if r = utf16.DecodeRune(r, d.codeUnit()); r == utf8.RuneError {
			r = -1
		}
	}
	if r < 0 {
		d.badString("invalid unicode escape code", start)
	}
	return utf8.AppendRune(s, r)
}

// codeUnit reads \uXXXX, or returns -1.
func (d *decoder) codeUnit() rune {
	digits, ok := strings.CutPrefix(d.text[d.at:], `\u`)
	if !ok || len(digits) < 4 {
		return -1
	}
	n, err := strconv.ParseUint(digits[:4], 16, 16)
	if d.at += len(`\uXXXX`); err != nil {
		return -1
	}
	return rune(n)
}
