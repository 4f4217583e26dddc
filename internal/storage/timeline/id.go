package timeline

import (
	"cmp"
	"encoding/binary"
	"math"
	"strconv"
	"strings"
)

// ID names an entry. Its zero value is below all of them.
type ID struct{ Ms, Seq uint64 }

// MaxID is the highest.
var MaxID = ID{math.MaxUint64, math.MaxUint64}

// IDBytes is the size of an ID's binary form, which sorts as IDs do and is also Redis's.
const IDBytes = 16

// ReadID undoes AppendBytes.
func ReadID(b []byte) ID {
	if len(b) < IDBytes {
		return ID{}
	}
	return ID{binary.BigEndian.Uint64(b), binary.BigEndian.Uint64(b[8:])}
}

// AppendBytes appends the binary form.
func (id ID) AppendBytes(b []byte) []byte {
	return binary.BigEndian.AppendUint64(binary.BigEndian.AppendUint64(b, id.Ms), id.Seq)
}

// Append appends the text form.
func (id ID) Append(b []byte) []byte {
	return strconv.AppendUint(append(strconv.AppendUint(b, id.Ms, 10), '-'), id.Seq, 10)
}

// ParseID reads "ms-seq", or "ms" with the sequence given.
func ParseID(text []byte, seq uint64) (id ID, ok bool) {
	const longest = 127
	if len(text) > longest {
		return id, false
	}
	first, second, hasSeq := strings.Cut(string(text), "-")
	if id.Ms, ok = parseNumber(first); ok && hasSeq {
		seq, ok = parseNumber(second)
	}
	id.Seq = seq
	return id, ok
}

// parseNumber takes spaces and a plus sign in front, as C's strtoull does.
func parseNumber(text string) (uint64, bool) {
	if text != "" && text[0] < '0' {
		text = strings.TrimPrefix(strings.TrimLeft(text, " \t\n\v\f\r"), "+")
	}
	n, err := strconv.ParseUint(text, 10, 64)
	return n, err == nil
}

// Compare orders IDs.
func (id ID) Compare(other ID) int {
	return cmp.Or(cmp.Compare(id.Ms, other.Ms), cmp.Compare(id.Seq, other.Seq))
}

// Before reports whether id is the lower.
func (id ID) Before(other ID) bool { return id.Compare(other) < 0 }

// Next returns the ID above, if there is one.
func (id ID) Next() (ID, bool) {
	if id.Seq == math.MaxUint64 {
		return ID{id.Ms + 1, 0}, id != MaxID
	}
	return ID{id.Ms, id.Seq + 1}, true
}

// Previous returns the ID below, if there is one.
func (id ID) Previous() (ID, bool) {
	if id.Seq == 0 {
		return ID{id.Ms - 1, math.MaxUint64}, id != ID{}
	}
	return ID{id.Ms, id.Seq - 1}, true
}
