package check

import "slices"

// counts knows which answered call got each value of a counter. A write in doubt that takes such a value instead leads
// nowhere, but a slow reply would show that only much later.
type counts struct {
	takers map[counted][]*operation
	resets map[string][]*operation // the calls that may lower a key, or let it expire
}

type counted struct {
	key   string
	value int64
}

func newCounts(lanes [][]*operation) counts {
	c := counts{takers: map[counted][]*operation{}, resets: map[string][]*operation{}}
	for _, op := range slices.Concat(lanes...) {
		commands, replies := plainCommands(op.call)
		for i, args := range commands {
			key, writes, _ := describe(args)
			if !increments(args) {
				if writes {
					c.resets[key] = append(c.resets[key], op)
				}
			} else if value, answered := replies[i].(int64); answered {
				c.takers[counted{key, value}] = append(c.takers[counted{key, value}], op)
			}
		}
	}
	return c
}

func increments(args []string) bool { return args[0] == "INCR" || scriptOf(args) == ScriptTicket }

// passed reports that op has just counted to another call's value, and that the key cannot come to it again in time.
func (c counts) passed(op *operation, after groupState) bool {
	toCome := func(o *operation) bool { return after.lanes[o.lane].last < o.number }
	return slices.ContainsFunc(op.Commands, func(args []string) bool {
		if !increments(args) {
			return false
		}
		key, _, _ := describe(args)
		e := after.keys.get(key)
		return e.exists() && e.deadline == 0 && slices.ContainsFunc(c.takers[counted{key, number(e.items[0])}], func(taker *operation) bool {
			return toCome(taker) && !slices.ContainsFunc(c.resets[key], func(reset *operation) bool { return toCome(reset) && reset.sent <= taker.latest })
		})
	})
}
