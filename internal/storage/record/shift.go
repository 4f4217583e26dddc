package record

import "iter"

// Changes yields those in a run that is known to be good, each with its bytes.
func Changes(run []byte) iter.Seq2[Change, []byte] {
	return func(yield func(Change, []byte) bool) {
		for len(run) > 0 {
			var c Change
			rest, _ := c.Cut(run)
			if !yield(c, run[:len(run)-len(rest)]) {
				return
			}
			run = rest
		}
	}
}

// ShiftDeadlines returns a good run of changes with every deadline later by so many milliseconds, and none before
// earliest, which must be above 0. It returns the same run if that changes nothing.
func ShiftDeadlines(run []byte, byMs, earliest int64) []byte {
	shift := func(deadline int64) int64 {
		if deadline == 0 || deadline > MaxFieldDeadline-max(byMs, 0) { // so far off that no clock matters
			return deadline
		}
		return max(deadline+byMs, earliest)
	}
	moves := false
	for c := range Changes(run) {
		moves = moves || shift(c.Deadline) != c.Deadline || c.Op == TouchFields
	}
	if !moves {
		return run
	}
	shifted := make([]byte, 0, len(run))
	for c := range Changes(run) {
		if c.Deadline = shift(c.Deadline); c.Op == TouchFields {
			var fields []byte
			for m := range Members(c.Value) {
				fields = AppendFieldDeadline(fields, m.Name, shift(m.FieldDeadline()))
			}
			c.Value = fields
		}
		shifted = c.Append(shifted)
	}
	return shifted
}
