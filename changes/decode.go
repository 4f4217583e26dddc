package changes

import (
	"slices"

	"example.com/baton/client"
)

// A slab builds many short slices in few allocations.
type slab[T any] struct{ open []T }

// reserve makes room for n more values.
func (s *slab[T]) reserve(n int) {
	const least = 128
	if len(s.open)+n > cap(s.open) {
		s.open = append(make([]T, 0, max(least, 2*len(s.open)+n)), s.open...)
	}
}

// add extends the slice that is being built by a zero value, and returns that.
func (s *slab[T]) add() *T {
	n := len(s.open)
	s.reserve(1)
	s.open = s.open[:n+1]
	return &s.open[n]
}

// cut returns what has been added since the last cut, or nil.
func (s *slab[T]) cut() (done []T) {
	if n := len(s.open); n > 0 {
		done, s.open = s.open[:n:n], s.open[n:]
	}
	return done
}

// A decoder parses the replies of CHANGES.READ.
type decoder struct {
	*client.Reader
	changes  slab[Change]
	members  slab[Member]
	elements slab[[]byte]
}

func (d *decoder) events() []Event {
	n := max(0, d.Array())
	events := make([]Event, 0, min(n, 1024))
	for ; n > 0 && d.Err() == nil; n-- {
		e := d.event()
		if part := e; part.Transaction != nil {
			if n--; n > 0 {
				e = d.event()
			}
			if e.Transaction != nil || e.Kind != KindChanges || e.Partition != part.Partition || e.Seq != part.Seq {
				d.Fail(malformed("a part of transaction %v is not followed by its changes", part.Transaction.ID))
			}
			e.Transaction = part.Transaction
		}
		events = append(events, e)
	}
	return events
}

func (d *decoder) event() (e Event) {
	d.Tuple(5)
	e.Partition = int(d.Natural())
	e.Kind = enum[Kind](d.Reader, wireKinds)
	if err := e.Branch.UnmarshalText(d.Bytes()); err != nil {
		d.Fail(malformed("branch %v", err))
	}
	e.Seq = uint64(d.Natural())
	if e.Kind == kindPart {
		e.Transaction = d.transaction()
		return e
	}
	if e.Kind != KindChanges && e.Kind != KindSnapshot {
		e.Reason = Reason(d.Bytes())
		return e
	}
	n := d.Array()
	for d.changes.reserve(min(n, 1024)); n > 0 && d.Err() == nil; n-- {
		d.unpack(d.changes.add(), d.Bytes())
	}
	e.Changes = d.changes.cut()
	return e
}

// On the wire, a transaction is named by an event of its own, just before its changes.
const kindPart = KindEnd + 1

var wireKinds = append(slices.Clone(kindNames), "part")

func (d *decoder) transaction() *Transaction {
	t, n := new(Transaction), d.Array()
	if n < 1 || t.ID.UnmarshalText(d.Bytes()) != nil {
		d.Fail(malformed("a part has no id"))
	}
	for ; n > 1 && d.Err() == nil; n-- {
		t.Partitions = append(t.Partitions, int(d.Natural()))
	}
	return t
}

func enum[T ~uint8](r *client.Reader, names []string) T {
	text := r.Bytes()
	v, ok := named[T](names, text)
	if !ok {
		r.Fail(malformed("%.40q is none of %v", text, names))
	}
	return v
}

// fields adds the types of the stream commands to a reply that is a map.
type fields struct{ *client.Fields }

func fieldsOf(reply any) fields { return fields{client.FieldsOf(reply)} }

func (f fields) id(name string) ID { return f.asID(name, f.Value(name)) }

func (f fields) asID(name string, v any) (id ID) {
	text, _ := v.(string)
	f.Check(id.UnmarshalText([]byte(text)) == nil, name)
	return id
}

func (f fields) log() (log []Fork) {
	for _, pair := range f.Rows("log", 2) {
		seq, ok := pair[1].(int64)
		f.Check(ok && seq >= 0, "log")
		log = append(log, Fork{f.asID("log", pair[0]), uint64(seq)})
	}
	return log
}
