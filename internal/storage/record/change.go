package record

import (
	"bytes"
	"encoding/binary"
	"errors"
	"iter"
)

// ErrMalformed reports bytes that are not a record or a change.
var ErrMalformed = errors.New("malformed record")

// Op is what a change does to its key.
type Op uint8

// The ops. Changes are effects, never commands.
const (
	Put    Op = iota + 1 // replaces the key's value and deadline
	Patch                // changes part of an existing collection, and keeps its deadline
	Touch                // replaces the deadline
	Delete               // removes the key
	Expire               // removes the key at its deadline; carries the last value if that is small
	Clear                // removes every key of the partition

	// Consumers get the ops below only if they ask for them.

	Overwrite    // changes part of an existing string, and keeps its deadline
	Cut          // removes a run of a sorted set's members or a timeline's rows, without naming them all
	TouchFields  // replaces the deadlines of some of a hash's fields, which a Put or Patch of a field takes away
	ExpireFields // removes some of a hash's fields at their deadlines; a Delete follows if they were the last
	Rename       // gives the key the value and deadlines of the key that its value names, whose Delete follows
	Evict        // removes the key to make room

	LastOp Op = iota
)

// Ops is a set of ops, and perhaps the type Timeline. The zero value has what every consumer knows.
type Ops uint16

const withTimelines Ops = 1 // no op has that bit

// HasTimelines reports whether the set has that type.
func (s Ops) HasTimelines() bool { return s&withTimelines != 0 }

// Takes reports whether the set has all that a change needs. A timeline's Cut is given as a Patch.
func (s Ops) Takes(c *Change) bool {
	if c.Type == Timeline {
		return s.HasTimelines() && (c.Op != Rename || s.Has(Rename))
	}
	return s.Has(c.Op)
}

// Has reports whether the set has an op.
func (s Ops) Has(o Op) bool { return o <= Clear || s&(1<<o) != 0 }

// With adds the op or type that has a name, if any has.
func (s Ops) With(name []byte) Ops {
	if bytes.EqualFold(name, []byte(Timeline.String())) {
		return s | withTimelines
	}
	for o := Put; o <= LastOp; o++ {
		if bytes.EqualFold(name, []byte(o.String())) {
			s |= 1 << o
		}
	}
	return s
}

var opNames = [...]string{
	Put: "put", Patch: "patch", Touch: "touch", Delete: "delete", Expire: "expire", Clear: "clear",
	Overwrite: "overwrite", Cut: "cut", TouchFields: "touch-fields", ExpireFields: "expire-fields", Rename: "rename",
	Evict: "evict",
}

func (o Op) String() string { return opNames[o] }

// Type is the type of a change's value.
type Type uint8

// The types. None marks a change that carries no value.
const (
	None Type = iota
	String
	Hash
	Set
	SortedSet
	List
	Timeline // what Redis calls a stream. Consumers get it only if they ask for it.

	LastType = Timeline
)

var typeNames = [...]string{"none", "string", "hash", "set", "zset", "list", "stream"}

// String returns the name that Redis's TYPE gives.
func (t Type) String() string { return typeNames[t] }

// MaxExpireValueBytes is the largest value that an Expire carries.
const MaxExpireValueBytes = 64 << 10

// Change is one effect on one key. Lengths and the deadline are uvarints:
//
//	| op<<4 + type | key length | key | deadline | value length | value |
//
// A string's value is its bytes. A hash, set or sorted set is a run of members
// (see AppendMember), of which a Patch holds only those that changed. A list is
// a run of elements (see AppendElement), and its Patch is a splice: AppendSplice,
// then the elements to insert. An Overwrite has an Overwriting, and a Cut a splice that inserts nothing.
// A timeline is a run of members too (package timeline), and its Cut has the first and last names to go, as elements.
// The ops on fields are in fields.go. A Rename has the type and deadline of the key that it moves.
type Change struct {
	Op       Op
	Type     Type
	Key      []byte
	Deadline int64 // Unix milliseconds, or 0 for none; not set by Patch, Delete or Clear
	Value    []byte
}

// GivenOp is the op that consumers see.
func (c *Change) GivenOp() Op {
	if c.Type == Timeline && c.Op == Cut {
		return Patch
	}
	return c.Op
}

// Append appends c's encoding to b.
func (c *Change) Append(b []byte) []byte {
	b = append(b, byte(c.Op)<<4|byte(c.Type))
	b = AppendElement(b, c.Key)
	b = binary.AppendUvarint(b, uint64(c.Deadline))
	return AppendElement(b, c.Value)
}

// Cut sets c to the first change in b, whose memory it shares, and returns what follows.
func (c *Change) Cut(b []byte) (rest []byte, err error) {
	const leastBytes = 4
	if len(b) < leastBytes {
		return nil, ErrMalformed
	}
	c.Op, c.Type = Op(b[0]>>4), Type(b[0]&15)
	keyBytes, at := uint64(b[1]), 2
	if keyBytes >= 0x80 {
		keyBytes, at = uvarintAt(b, 1)
	}
	if c.Op < Put || c.Op > LastOp || c.Type > LastType || at < 0 || keyBytes >= uint64(len(b)-at) {
		return nil, ErrMalformed
	}
	end := at + int(keyBytes)
	c.Key = b[at:end:end]
	deadline, at := uint64(0), end+1
	if b[end] != 0 {
		deadline, at = uvarintAt(b, end)
	}
	c.Deadline = int64(deadline)
	valueBytes, at := uvarintAt(b, at)
	if at < 0 || valueBytes > uint64(len(b)-at) {
		return nil, ErrMalformed
	}
	end = at + int(valueBytes)
	c.Value = b[at:end:end]
	return b[end:], nil
}

// AppendElement appends e behind its length.
func AppendElement(b, e []byte) []byte {
	return append(binary.AppendUvarint(b, uint64(len(e))), e...)
}

// CutElement undoes AppendElement.
func CutElement(b []byte) (e, rest []byte, err error) {
	n, head := uvarintAt(b, 0)
	if head < 0 || n > uint64(len(b)-head) {
		return nil, nil, ErrMalformed
	}
	return b[head:][:n:n], b[head:][n:], nil
}

// Member is one member of a hash, set or sorted set. A set's values are empty,
// and a sorted set's are the score's eight IEEE 754 bytes, little-endian.
type Member struct {
	Name, Value []byte
	Removed     bool // only in a Patch
}

// AppendMember appends the name as an element, then 0 for a removal or else the
// value's length plus one, then the value.
func AppendMember(b []byte, m Member) []byte {
	b = AppendElement(b, m.Name)
	if m.Removed {
		return append(b, 0)
	}
	return append(binary.AppendUvarint(b, uint64(len(m.Value))+1), m.Value...)
}

// CutMember undoes AppendMember.
func CutMember(b []byte) (m Member, rest []byte, err error) {
	if m.Name, b, err = CutElement(b); err != nil {
		return m, nil, err
	}
	n, b, err := cutUvarint(b)
	if err != nil || n > uint64(len(b))+1 {
		return m, nil, ErrMalformed
	}
	if m.Removed = n == 0; m.Removed {
		return m, b, nil
	}
	m.Value = b[: n-1 : n-1]
	return m, b[n-1:], nil
}

// Members yields those in a run that is known to be good.
func Members(run []byte) iter.Seq[Member] {
	return func(yield func(Member) bool) {
		for len(run) > 0 {
			var m Member
			if m, run, _ = CutMember(run); !yield(m) {
				return
			}
		}
	}
}

// AppendSplice starts a list's Patch, which removes count elements from index start.
func AppendSplice(b []byte, start, count uint64) []byte {
	return binary.AppendUvarint(binary.AppendUvarint(b, start), count)
}

// CutSplice undoes AppendSplice. The rest is the elements to insert at start.
func CutSplice(b []byte) (start, count uint64, rest []byte, err error) {
	if start, b, err = cutUvarint(b); err != nil {
		return 0, 0, nil, err
	}
	count, rest, err = cutUvarint(b)
	return start, count, rest, err
}

// CutEnds reads a timeline's Cut.
func CutEnds(b []byte) (first, last []byte, err error) {
	if first, b, err = CutElement(b); err == nil {
		last, b, err = CutElement(b)
	}
	if err != nil || len(b) > 0 {
		return nil, nil, ErrMalformed
	}
	return first, last, nil
}
