package command

import "bytes"

// maxPatternBytes bounds a pattern, since matching a name can cost the product of their lengths.
const maxPatternBytes = 1024

func (c *Call) checkPattern(pattern []byte) bool {
	return len(pattern) <= maxPatternBytes || c.fail("ERR pattern is longer than 1024 bytes")
}

// matchesFolded matches a lower-case name in any case.
func matchesFolded(pattern []byte, name string) bool {
	return len(pattern) <= maxPatternBytes && matches(bytes.ToLower(pattern), []byte(name))
}

// matches reports whether name fits a Redis pattern of *, ?, [sets] and \escapes.
// Only the latest star is ever retried, so no pattern takes exponential time.
func matches(pattern, name []byte) bool {
	if len(name) == 0 {
		return len(pattern) == 0 || string(pattern) == "*"
	}
	var afterStar, retry []byte
	for len(name) > 0 {
		if len(pattern) > 0 && pattern[0] == '*' {
			if pattern = pattern[1:]; len(pattern) == 0 {
				return true
			}
			afterStar, retry = pattern, name
		} else if rest, ok := matchByte(pattern, name[0]); ok {
			pattern, name = rest, name[1:]
		} else if afterStar != nil {
			retry = retry[1:]
			pattern, name = afterStar, retry
		} else {
			return false
		}
	}
	return len(bytes.TrimLeft(pattern, "*")) == 0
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
