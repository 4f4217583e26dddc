package script

import (
	"strings"

	lua "github.com/yuin/gopher-lua"
)

// find is string.find, or without positions string.match.
func (v *vm) find(positions bool) int {
	m := matcher{vm: v, subject: v.str(1)}
	pattern := v.str(2)
	from := min(max(position(v.integerOr(3, 1), len(m.subject))-1, 0), len(m.subject))
	v.spend(len(pattern) / textPerStep)
	if positions && (lua.LVAsBool(v.arg(4)) || !strings.ContainsAny(pattern, "^$*+?.([%-")) {
		i := v.indexOf(m.subject[from:], pattern)
		if i < 0 {
			return v.push(lua.LNil)
		}
		return v.push(lua.LNumber(from+i+1), lua.LNumber(from+i+len(pattern)))
	}
	pattern, anchored := strings.CutPrefix(pattern, "^")
	if !m.search(from, pattern, anchored) {
		return v.push(lua.LNil)
	}
	if !positions {
		return v.push(m.results()...)
	}
	return v.push(lua.LNumber(m.start+1), lua.LNumber(m.end)) + v.push(m.results()[:m.count]...)
}

// indexOf is strings.Index, and pays for it. That can take quadratic time for a long text, so such a one is sought by a
// rolling hash, and each comparison is paid for first.
func (v *vm) indexOf(subject, text string) int {
	const shortBytes, base = 32, 0x9e3779b97f4a7c15
	if len(text) <= shortBytes {
		before, _, found := strings.Cut(subject, text)
		if v.spend(len(before) / textPerStep); !found {
			return -1
		}
		return len(before)
	}
	want, hash, power := uint64(0), uint64(0), uint64(1)
	for i := range len(text) {
		want, power = want*base+uint64(text[i]), power*base
	}
	for end := range len(subject) {
		start := end + 1 - len(text)
		if hash = hash*base + uint64(subject[end]); start > 0 {
			hash -= power * uint64(subject[start-1])
		}
		if start < 0 || hash != want {
			continue
		}
		if v.spend(len(text) / bytesPerStep); subject[start:end+1] == text {
			v.spend(start / textPerStep)
			return start
		}
	}
	v.spend(len(subject) / textPerStep)
	return -1
}

func stringGMatch(v *vm) int {
	subject, pattern, from := v.str(1), v.str(2), 0
	v.allocate(4 * functionBytes)
	// The strings are upvalues as well, so that a census finds them.
	return v.push(newBuiltin(builtin{"gmatch", func(v *vm) int {
		m := matcher{vm: v, subject: subject}
		if !m.search(from, pattern, false) {
			return 0
		}
		from = max(m.end, m.start+1)
		return v.push(m.results()...)
	}}, v.arg(1), v.arg(2)))
}

func stringGSub(v *vm) int {
	m := matcher{vm: v, subject: v.str(1)}
	pattern, anchored := strings.CutPrefix(v.str(2), "^")
	replacement, most := v.arg(3), v.integerOr(4, len(m.subject)+1)
	if t := replacement.Type(); t != lua.LTTable && t != lua.LTFunction && !lua.LVCanConvToString(replacement) {
		v.badArg(3, "string/function/table expected")
	}
	var text []byte
	copied, n := 0, 0
	for from := 0; n < most && m.search(from, pattern, anchored); from = max(m.end, m.start+1) {
		text = m.replace(v.appendText(text, m.subject[copied:m.start]), replacement)
		if copied, n = m.end, n+1; anchored {
			break
		}
	}
	return v.push(lua.LString(stringOf(v.appendText(text, m.subject[copied:]))), lua.LNumber(n))
}

// replace appends what stands in for the latest match.
func (m *matcher) replace(text []byte, replacement lua.LValue) []byte {
	v, whole := m.vm, m.subject[m.start:m.end]
	if template, ok := v.toString(replacement); ok {
		for template != "" {
			literal, rest, _ := strings.Cut(template, "%")
			v.spend(2)
			if text = v.appendText(text, literal); rest == "" {
				break
			}
			piece := rest[:1]
			if c := rest[0]; c == '0' {
				piece = whole
			} else if '1' <= c && c <= '9' {
				if int(c-'1') >= max(m.count, 1) {
					v.failf("invalid capture index")
				}
				held := v.held
				piece, _ = v.toString(m.result(int(c - '1')))
				v.held = held // only its copy in the text lives on
			}
			text, template = v.appendText(text, piece), rest[1:]
		}
		return text
	}
	held := v.held
	var value lua.LValue
	if replacement.Type() == lua.LTTable {
		value = v.index(replacement, m.result(0))
	} else {
		value = v.call(replacement, m.results()...)
	}
	if v.held = held; lua.LVIsFalse(value) {
		return v.appendText(text, whole)
	}
	piece, ok := v.toString(value)
	if !ok {
		v.failf("invalid replacement value (a %s)", value.Type())
	}
	return v.appendText(text, piece)
}
