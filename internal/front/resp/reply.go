package resp

import "bytes"

// Element is the start of a reply: all of a scalar, or the header of an aggregate.
type Element struct {
	Kind byte   // the first byte. RESP2's nulls are given as '_'.
	Text []byte // a scalar's text
	Len  int    // how many replies follow as an aggregate's parts; twice a map's pairs
}

// CutElement reads the first element of b, as a Writer makes them, and returns what follows.
// It returns false if b does not start with a whole element.
func CutElement(b []byte) (e Element, rest []byte, ok bool) {
	if len(b) == 0 {
		return e, nil, false
	}
	switch e.Kind = b[0]; e.Kind {
	case '+', '-', ':', ',', '#', '(', '_':
		e.Text, rest, ok = bytes.Cut(b[1:], []byte("\r\n"))
		return e, rest, ok
	case '$', '=', '*', '%', '~', '>':
	default:
		return e, nil, false
	}
	n, next := cutLength(b, 1)
	switch {
	case next <= 0:
		return e, nil, false
	case n < 0:
		e.Kind = '_'
	case e.Kind == '$' || e.Kind == '=':
		if n+2 > len(b)-next {
			return e, nil, false
		}
		e.Text = b[next : next+n]
		next += n + 2
	case e.Kind == '%':
		e.Len = 2 * n
	default:
		e.Len = n
	}
	return e, b[next:], true
}

// BeginsReply reports whether a reply can start with a byte.
func BeginsReply(b byte) bool { return beginsReply[b] }

var beginsReply = [256]bool{
	'+': true, '-': true, ':': true, ',': true, '#': true, '(': true, '_': true,
	'$': true, '=': true, '*': true, '%': true, '~': true, '>': true,
}

// CutReply splits the first reply from what follows it.
func CutReply(b []byte) (reply, rest []byte, whole bool) {
	rest = b
	for missing := 1; missing > 0; missing-- {
		var e Element
		if e, rest, whole = CutElement(rest); !whole {
			return nil, nil, false
		}
		missing += e.Len
	}
	return b[:len(b)-len(rest)], rest, true
}
