package check

import (
	"errors"
	"fmt"
	"maps"
	"slices"
	"strings"
)

// entry is one key. Entries and keyspaces are never changed in place, so that
// the search can keep any number of states.
type entry struct {
	key, kind string
	// items holds a string's value, a list's elements, or else member, value,
	// member, value… in order of member.
	items []string
	// deadline is zero for none. Replayed from a stream it is the server's. In
	// the model it is the earliest time of the record at which the key is due.
	deadline int64
	// fields holds the deadlines of a hash's fields, in the same way.
	fields map[string]int64
}

// keyspace is one group's keys, in order.
type keyspace []entry

func (ks keyspace) find(key string) (int, bool) {
	return slices.BinarySearchFunc(ks, key, func(e entry, key string) int { return strings.Compare(e.key, key) })
}

// get returns an entry without items if the key is missing.
func (ks keyspace) get(key string) entry {
	if i, ok := ks.find(key); ok {
		return ks[i]
	}
	return entry{key: key}
}

// with stores e, or removes its key if it has no items.
func (ks keyspace) with(e entry) keyspace {
	i, found := ks.find(e.key)
	rest := ks[i:]
	if found {
		rest = rest[1:]
	}
	if !e.exists() {
		return slices.Concat(ks[:i], rest)
	}
	return slices.Concat(ks[:i], keyspace{e}, rest)
}

func (ks keyspace) equal(other keyspace) bool { return slices.EqualFunc(ks, other, entry.equal) }

// resembles compares the model's keys with a stream's, whose deadlines are on another clock.
func (ks keyspace) resembles(other keyspace) bool {
	return slices.EqualFunc(ks, other, entry.resembles)
}

func (e entry) exists() bool { return len(e.items) > 0 }

func (e entry) equal(o entry) bool {
	return e.deadline == o.deadline && maps.Equal(e.fields, o.fields) && e.resembles(o)
}

func (e entry) resembles(o entry) bool {
	return e.key == o.key && e.kind == o.kind && (e.deadline == 0) == (o.deadline == 0) && slices.Equal(e.items, o.items) &&
		maps.EqualFunc(e.fields, o.fields, func(int64, int64) bool { return true })
}

func (e entry) String() string {
	if !e.exists() {
		return fmt.Sprintf("%q missing", e.key)
	}
	s := fmt.Sprintf("%q=%s", e.key, show(replyOf(e.items)))
	if e.deadline != 0 {
		s += fmt.Sprintf(" until %d", e.deadline)
	}
	if len(e.fields) > 0 {
		s += fmt.Sprintf(" with fields until %v", e.fields)
	}
	return s
}

// member returns where a member is, or belongs, in items.
func (e entry) member(name string) (int, bool) {
	i := 0
	for i < len(e.items) && e.items[i] < name {
		i += 2
	}
	return i, i < len(e.items) && e.items[i] == name
}

// withMember sets a member to value, or removes it if there is none. Either way it loses its deadline.
func (e entry) withMember(name string, value ...string) (_ entry, existed bool) {
	i, existed := e.member(name)
	rest := e.items[i:]
	if existed {
		rest = rest[2:]
	}
	if len(value) > 0 {
		value = []string{name, value[0]}
	}
	e.items = slices.Concat(e.items[:i], value, rest)
	return e.withDeadline(name, 0), existed
}

// apply replays one change, other than a clear, as a consumer would.
func (ks keyspace) apply(c Change) (keyspace, error) {
	e := ks.get(c.Key)
	if c.Op != "put" && !e.exists() {
		return ks, errors.New("its key does not exist")
	}
	var err error
	switch c.Op {
	case "put":
		e, err = entry{key: c.Key, kind: c.Type, deadline: c.Deadline}.filled(c.Value, false)
	case "patch":
		if e.kind != c.Type || e.kind == "string" {
			return ks, fmt.Errorf("its key holds a %s", e.kind)
		}
		e, err = e.filled(c.Value, true)
	case "overwrite":
		e, err = e.overwritten(c)
	case "touch-fields", "expire-fields":
		e, err = e.applyToFields(c)
	case "touch":
		e.deadline = c.Deadline
	case "expire":
		err = e.checkExpiry(c)
		e.items = nil
	case "delete":
		e.items = nil
	default:
		err = errors.New("its op is unknown")
	}
	return ks.with(e), err
}

// surelyCarried is a size at which, whatever its encoding, an expire must carry the value.
const surelyCarried = 16 << 10

func (e entry) checkExpiry(c Change) error {
	if e.deadline == 0 || c.Time < e.deadline {
		return fmt.Errorf("%v is not due at %d", e, c.Time)
	}
	if c.Type == "none" && len(strings.Join(e.items, " ")) > surelyCarried {
		return nil
	}
	if last, err := (entry{key: e.key, kind: c.Type, deadline: e.deadline}).filled(c.Value, false); err != nil || !last.equal(e.untimed()) {
		return fmt.Errorf("it does not carry the last value, %v", e)
	}
	return nil
}

// filled adds a change's value to e.
func (e entry) filled(value any, patch bool) (entry, error) {
	var p parser
	switch e.kind {
	case "string":
		e.items = []string{as[string](&p, value)}
	case "list":
		elements := as[[]any](&p, value)
		var from, count int64
		if patch {
			splice := p.tuple(elements[:min(2, len(elements))], 2)
			from, count = as[int64](&p, splice[0]), as[int64](&p, splice[1])
			if p.err != nil || from < 0 || count < 0 || count > int64(len(e.items))-from {
				return e, fmt.Errorf("its splice does not fit %v", e)
			}
			elements = elements[2:]
		}
		items := slices.Clone(e.items[:from])
		for _, element := range elements {
			items = append(items, as[string](&p, element))
		}
		e.items = slices.Concat(items, e.items[from+count:])
	case "hash", "set", "zset":
		for pair := range slices.Chunk(as[[]any](&p, value), 2) {
			pair = p.tuple(pair, 2)
			if name := as[string](&p, pair[0]); patch && pair[1] == nil {
				e, _ = e.withMember(name)
			} else {
				e, _ = e.withMember(name, as[string](&p, pair[1]))
			}
		}
	case "stream":
		e = e.withSteps(&p, value)
	default:
		p.fail(e.kind, "a type")
	}
	return e, p.err
}

func replyOf(items []string) []any {
	reply := make([]any, len(items))
	for i, item := range items {
		reply[i] = item
	}
	return reply
}
