package check

import (
	"errors"
	"fmt"
	"maps"
	"slices"
)

// This file holds the deadlines of hashes' fields: the commands, the ops, and how their expiry enters the model.
//
// A stream that does not accept those ops is blind. It shows an expiry as an ordinary removal, and a new deadline as
// nothing at all. So such a patch, or a blind snapshot, is compared with what other streams show but never stands in for it.

func timesFields(args []string) bool { return args[0] == "HSETEX" || args[0] == "HPEXPIRE" }

func (k *checker) blind(s *stream) bool {
	return k.timedKeys != nil && (!s.request.accepts("touch-fields") || !s.request.accepts("expire-fields"))
}

// noteTimedKeys finds the hashes whose fields may have deadlines.
func (k *checker) noteTimedKeys(c *call) {
	for _, args := range c.Commands {
		if len(args) > 1 && timesFields(args) {
			if k.timedKeys == nil {
				k.timedKeys = map[string]bool{}
			}
			k.timedKeys[args[1]] = true
		}
	}
}

// mayStandIn reports whether a change that a stream gave may be the substitute for an op on fields.
func (k *checker) mayStandIn(s *stream, c Change) bool {
	members, _ := c.Value.([]any)
	return k.blind(s) && k.timedKeys[c.Key] && c.Op == "patch" && (len(members) == 0 || slices.Contains(members, nil))
}

// withDeadline replaces a field's deadline.
func (e entry) withDeadline(field string, deadline int64) entry {
	if e.fields[field] == deadline {
		return e
	}
	e.fields = maps.Collect(maps.All(e.fields))
	if e.fields[field] = deadline; deadline == 0 {
		delete(e.fields, field)
	}
	return e
}

func (e entry) untimed() entry {
	e.fields = nil
	return e
}

func (ks keyspace) untimed() (untimed keyspace) {
	for _, e := range ks {
		untimed = append(untimed, e.untimed())
	}
	return untimed
}

// applyToFields replays a touch-fields or an expire-fields.
func (e entry) applyToFields(c Change) (entry, error) {
	var p parser
	if e.kind != "hash" || c.Type != "hash" || len(as[[]any](&p, c.Value)) == 0 {
		return e, errors.New("it does not fit its key")
	}
	var latest int64
	for pair := range slices.Chunk(as[[]any](&p, c.Value), 2) {
		pair = p.tuple(pair, 2)
		field := as[string](&p, pair[0])
		switch i, exists := e.member(field); {
		case !exists:
			return e, fmt.Errorf("%v has no field %q", e, field)
		case c.Op == "touch-fields":
			deadline, _ := pair[1].(string)
			e = e.withDeadline(field, number(deadline))
		case e.fields[field] == 0 || c.Time < e.fields[field]:
			return e, fmt.Errorf("field %q of %v is not due at %d", field, e, c.Time)
		case pair[1] != e.items[i+1] && (pair[1] != nil || len(e.items[i+1]) <= surelyCarried):
			return e, fmt.Errorf("it does not carry the last value of %q in %v", field, e)
		default:
			latest = max(latest, e.fields[field])
			e, _ = e.withMember(field)
		}
	}
	if (c.Deadline == 0) != (latest == 0) || c.Deadline > c.Time {
		return e, errors.New("its deadline is not that of its fields")
	}
	return e, p.err
}

func fieldsOf(c Change) (fields []string) {
	members, _ := c.Value.([]any)
	for pair := range slices.Chunk(members, 2) {
		field, _ := pair[0].(string)
		fields = append(fields, field)
	}
	return fields
}

// dueFields returns, in order, the fields of e that may have expired by a time.
func (m groupModel) dueFields(e entry, by int64) []string {
	return slices.DeleteFunc(slices.Sorted(maps.Keys(e.fields)), func(field string) bool { return e.fields[field]-m.slack > by })
}

func (s groupState) withoutField(key, field string) groupState {
	e, _ := s.keys.get(key).withMember(field)
	return s.changed(s.keys.with(e), key)
}

// expireFields takes those fields out of s that a step of the guide expires or, if it is a gap, no longer has.
func (m groupModel) expireFields(s groupState, next step, by int64) (_ groupState, due bool) {
	for _, e := range s.keys {
		for _, field := range m.dueFields(e, by) {
			if _, stays := next.after.get(e.key).member(field); next.gap && !stays || e.key == next.expired && slices.Contains(next.fields, field) {
				s = s.withoutField(e.key, field)
			}
		}
	}
	return s, !slices.ContainsFunc(next.fields, func(field string) bool {
		_, left := s.keys.get(next.expired).member(field)
		return left
	})
}

// The model knows these commands with one field, which comes last but for its value.

func (m *machine) hsetEx(e entry, args []string) any {
	field, value := args[len(args)-2], args[len(args)-1]
	var deadline int64
	if i := slices.Index(args, "PX"); i >= 0 {
		deadline = m.due(args[i+1])
	} else if args[0] == "KEEPTTL" {
		deadline = e.fields[field]
	}
	e, existed := e.withMember(field, value)
	return m.storeIf(!existed || args[0] != "FNX", e.withDeadline(field, deadline))
}

func (m *machine) hpexpire(e entry, args []string) any {
	if _, exists := e.member(args[3]); !exists {
		return []any{int64(-2)}
	}
	return m.store(e.withDeadline(args[3], m.due(args[0])), []any{int64(1)})
}

func (m *machine) hpersist(e entry, args []string) any {
	if _, exists := e.member(args[2]); !exists {
		return []any{int64(-2)}
	} else if e.fields[args[2]] == 0 {
		return []any{int64(-1)}
	}
	return m.store(e.withDeadline(args[2], 0), []any{int64(1)})
}

func (m *machine) hgetDel(e entry, args []string) any {
	i, exists := e.member(args[2])
	if !exists {
		return []any{nil}
	}
	m.remove(e, args[2:])
	return []any{e.items[i+1]}
}
