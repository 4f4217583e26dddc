package changes

import "example.com/baton/client"

// A slab cuts many short slices from few allocations.
type slab[T any] struct{ free []T }

// take returns an empty slice with room for n values, or for a slab's worth if n, which came off
// the network, is larger.
func (s *slab[T]) take(n int) []T {
	const size = 1024
	n = min(n, size)
	if s.free == nil || n > len(s.free) {
		s.free = make([]T, max(n, size/8))
	}
	taken := s.free[:0:n]
	s.free = s.free[n:]
	return taken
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
		events = append(events, d.event())
	}
	return events
}

func (d *decoder) event() (e Event) {
	d.Tuple(5)
	e.Partition = int(d.Natural())
	e.Kind = enum[Kind](d.Reader, kindNames)
	if err := e.Branch.UnmarshalText(d.Bytes()); err != nil {
		d.Fail(malformed("branch %v", err))
	}
	e.Seq = uint64(d.Natural())
	if e.Kind != KindChanges && e.Kind != KindSnapshot {
		e.Reason = Reason(d.Bytes())
		return e
	}
	n := max(0, d.Array())
	e.Changes = d.changes.take(n)
	for i := 0; i < n && d.Err() == nil; i++ {
		e.Changes = append(e.Changes, Change{})
		d.change(&e.Changes[i])
	}
	return e
}

func (d *decoder) change(c *Change) {
	d.Tuple(8)
	c.Seq = uint64(d.Natural())
	c.Op = enum[Op](d.Reader, opNames)
	c.Key = d.Bytes()
	c.Type = enum[Type](d.Reader, typeNames)
	switch {
	case c.Op == OpOverwrite:
		d.Tuple(2)
		c.Index, c.Value = int(d.Natural()), d.Bytes()
	case c.Op == OpCut:
		d.Tuple(2)
		c.Index, c.Remove = int(d.Natural()), int(d.Natural())
	case c.Type == TypeNone || c.Type == TypeString:
		c.Value = d.Bytes()
	case c.Type == TypeList:
		d.list(c)
	default:
		d.pairs(c)
	}
	c.DeadlineMs = d.Int()
	c.TimeMs = d.Int()
	c.Last = d.Int() != 0
}

func (d *decoder) list(c *Change) {
	n := d.Array()
	if c.Op == OpPatch {
		if n -= 2; n < 0 {
			d.Fail(malformed("a list's patch has no splice"))
		}
		c.Index, c.Remove = int(d.Natural()), int(d.Natural())
	}
	if n < 0 {
		return
	}
	for c.Elements = d.elements.take(n); n > 0 && d.Err() == nil; n-- {
		c.Elements = append(c.Elements, d.Bytes())
	}
}

func (d *decoder) pairs(c *Change) {
	n := d.Array()
	if n < 0 {
		return
	}
	if n%2 != 0 {
		d.Fail(malformed("a member has no value"))
	}
	for c.Members = d.members.take(n / 2); n > 0 && d.Err() == nil; n -= 2 {
		c.Members = append(c.Members, Member{d.Bytes(), d.Bytes()})
	}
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
