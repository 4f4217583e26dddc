package check

import "slices"

// A write in doubt that has no mark, such as INCR, fits the changes of others too. The search would try every subset of
// such writes in their places. These two rules only take orders away, so they cannot pass a wrong history.

// repeats reports that op follows the same write on its connection, and that both are in doubt. If only one of them
// took effect, it may as well be the earlier.
func (op *operation) repeats(previous *operation) bool {
	free := func(o *operation) bool { return o.latest == forever && !o.guarded }
	return free(op) && free(previous) && slices.EqualFunc(op.Commands, previous.Commands, slices.Equal)
}

// claims finds the steps of a guide that answered writes seem to need. It works only when asked, which is seldom.
type claims struct {
	guide      []step
	operations []*operation
	known      map[int]bool
}

// claimed reports that an answered write fits this step and no other.
func (c *claims) claimed(at int) bool {
	if _, known := c.known[at]; !known {
		c.known[at] = slices.ContainsFunc(c.operations, func(op *operation) bool { return !op.inDoubt && c.fitsOnly(op, at) })
	}
	return c.known[at]
}

func (c *claims) fitsOnly(op *operation, at int) bool {
	if !c.fits(op, at) {
		return false
	}
	for i := range c.guide {
		if i != at && c.fits(op, i) {
			return false
		}
	}
	return true
}

func (c *claims) fits(op *operation, at int) bool {
	s := c.guide[at]
	switch {
	case s.expired != "" || s.first == nil || s.first.got < op.sent:
		return false
	case s.gap:
		return op.latest >= s.notBefore
	}
	machine := machine{keys: c.before(at), sent: op.sent}
	reply := machine.call(op.Commands)
	return len(machine.written) > 0 && equalReplies(reply, op.reply) && machine.keys.resembles(s.after)
}

func (c *claims) before(at int) keyspace {
	if at == 0 {
		return nil
	}
	s := c.guide[at-1]
	if s.expired == "" {
		return s.after
	}
	keys := c.before(at - 1)
	if s.fields == nil {
		return keys.with(entry{key: s.expired})
	}
	e := keys.get(s.expired)
	for _, field := range s.fields {
		e, _ = e.withMember(field)
	}
	return keys.with(e)
}
