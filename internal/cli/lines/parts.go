package lines

import (
	"iter"
	"slices"
	"unicode/utf8"

	"example.com/baton/changes"
)

// pieceBytes is how much of a string is quoted at once. It is a multiple of 3, which base64 encodes without padding.
const pieceBytes = 48 << 10

// JSONParts yields the line of AppendJSON, without its newline, in parts of under half a megabyte. Each is valid until
// the next.
func JSONParts(e *changes.Event, c *changes.Change) iter.Seq[[]byte] {
	return func(yield func([]byte) bool) {
		wanted := true
		inPieces := func(quote func(b, s []byte) []byte, mayStart func(byte) bool) func(b, s []byte) []byte {
			return func(b, s []byte) []byte {
				for b = append(b, '"'); ; {
					n := min(len(s), pieceBytes)
					for n < len(s) && !mayStart(s[n]) {
						n++
					}
					quoted := quote(b, s[:n])
					b, s = slices.Delete(quoted[:len(quoted)-1], len(b), len(b)+1), s[n:]
					if len(b) >= pieceBytes {
						wanted, b = wanted && yield(b), b[:0]
					}
					if len(s) == 0 {
						return append(b, '"')
					}
				}
			}
		}
		rest := appendJSON(nil, e, c, inPieces(appendString, utf8.RuneStart), inPieces(appendBase64, func(byte) bool { return true }))
		if wanted {
			yield(rest[:len(rest)-1])
		}
	}
}

// LeastBytes is a lower bound on the length of a change's line, which is at most about six times that. It accepts nil.
func LeastBytes(c *changes.Change) int {
	if c == nil {
		return 0
	}
	n := len(c.Key) + len(c.Value) + len(c.Members)
	for _, m := range c.Members {
		n += len(m.Name) + len(m.Value)
	}
	for element := range Strings(c) {
		n += 1 + len(element)
	}
	return n
}
