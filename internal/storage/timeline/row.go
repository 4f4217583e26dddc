// Package timeline is the home of what Redis calls a stream: entries in the order of their ids, and groups of readers
// that share them out. "Stream" already means a stream of changes here.
//
// All of a timeline's state is rows, which the store keeps in the order of their names and logs as it does a hash's
// fields. So each command logs only effects, and nothing that copies, saves or undoes data needs to know what they mean.
// See journal/timelines.md.
package timeline

import (
	"encoding/binary"
	"iter"

	"example.com/baton/internal/storage/record"
	"example.com/baton/internal/storage/store"
)

// Kind is the first byte of a row's name. Rows of an earlier kind never depend on those of a later one.
type Kind uint8

// The kinds, with the rest of the name and then the value. A name inside another has a length of two bytes in front,
// unless it is the end. Numbers in values are varints.
const (
	Entry    Kind = iota // id: how many strings, then each field and its value as elements
	Head                 // nothing: the last id given, the highest deleted, how many entries were ever added
	Group                // group: the last id delivered, how many entries it has read
	Consumer             // group, consumer: when it was last seen, and last given an entry
	Pending              // group, id: when the entry was last delivered, how often, to which consumer
	Owned                // group, consumer, id: nothing. It is the index of a consumer's Pending rows.
)

// Limits that callers check before they write.
const (
	// MaxNameBytes is for a group or a consumer, whose names each pending entry repeats.
	MaxNameBytes = 1 << 10
	// MaxEntryBytes is for an entry's Fields.
	MaxEntryBytes = store.MaxValueBytes
)

// None is a Count or a time that is not known, or has not been.
const None = -1

// Row has the fields that its kind lists.
type Row struct {
	Kind            Kind
	Group, Consumer []byte
	ID, MaxDeleted  ID
	Count           int64
	// The times are in milliseconds of the steady clock. A delivery's is SeenMs.
	SeenMs, ActiveMs int64
	Fields           Fields
}

// Fields is the value of an entry.
type Fields []byte

// AppendFields encodes fields and their values, which alternate.
func AppendFields(b []byte, strings [][]byte) Fields {
	b = binary.AppendUvarint(b, uint64(len(strings)))
	for _, s := range strings {
		b = record.AppendElement(b, s)
	}
	return b
}

// Len counts the fields and the values.
func (f Fields) Len() int {
	n, _ := binary.Uvarint(f)
	return int(n)
}

// All yields each field, and then its value.
func (f Fields) All() iter.Seq[[]byte] {
	return func(yield func([]byte) bool) {
		_, skip := binary.Uvarint(f)
		for rest := []byte(f[max(skip, 0):]); len(rest) > 0; {
			var s []byte
			if s, rest, _ = record.CutElement(rest); !yield(s) {
				return
			}
		}
	}
}

func appendInner(b, name []byte) []byte {
	return append(binary.BigEndian.AppendUint16(b, uint16(len(name))), name...)
}

// AppendName appends the row's name.
func (r *Row) AppendName(b []byte) []byte {
	switch b = append(b, byte(r.Kind)); r.Kind {
	case Entry:
		return r.ID.AppendBytes(b)
	case Group:
		return append(b, r.Group...)
	case Consumer:
		return append(appendInner(b, r.Group), r.Consumer...)
	case Pending:
		return r.ID.AppendBytes(appendInner(b, r.Group))
	case Owned:
		return r.ID.AppendBytes(appendInner(appendInner(b, r.Group), r.Consumer))
	}
	return b
}

func appendID(b []byte, id ID) []byte {
	return binary.AppendUvarint(binary.AppendUvarint(b, id.Ms), id.Seq)
}

// Value returns the row's value, in b unless it is an entry's.
func (r *Row) Value(b []byte) []byte {
	switch r.Kind {
	case Entry:
		return r.Fields
	case Head:
		return binary.AppendVarint(appendID(appendID(b, r.ID), r.MaxDeleted), r.Count)
	case Group:
		return binary.AppendVarint(appendID(b, r.ID), r.Count)
	case Consumer:
		return binary.AppendVarint(binary.AppendVarint(b, r.SeenMs), r.ActiveMs)
	case Pending:
		return append(binary.AppendVarint(binary.AppendVarint(b, r.SeenMs), r.Count), r.Consumer...)
	}
	return b
}

// Parse returns a row that shares the memory of its name and value. Whatever those lack reads as zero.
func Parse(name, value []byte) (r Row) {
	if len(name) == 0 {
		return r
	}
	rest := reader(name[1:])
	switch r.Kind = Kind(name[0]); r.Kind {
	case Entry:
		r.ID = ReadID(rest)
	case Group:
		r.Group = rest
	case Consumer:
		r.Group = rest.inner()
		r.Consumer = rest
	case Pending, Owned:
		if r.Group = rest.inner(); r.Kind == Owned {
			r.Consumer = rest.inner()
		}
		r.ID = ReadID(rest)
	}
	r.readValue(value)
	return r
}

func (r *Row) readValue(value []byte) {
	switch rest := reader(value); r.Kind {
	case Entry:
		r.Fields = value
	case Head:
		r.ID, r.MaxDeleted, r.Count = rest.id(), rest.id(), rest.signed()
	case Group:
		r.ID, r.Count = rest.id(), rest.signed()
	case Consumer:
		r.SeenMs, r.ActiveMs = rest.signed(), rest.signed()
	case Pending:
		r.SeenMs, r.Count = rest.signed(), rest.signed()
		r.Consumer = rest
	}
}

// Index returns the Owned row of a Pending one.
func (r *Row) Index() Row { return Row{Kind: Owned, Group: r.Group, Consumer: r.Consumer, ID: r.ID} }

type reader []byte

func (r *reader) inner() (name []byte) {
	b := *r
	if len(b) >= 2 {
		end := min(2+int(binary.BigEndian.Uint16(b)), len(b))
		name, *r = b[2:end:end], b[end:]
	}
	return name
}

func (r *reader) unsigned() uint64 {
	n, size := binary.Uvarint(*r)
	*r = (*r)[max(size, 0):]
	return n
}

func (r *reader) signed() int64 {
	n, size := binary.Varint(*r)
	*r = (*r)[max(size, 0):]
	return n
}

func (r *reader) id() ID { return ID{r.unsigned(), r.unsigned()} }
