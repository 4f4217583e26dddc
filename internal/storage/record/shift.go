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

// ShiftDeadline returns a deadline that is later by so many milliseconds, and at least 1. None stays none.
func ShiftDeadline(deadline, byMs int64) int64 {
	const farOff = MaxFieldDeadline / 3 // so that no clock matters. No round number, since a shift across it has no inverse.
	if deadline == 0 || deadline > farOff {
		return deadline
	}
	return max(deadline+byMs, 1)
}

// ShiftDeadlines returns a good run of changes with every deadline later by so many milliseconds, and none before earliest.
func ShiftDeadlines(run []byte, byMs, earliest int64) []byte {
	return MoveDeadlines(run, func(_ []byte, deadline int64) int64 { return max(ShiftDeadline(deadline, byMs), earliest) })
}

// MoveDeadlines returns a good run of changes in which move has replaced each deadline of a key or its fields. It returns
// the same run if that changes nothing.
func MoveDeadlines(run []byte, move func(key []byte, deadline int64) int64) []byte {
	shift := func(key []byte, deadline int64) int64 {
		if deadline == 0 {
			return 0
		}
		return move(key, deadline)
	}
	moves := false
	for c := range Changes(run) {
		moves = moves || shift(c.Key, c.Deadline) != c.Deadline || c.Op == TouchFields
	}
	if !moves {
		return run
	}
	shifted := make([]byte, 0, len(run))
	for c := range Changes(run) {
		if c.Deadline = shift(c.Key, c.Deadline); c.Op == TouchFields {
			var fields []byte
			for m := range Members(c.Value) {
				fields = AppendFieldDeadline(fields, m.Name, shift(c.Key, m.FieldDeadline()))
			}
			c.Value = fields
		}
		shifted = c.Append(shifted)
	}
	return shifted
}
