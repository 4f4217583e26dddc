package check

import (
	"errors"
	"slices"
	"strings"
)

// firstOps are those that a consumer need not ask for.
var firstOps = []string{"put", "patch", "touch", "delete", "expire", "clear"}

func (r openRequest) accepts(op string) bool {
	return slices.Contains(firstOps, op) || slices.Contains(r.accepted, op)
}

// agrees reports whether c may be the same change as l. A consumer that does not accept an op gets another
// in its place, so a change has up to two forms. The second is kept, for replay to compare their effects.
func (l *logged) agrees(c Change) bool {
	if c.Op == l.Op || slices.Contains(firstOps, c.Op) == slices.Contains(firstOps, l.Op) {
		return sameChange(l.Change, c)
	}
	if l.twin == nil {
		l.twin = &c
	}
	return sameChange(*l.twin, c) && c.Key == l.Key && c.Time == l.Time && c.Last == l.Last
}

// formFor returns the form of l that a request gets, as far as that is known.
func (l *logged) formFor(r openRequest) Change {
	if l.twin != nil && (!r.accepts(l.Op) || !slices.Contains(firstOps, l.twin.Op) && r.accepts(l.twin.Op)) {
		return *l.twin
	}
	return l.Change
}

// checkTwin requires both forms of a change to have the same effect.
func (k *checker) checkTwin(p *partition, c *logged, before, after keyspace) {
	if c.twin == nil {
		return
	}
	if other, err := before.apply(*c.twin); err != nil || !other.get(c.Key).untimed().equal(after.get(c.Key).untimed()) {
		k.violate(RuleAgreement, "partition %d: one consumer got %+v, and another %+v, which has another effect", p.id, c.Change, *c.twin).by(c.first)
	}
}

func (e entry) overwritten(c Change) (entry, error) {
	var p parser
	f := p.tuple(c.Value, 2)
	offset, part := int(as[int64](&p, f[0])), as[string](&p, f[1])
	if p.err != nil || e.kind != "string" || c.Type != "string" || c.Deadline != e.deadline || offset < 0 {
		return e, errors.Join(p.err, errors.New("it does not fit its key"))
	}
	text := e.items[0] + strings.Repeat("\x00", max(0, offset+len(part)-len(e.items[0])))
	e.items = []string{text[:offset] + part + text[offset+len(part):]}
	return e, nil
}
