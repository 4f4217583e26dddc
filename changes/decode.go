package changes

import (
	"net"
	"strings"
)

const slotCount = 16384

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
	*reader
	changes  slab[Change]
	members  slab[Member]
	elements slab[[]byte]
}

func (d *decoder) events() []Event {
	n := max(0, d.length('*'))
	events := make([]Event, 0, min(n, 1024))
	for ; n > 0 && d.err == nil; n-- {
		events = append(events, d.event())
	}
	return events
}

func (d *decoder) event() (e Event) {
	d.tuple(5)
	e.Partition = int(d.natural())
	e.Kind = enum[Kind](d.reader, kindNames)
	if err := e.Branch.UnmarshalText(d.bytes()); err != nil {
		d.fail(malformed("branch %v", err))
	}
	e.Seq = uint64(d.natural())
	if e.Kind != KindChanges && e.Kind != KindSnapshot {
		e.Reason = Reason(d.bytes())
		return e
	}
	n := max(0, d.length('*'))
	e.Changes = d.changes.take(n)
	for i := 0; i < n && d.err == nil; i++ {
		e.Changes = append(e.Changes, Change{})
		d.change(&e.Changes[i])
	}
	return e
}

func (d *decoder) change(c *Change) {
	d.tuple(8)
	c.Seq = uint64(d.natural())
	c.Op = enum[Op](d.reader, opNames)
	c.Key = d.bytes()
	c.Type = enum[Type](d.reader, typeNames)
	switch c.Type {
	case TypeNone, TypeString:
		c.Value = d.bytes()
	case TypeList:
		d.list(c)
	default:
		d.pairs(c)
	}
	c.DeadlineMs = d.number(':')
	c.TimeMs = d.number(':')
	c.Last = d.number(':') != 0
}

func (d *decoder) list(c *Change) {
	n := d.length('*')
	if c.Op == OpPatch {
		if n -= 2; n < 0 {
			d.fail(malformed("a list's patch has no splice"))
		}
		c.Index, c.Remove = int(d.natural()), int(d.natural())
	}
	if n < 0 {
		return
	}
	for c.Elements = d.elements.take(n); n > 0 && d.err == nil; n-- {
		c.Elements = append(c.Elements, d.bytes())
	}
}

func (d *decoder) pairs(c *Change) {
	n := d.length('*')
	if n < 0 {
		return
	}
	if n%2 != 0 {
		d.fail(malformed("a member has no value"))
	}
	for c.Members = d.members.take(n / 2); n > 0 && d.err == nil; n -= 2 {
		c.Members = append(c.Members, Member{d.bytes(), d.bytes()})
	}
}

func enum[T ~uint8](r *reader, names []string) T {
	text := r.bytes()
	v, ok := named[T](names, text)
	if !ok {
		r.fail(malformed("%.40q is none of %v", text, names))
	}
	return v
}

// fields is a reply that is a map. Its getters note the first missing or mistyped field in err.
type fields struct {
	values map[string]any
	err    error
}

func fieldsOf(reply any) *fields {
	f := &fields{values: map[string]any{}}
	items, _ := reply.([]any)
	for ; len(items) >= 2; items = items[2:] {
		name, _ := items[0].(string)
		f.values[name] = items[1]
	}
	return f
}

func (f *fields) check(ok bool, name string) {
	if !ok && f.err == nil {
		f.err = malformed("field %q is missing or invalid", name)
	}
}

func (f *fields) natural(name string) uint64 { return f.asNatural(name, f.values[name]) }
func (f *fields) id(name string) ID          { return f.asID(name, f.values[name]) }

func (f *fields) asNatural(name string, v any) uint64 {
	n, ok := v.(int64)
	f.check(ok && n >= 0, name)
	return uint64(n)
}

func (f *fields) asID(name string, v any) (id ID) {
	text, _ := v.(string)
	f.check(id.UnmarshalText([]byte(text)) == nil, name)
	return id
}

func (f *fields) log() []Fork {
	entries, ok := f.values["log"].([]any)
	f.check(ok, "log")
	log := make([]Fork, 0, len(entries))
	for _, entry := range entries {
		pair, _ := entry.([]any)
		if f.check(len(pair) == 2, "log"); f.err != nil {
			return nil
		}
		log = append(log, Fork{f.asID("log", pair[0]), f.asNatural("log", pair[1])})
	}
	return log
}

// movedTo returns the address in a MOVED error.
func movedTo(e *ServerError) string {
	target := e.Message[strings.LastIndexByte(e.Message, ' ')+1:]
	colon := strings.LastIndexByte(target, ':')
	return nodeAddr(strings.Trim(target[:max(0, colon)], "[]"), target[colon+1:], e.Addr)
}

// nodeAddr follows Redis Cluster, where an empty host means that of the node that spoke.
func nodeAddr(host, port, speaker string) string {
	if host == "" {
		host, _, _ = net.SplitHostPort(speaker)
	}
	return net.JoinHostPort(host, port)
}
