package check

import (
	"slices"
	"strconv"
)

// shiftTimes adds to every time in an event. That puts the branches before and after a correction on one clock.
func (e *StreamEvent) shiftTimes(byMs int64) {
	shift := func(ms int64) int64 {
		if ms == 0 {
			return 0
		}
		return ms + byMs
	}
	for i := range e.Changes {
		c := &e.Changes[i]
		c.Deadline, c.Time = shift(c.Deadline), shift(c.Time)
		if pairs, isList := c.Value.([]any); isList && c.Op == "touch-fields" {
			pairs = slices.Clone(pairs) // the record keeps what was received
			for j := 1; j < len(pairs); j += 2 {
				if deadline, isText := pairs[j].(string); isText {
					pairs[j] = strconv.FormatInt(shift(number(deadline)), 10)
				}
			}
			c.Value = pairs
		}
	}
}
