package timeline

import (
	"bytes"
	"iter"
	"math"
	"slices"

	"example.com/baton/internal/storage/record"
	"example.com/baton/internal/storage/store"
)

// View reads a timeline, or a missing key as an empty one. It is valid until the key is next written.
type View struct{ store.Value }

// shortName is room for most names, on the stack.
type shortName [96]byte

// Find fills in a row from the one with its name, if there is one.
func (v View) Find(r *Row) bool {
	var name shortName
	value, ok := v.Get(r.AppendName(name[:0]))
	if ok {
		r.readValue(value)
	}
	return ok
}

// Head returns the row that every timeline has.
func (v View) Head() Row {
	head := Row{Kind: Head}
	v.Find(&head)
	return head
}

// Group returns a group's row.
func (v View) Group(name []byte) (group Row, ok bool) {
	group = Row{Kind: Group, Group: name}
	ok = len(name) <= MaxNameBytes && v.Find(&group)
	return group, ok
}

// Span is a run of rows, by their ranks.
type Span struct{ From, To int }

// Len counts them.
func (s Span) Len() int { return s.To - s.From }

// First keeps at most the first n.
func (s Span) First(n int) Span { return Span{s.From, s.From + min(n, s.Len())} }

// Last keeps at most the last n.
func (s Span) Last(n int) Span { return Span{s.To - min(n, s.Len()), s.To} }

// Between returns the rows that differ from r only in their ids, and have them from first to last.
func (v View) Between(r Row, first, last ID) Span {
	var name shortName
	r.ID = first
	from, _ := v.Seek(r.AppendName(name[:0]))
	r.ID = last
	to, found := v.Seek(r.AppendName(name[:0]))
	if found {
		to++
	}
	return Span{from, max(from, to)}
}

// After returns the rows that differ from r only in their ids, and have higher ones.
func (v View) After(r Row, id ID) Span {
	if first, ok := id.Next(); ok {
		return v.Between(r, first, MaxID)
	}
	return Span{}
}

// OfKind returns all the rows of a kind.
func (v View) OfKind(k Kind) Span {
	if k == Entry {
		end, _ := v.Seek([]byte{byte(Head)})
		return Span{0, end}
	}
	return v.withPrefix([]byte{byte(k)})
}

// InGroup returns a group's Consumer, Pending or Owned rows.
func (v View) InGroup(k Kind, group []byte) Span {
	var name shortName
	return v.withPrefix(appendInner(append(name[:0], byte(k)), group))
}

// OwnedBy returns the index of a consumer's pending entries.
func (v View) OwnedBy(consumer *Row) Span { return v.Between(consumer.Index(), ID{}, MaxID) }

// withPrefix uses up the prefix.
func (v View) withPrefix(prefix []byte) Span {
	from, _ := v.Seek(prefix)
	for prefix[len(prefix)-1] == math.MaxUint8 {
		prefix = prefix[:len(prefix)-1]
	}
	prefix[len(prefix)-1]++
	to, _ := v.Seek(prefix)
	return Span{from, to}
}

// Row returns the one of a rank.
func (v View) Row(rank int) Row {
	it := v.At(rank)
	return Parse(it.Name, it.Value)
}

// Rows yields those of a span.
func (v View) Rows(s Span) iter.Seq[Row] {
	return func(yield func(Row) bool) {
		for it := range v.Range(s.From, s.To) {
			if !yield(Parse(it.Name, it.Value)) {
				return
			}
		}
	}
}

// Pendings yields the Pending rows of a span of those, or of their index.
func (v View) Pendings(s Span) iter.Seq[Row] {
	return func(yield func(Row) bool) {
		for r := range v.Rows(s) {
			if r.Kind == Owned {
				r.Kind = Pending
				v.Find(&r)
			}
			if !yield(r) {
				return
			}
		}
	}
}

// EntryID returns the id in an entry's name.
func EntryID(name []byte) ID { return ReadID(name[1:]) }

// A blocked read has a want for each key. That is an id after which to read, one of the first two below, or the third
// and then the name of a group.
const (
	WantNew   = "$" // what comes after the present; see Resolve
	WantLast  = "+"
	WantGroup = ">"
)

// Resolve replaces WantNew by an id, and gives any id its plain spelling.
func (v View) Resolve(want []byte) []byte {
	if string(want) == WantNew {
		return v.Head().ID.Append(nil)
	}
	if id, ok := ParseID(want, 0); ok {
		return id.Append(nil)
	}
	return want
}

// Unresolved reports whether there is a WantNew.
func Unresolved(wants [][]byte) bool {
	return slices.ContainsFunc(wants, func(want []byte) bool { return string(want) == WantNew })
}

// ForAll is an offer that every reader can take.
const ForAll = math.MaxInt32

// Offer says how many entries there are to share among the reads with a want. A group that has gone offers all of them its error.
func (v View) Offer(want []byte) int {
	if name, ok := bytes.CutPrefix(want, []byte(WantGroup)); ok {
		if group, exists := v.Group(name); exists {
			return v.After(Row{}, group.ID).Len()
		}
		return ForAll
	}
	return min(v.Unread(want).Len(), 1) * ForAll
}

// IsOfReaders reports whether a change only edits groups and what is in them. It then alters no Offer but those of its GroupWants.
func IsOfReaders(c *record.Change) bool {
	if c.Op != record.Patch {
		return false
	}
	for m := range record.Members(c.Value) {
		if Kind(m.Name[0]) < Group {
			return false
		}
	}
	return true
}

// GroupWants yields the want of each group that a Patch makes, moves or removes.
func GroupWants(c *record.Change) iter.Seq[[]byte] {
	return func(yield func([]byte) bool) {
		for m := range record.Members(c.Value) {
			if Kind(m.Name[0]) == Group && !yield(append([]byte(WantGroup), m.Name[1:]...)) {
				return
			}
		}
	}
}

// Unread returns the entries for a want that is no group's.
func (v View) Unread(want []byte) Span {
	switch string(want) {
	case WantNew:
		return Span{}
	case WantLast:
		return v.Between(Row{}, v.Head().ID, MaxID)
	}
	id, _ := ParseID(want, 0)
	return v.After(Row{}, id)
}
