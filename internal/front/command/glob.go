package command

import (
	"bytes"
	"slices"
	"strings"
)

// maxPatternBytes bounds a pattern, since matching a name costs more the longer the pattern is.
const maxPatternBytes = 1024

func (c *Call) checkPattern(pattern []byte) bool {
	return len(pattern) <= maxPatternBytes || c.fail("ERR pattern is longer than 1024 bytes")
}

// anyFolded returns a test of whether any of the patterns matches a lower-case name, in any case. Compiling is slow, so it
// fails the command if they are long. One that is too long by itself matches nothing.
func (c *Call) anyFolded(patterns [][]byte) (matches func(name string) bool, ok bool) {
	var globs []*glob
	room := 2 * maxPatternBytes
	for _, pattern := range patterns {
		if len(pattern) > maxPatternBytes {
			continue
		}
		if room -= max(len(pattern), 1); room < 0 {
			return nil, c.fail("ERR the patterns are longer than 2048 bytes in all")
		}
		globs = append(globs, compileGlob(bytes.ToLower(pattern)))
	}
	return func(name string) bool {
		return slices.ContainsFunc(globs, func(g *glob) bool { return g.matches([]byte(name)) })
	}, true
}

// glob is a Redis pattern of *, ?, [sets] and \escapes.
//
// It follows all ways of matching at once: bit i of its state says that the first i items other than stars have
// matched. So a byte of a name costs one step for each 64 items. Retrying from the latest star would cost one for each item.
type glob struct {
	items, words int
	accepts      []uint64 // for each byte, the states that it moves on by one
	stars        []uint64 // the states that any byte keeps
	matchesEmpty bool
}

const maxGlobWords = maxPatternBytes/64 + 1

func globWords(pattern []byte) int { return len(pattern)/64 + 1 }

func compileGlob(pattern []byte) *glob {
	words := globWords(pattern)
	g := &glob{words: words, accepts: make([]uint64, 256*words), stars: make([]uint64, words), matchesEmpty: len(pattern) == 0 || string(pattern) == "*"}
	for len(pattern) > 0 {
		word, bit := g.items/64, uint64(1)<<(g.items%64)
		if pattern[0] == '*' {
			g.stars[word], pattern = g.stars[word]|bit, pattern[1:]
			continue
		}
		from, to := int(pattern[0]), int(pattern[0])
		if strings.IndexByte(`?[\`, pattern[0]) >= 0 {
			from, to = 0, 255
		}
		var rest []byte
		for c := from; c <= to; c++ {
			var ok bool
			if rest, ok = matchByte(pattern, byte(c)); ok {
				g.accepts[c*words+word] |= bit
			}
		}
		pattern, g.items = rest, g.items+1
	}
	return g
}

func (g *glob) matches(name []byte) bool {
	if len(name) == 0 {
		return g.matchesEmpty
	}
	room := [maxGlobWords]uint64{1}
	state, lastWord, last := room[:g.words], g.items/64, uint64(1)<<(g.items%64)
	for _, c := range name {
		if state[lastWord]&g.stars[lastWord]&last != 0 {
			return true
		}
		var carry, alive uint64
		for i, accepted := range g.accepts[int(c)*g.words:][:g.words] {
			moved := state[i] & accepted
			state[i], carry = moved<<1|carry|state[i]&g.stars[i], moved>>63
			alive |= state[i]
		}
		if alive == 0 {
			return false
		}
	}
	return state[lastWord]&last != 0
}

// matchByte matches c against the pattern's first item, and returns what follows that.
func matchByte(p []byte, c byte) (rest []byte, ok bool) {
	switch {
	case len(p) == 0:
		return nil, false
	case p[0] == '\\' && len(p) > 1:
		return p[2:], p[1] == c
	case p[0] != '[':
		return p[1:], p[0] == '?' || p[0] == c
	}
	p, negated := bytes.CutPrefix(p[1:], []byte("^"))
	for len(p) > 0 {
		switch {
		case p[0] == '\\' && len(p) > 1:
			p, ok = p[2:], ok || p[1] == c
		case p[0] == ']':
			return p[1:], ok != negated
		case len(p) > 2 && p[1] == '-':
			p, ok = p[3:], ok || min(p[0], p[2]) <= c && c <= max(p[0], p[2])
		default:
			p, ok = p[1:], ok || p[0] == c
		}
	}
	return p, ok != negated
}
