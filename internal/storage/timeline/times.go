package timeline

import "example.com/baton/internal/storage/record"

// Shift moves the row's times to another clock, which is so far ahead.
func (r *Row) Shift(byMs int64) { r.moveTimes(func(ms int64) int64 { return ms + byMs }) }

func (r *Row) moveTimes(move func(ms int64) int64) {
	for _, t := range [...]*int64{&r.SeenMs, &r.ActiveMs} {
		if *t > 0 {
			*t = max(1, move(*t))
		}
	}
}

// Moved returns a row's value, in which move has replaced each time.
func Moved(name, value []byte, move func(ms int64) int64) []byte {
	r := Parse(name, value)
	if r.Kind != Consumer && r.Kind != Pending {
		return value
	}
	r.moveTimes(move)
	return r.Value(nil)
}

// MoveTimes returns a good run of changes in which move has replaced the times of consumers and deliveries. It returns
// the same run if that writes no rows.
func MoveTimes(run []byte, move func(key []byte, ms int64) int64) []byte {
	moves := false
	for c := range record.Changes(run) {
		moves = moves || writesRows(&c)
	}
	if !moves {
		return run
	}
	moved := make([]byte, 0, len(run))
	for c := range record.Changes(run) {
		if writesRows(&c) {
			rows := make([]byte, 0, len(c.Value))
			for m := range record.Members(c.Value) {
				if !m.Removed {
					m.Value = Moved(m.Name, m.Value, func(ms int64) int64 { return move(c.Key, ms) })
				}
				rows = record.AppendMember(rows, m)
			}
			c.Value = rows
		}
		moved = c.Append(moved)
	}
	return moved
}

func writesRows(c *record.Change) bool {
	return c.Type == record.Timeline && (c.Op == record.Put || c.Op == record.Patch)
}
