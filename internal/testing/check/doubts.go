package check

import "slices"

// A write in doubt that has no mark, such as INCR, fits the changes of others too. The search would try every subset of
// such writes in their places. These two rules only take orders away, so they cannot pass a wrong history.

// repeats reports that op follows the same write on its connection, and that both are in doubt. If only one of them
// took effect, it may as well be the earlier. That is not so if op may be in a bundle which the earlier cannot be in.
func (op *operation) repeats(previous *operation) bool {
	free := func(o *operation) bool { return o.latest == forever && !o.guarded }
	standsIn := op.Run == 0 || op.Run == previous.Run
	return standsIn && free(op) && free(previous) && slices.EqualFunc(op.Commands, previous.Commands, slices.Equal)
}

// claims finds the steps of a guide that answered writes seem to need. It works only when asked, which is seldom.
type claims struct {
	guide      []step
	operations []*operation
	known      map[int]bool
}

// claimed reports that an answered write makes this step's change, and fits nowhere else.
func (c *claims) claimed(at int) bool {
	if _, known := c.known[at]; !known {
		c.known[at] = slices.ContainsFunc(c.operations, func(op *operation) bool { return !op.inDoubt && c.fitsOnly(op, at) })
	}
	return c.known[at]
}

func (c *claims) fitsOnly(op *operation, at int) bool {
	if _, takesIt := c.fit(op, at); !takesIt {
		return false
	}
	for i := range c.guide {
		if fits, _ := c.fit(op, i); fits && i != at {
			return false
		}
	}
	return true
}

// fit reports whether op could have come at a step, with or without an effect, and whether it would make that change.
func (c *claims) fit(op *operation, at int) (fits, takesIt bool) {
	s := c.guide[at]
	switch {
	case s.first != nil && s.first.got < op.sent:
		return false, false
	case s.first != nil && s.gap && op.latest >= s.notBefore:
		return true, false
	}
	machine := machine{keys: c.before(at), sent: op.sent}
	reply := machine.call(op.Commands)
	if !equalReplies(reply, op.reply) {
		return false, false
	}
	takesIt = len(machine.written) > 0 && !s.gap && s.expired == "" && machine.keys.resembles(s.after)
	return takesIt || len(machine.written) == 0, takesIt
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
