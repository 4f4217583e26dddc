package script

import (
	"fmt"
	"slices"
	"strconv"
	"strings"

	lua "github.com/yuin/gopher-lua"
)

func stringBuiltins() []builtin {
	edit := func(name string, change func([]byte)) builtin {
		return builtin{name, func(v *vm) int {
			text := v.appendText(nil, v.str(1))
			v.spend(len(text) / textPerStep)
			change(text)
			return v.push(lua.LString(stringOf(text)))
		}}
	}
	shiftCase := func(from, to byte) func([]byte) {
		return func(text []byte) {
			for i, c := range text {
				if c-from < 26 {
					text[i] = c - from + to
				}
			}
		}
	}
	return []builtin{
		{"byte", stringByte},
		{"char", stringChar},
		{"find", func(v *vm) int { return v.find(true) }},
		{"format", stringFormat},
		{"gmatch", stringGMatch},
		{"gsub", stringGSub},
		{"len", func(v *vm) int { return v.pushInt(len(v.str(1))) }},
		edit("lower", shiftCase('A', 'a')),
		{"match", func(v *vm) int { return v.find(false) }},
		{"rep", stringRep},
		edit("reverse", slices.Reverse),
		{"sub", func(v *vm) int { return v.push(v.part(between(v.str(1), v.integer(2), v.integerOr(3, -1)))) }},
		edit("upper", shiftCase('a', 'A')),
	}
}

// part copies a piece of a string. Sharing would keep the whole alive where no census sees it.
func (v *vm) part(s string) lua.LValue {
	v.allocate(stringBytes + len(s))
	return lua.LString(strings.Clone(s))
}

// position turns an index that counts from the end, if negative, into one that counts from 1.
func position(i, length int) int {
	if i < 0 {
		return max(i+length+1, 0)
	}
	return i
}

func between(s string, first, last int) string {
	first, last = max(position(first, len(s)), 1), min(position(last, len(s)), len(s))
	if first > last {
		return ""
	}
	return s[first-1 : last]
}

func stringByte(v *vm) int {
	s, first := v.str(1), v.integerOr(2, 1)
	s = between(s, first, v.integerOr(3, first))
	if len(s) > maxResults {
		v.failf("stack overflow (string slice too long)")
	}
	v.spend(len(s))
	for i := range len(s) {
		v.pushInt(int(s[i]))
	}
	return len(s)
}

func stringChar(v *vm) int {
	text := make([]byte, len(v.args()))
	for i := range text {
		n := v.integer(i + 1)
		if text[i] = byte(n); n != int(text[i]) {
			v.badArg(i+1, "invalid value")
		}
	}
	return v.push(v.text(stringOf(text)))
}

func stringRep(v *vm) int {
	s, n := v.str(1), min(max(v.integer(2), 0), maxMemoryBytes+1)
	v.allocate(stringBytes + len(s)*n)
	return v.push(lua.LString(strings.Repeat(s, n)))
}

func stringFormat(v *vm) int {
	var text []byte
	for format, arg := v.str(1), 1; format != ""; {
		literal, rest, found := strings.Cut(format, "%")
		if text = v.appendText(text, literal); !found {
			break
		}
		if v.spend(2); strings.HasPrefix(rest, "%") {
			text, format = v.appendText(text, "%"), rest[1:]
			continue
		}
		var d directive
		if arg++; arg > len(v.args()) {
			v.badArg(arg, "no value")
		}
		format = d.cut(v, rest)
		text = v.appendText(text, d.format(v, arg))
	}
	return v.push(lua.LString(stringOf(text)))
}

// directive is what follows a % in a format.
type directive struct {
	flags, width, precision string // precision has its point
	verb                    byte
}

func (d *directive) cut(v *vm, s string) (rest string) {
	take := func(set string, most int, problem string) string {
		n := 0
		for n < len(s) && strings.IndexByte(set, s[n]) >= 0 {
			if n++; n > most {
				v.failf("invalid format (%s)", problem)
			}
		}
		taken := s[:n]
		s = s[n:]
		return taken
	}
	const digits, tooLong = "0123456789", "width or precision too long"
	d.flags = take("-+ #0", 5, "repeated flags")
	if d.width = take(digits, 2, tooLong); strings.HasPrefix(s, ".") {
		s = s[1:]
		d.precision = "." + take(digits, 2, tooLong)
	}
	if s == "" {
		v.failf("invalid option '%%' to 'format'")
	}
	d.verb = s[0]
	return s[1:]
}

func (d *directive) format(v *vm, arg int) string {
	printf := func(verb byte, value any) string {
		v.spend(20)
		return fmt.Sprintf("%"+d.flags+d.width+d.precision+string(rune(verb)), value)
	}
	switch d.verb {
	case 'd', 'i':
		return printf('d', truncate(v.number(arg)))
	case 'u', 'o', 'x', 'X':
		v.spend(20)
		return d.unsigned(truncateUnsigned(v.number(arg)))
	case 'e', 'E', 'f', 'g', 'G':
		f := v.number(arg)
		if !isFinite(f) {
			return d.pad(formatNotFinite(f))
		}
		if d.precision == "" {
			d.precision = ".6"
		}
		s := printf(d.verb, f)
		v.spend(8 * len(s))
		return s
	case 'c':
		return d.pad(string([]byte{byte(v.integer(arg))}))
	case 'q':
		v.spend(len(v.str(arg)))
		return `"` + quoter.Replace(v.str(arg)) + `"`
	case 's':
		s := v.str(arg)
		if d.precision != "" {
			most, _ := strconv.Atoi(d.precision[1:])
			s = s[:min(most, len(s))]
		}
		return d.pad(s)
	}
	v.failf("invalid option '%%%c' to 'format'", d.verb)
	return ""
}

// unsigned formats as C does. Unlike fmt, that prints no sign, gives 0 no 0x, and counts the 0x in the width.
func (d *directive) unsigned(n uint64) string {
	has := func(flag string) bool { return strings.Contains(d.flags, flag) }
	verb, flag, prefix := string(rune(d.verb)), "", ""
	switch {
	case verb == "u":
		verb = "d"
	case has("#") && verb == "o":
		flag = "#"
	case has("#") && n != 0:
		prefix = "0" + verb
	}
	digits := fmt.Sprintf("%"+flag+d.precision+verb, n)
	if width, _ := strconv.Atoi(d.width); has("0") && !has("-") && d.precision == "" {
		digits = strings.Repeat("0", max(width-len(prefix)-len(digits), 0)) + digits
	}
	return d.pad(prefix + digits)
}

var quoter = strings.NewReplacer(`"`, `\"`, `\`, `\\`, "\n", "\\\n", "\r", `\r`, "\x00", `\000`)

// pad counts bytes, where fmt would count runes.
func (d *directive) pad(s string) string {
	if d.width == "" {
		return s
	}
	width, _ := strconv.Atoi(d.width)
	padding := strings.Repeat(" ", max(width-len(s), 0))
	if strings.Contains(d.flags, "-") {
		return s + padding
	}
	return padding + s
}
