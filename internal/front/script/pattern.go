package script

import (
	"strings"

	lua "github.com/yuin/gopher-lua"
)

const (
	maxCaptures     = 32
	maxPatternDepth = 200

	// What a capture's end may be besides an offset.
	stillOpen    = -1
	positionOnly = -2

	noMatch = -1
)

// matcher matches Lua patterns by backtracking, which can take exponential time.
// It therefore pays for every byte that it looks at.
type matcher struct {
	vm         *vm
	subject    string
	start, end int // of the latest match
	count      int
	captures   [maxCaptures]struct{ start, end int }
}

// search finds the first match that starts at from or, unless anchored, later.
func (m *matcher) search(from int, pattern string, anchored bool) bool {
	for m.start = from; m.start <= len(m.subject); m.start++ {
		m.count = 0
		if m.end = m.match(m.start, pattern, 0); m.end != noMatch || anchored {
			return m.end != noMatch
		}
	}
	return false
}

// results returns the captures, or the whole match if there are none.
func (m *matcher) results() []lua.LValue {
	values := make([]lua.LValue, max(m.count, 1))
	for i := range values {
		values[i] = m.result(i)
	}
	return values
}

func (m *matcher) result(i int) lua.LValue {
	c := m.captures[i]
	switch {
	case m.count == 0:
		c.start, c.end = m.start, m.end
	case c.end == positionOnly:
		return lua.LNumber(c.start + 1)
	case c.end == stillOpen:
		m.vm.failf("unfinished capture")
	}
	return m.vm.part(m.subject[c.start:c.end])
}

// match returns where p ends if it matches at i, or noMatch.
func (m *matcher) match(i int, p string, depth int) int {
	if depth++; depth > maxPatternDepth {
		m.vm.failf("pattern too complex")
	}
	for m.vm.spend(1); p != "" && i != noMatch; m.vm.spend(1) {
		switch {
		case p[0] == '(':
			return m.open(i, p[1:], depth)
		case p[0] == ')':
			return m.close(i, p[1:], depth)
		case p == "$":
			return onlyIf(i == len(m.subject), i)
		case strings.HasPrefix(p, "%b"):
			if len(p) < 4 {
				m.vm.failf("unbalanced pattern")
			}
			i, p = m.balanced(i, p[2], p[3]), p[4:]
		case strings.HasPrefix(p, "%f"):
			i, p = m.frontier(i, p[2:])
		case len(p) > 1 && p[0] == '%' && p[1]-'0' <= 9:
			i, p = m.repeated(i, int(p[1])-'1'), p[2:]
		default:
			var item string
			if item, p = m.cutItem(p); p != "" && strings.IndexByte("*+-?", p[0]) >= 0 {
				return m.repeat(i, item, p[0], p[1:], depth)
			}
			i = onlyIf(m.fitsAt(i, item), i+1)
		}
	}
	return i
}

func onlyIf(matched bool, end int) int {
	if matched {
		return end
	}
	return noMatch
}

func (m *matcher) repeat(i int, item string, how byte, rest string, depth int) int {
	if how == '-' {
		for ; ; i++ {
			if end := m.match(i, rest, depth); end != noMatch || !m.fitsAt(i, item) {
				return end
			}
		}
	}
	longest := i
	for (how != '?' || longest == i) && m.fitsAt(longest, item) {
		longest++
	}
	if how == '+' {
		i++
	}
	for ; longest >= i; longest-- {
		if end := m.match(longest, rest, depth); end != noMatch {
			return end
		}
	}
	return noMatch
}

func (m *matcher) open(i int, p string, depth int) int {
	if m.count == maxCaptures {
		m.vm.failf("too many captures")
	}
	c := &m.captures[m.count]
	if c.start, c.end = i, stillOpen; strings.HasPrefix(p, ")") {
		c.end, p = positionOnly, p[1:]
	}
	m.count++
	end := m.match(i, p, depth)
	if end == noMatch {
		m.count--
	}
	return end
}

func (m *matcher) close(i int, p string, depth int) int {
	for n := m.count - 1; n >= 0; n-- {
		if c := &m.captures[n]; c.end == stillOpen {
			c.end = i
			end := m.match(i, p, depth)
			if end == noMatch {
				c.end = stillOpen
			}
			return end
		}
	}
	m.vm.failf("invalid pattern capture")
	return noMatch
}

// repeated matches an earlier capture again.
func (m *matcher) repeated(i, n int) int {
	if n < 0 || n >= m.count || m.captures[n].end == stillOpen {
		m.vm.failf("invalid capture index")
	}
	c := m.captures[n]
	if c.end == positionOnly {
		return noMatch
	}
	m.vm.spend((c.end - c.start) / bytesPerStep)
	return onlyIf(strings.HasPrefix(m.subject[i:], m.subject[c.start:c.end]), i+c.end-c.start)
}

func (m *matcher) balanced(i int, opener, closer byte) int {
	if i == len(m.subject) || m.subject[i] != opener {
		return noMatch
	}
	for depth, j := 1, i+1; j < len(m.subject); j++ {
		switch m.vm.spend(1); m.subject[j] {
		case closer:
			if depth--; depth == 0 {
				return j + 1
			}
		case opener:
			depth++
		}
	}
	return noMatch
}

func (m *matcher) frontier(i int, p string) (end int, rest string) {
	if !strings.HasPrefix(p, "[") {
		m.vm.failf("missing '[' after '%%f' in pattern")
	}
	set, rest := m.cutItem(p)
	var before, after byte
	if i > 0 {
		before = m.subject[i-1]
	}
	if i < len(m.subject) {
		after = m.subject[i]
	}
	return onlyIf(!fits(set, before) && fits(set, after), i), rest
}

// cutItem splits off what matches one byte: a byte, a %class or a [set].
func (m *matcher) cutItem(p string) (item, rest string) {
	n := 1
	switch p[0] {
	case '%':
		if n++; len(p) < n {
			m.vm.failf("malformed pattern (ends with '%%')")
		}
	case '[':
		if strings.HasPrefix(p, "[^") {
			n++
		}
		for first := n; n < len(p) && (n == first || p[n] != ']'); n++ {
			if m.vm.spend(1); p[n] == '%' {
				n++
			}
		}
		if n++; len(p) < n {
			m.vm.failf("malformed pattern (missing ']')")
		}
	}
	return p[:n], p[n:]
}

func (m *matcher) fitsAt(i int, item string) bool {
	m.vm.spend(1 + len(item)/textPerStep)
	return i < len(m.subject) && fits(item, m.subject[i])
}

func fits(item string, c byte) bool {
	switch item[0] {
	case '.':
		return true
	case '%':
		return inClass(item[1], c)
	case '[':
	default:
		return item[0] == c
	}
	set, negated := strings.CutPrefix(item[1:len(item)-1], "^")
	for set != "" {
		var found bool
		switch {
		case set[0] == '%' && len(set) > 1:
			found, set = inClass(set[1], c), set[2:]
		case len(set) > 2 && set[1] == '-':
			found, set = set[0] <= c && c <= set[2], set[3:]
		default:
			found, set = set[0] == c, set[1:]
		}
		if found {
			return !negated
		}
	}
	return negated
}

func inClass(class, c byte) bool {
	letter, digit := c|0x20-'a' < 26, c-'0' <= 9
	var in bool
	switch class | 0x20 {
	case 'a':
		in = letter
	case 'c':
		in = c < ' ' || c == 0x7f
	case 'd':
		in = digit
	case 'l':
		in = c-'a' < 26
	case 'p':
		in = '!' <= c && c <= '~' && !letter && !digit
	case 's':
		in = strings.IndexByte(spaces, c) >= 0
	case 'u':
		in = c-'A' < 26
	case 'w':
		in = letter || digit
	case 'x':
		in = digit || c|0x20-'a' < 6
	case 'z':
		in = c == 0
	default:
		return class == c
	}
	return in == (class >= 'a')
}
