package store

import "example.com/baton/internal/storage/record"

// isGone reports whether looking a key up would remove it. To hide it then tells that its time has come.
func (tx *Tx) isGone(v Value) bool {
	switch {
	case tx.isLent(v.entry.key()):
		return false
	case isDue(v.deadline, tx.now):
		tx.hiddenMs = max(tx.hiddenMs, v.deadline)
	case tx.store.deadlines != nil && tx.allFieldsAreDue(v):
		deadlines := tx.FieldDeadlines(v.entry.key()).set
		tx.hiddenMs = max(tx.hiddenMs, int64(deadlines.At(deadlines.Len()-1).Score()))
	default:
		return false
	}
	return true
}

// ScanGrain divides every cursor that Scan returns, which leaves its low bits to the caller.
const ScanGrain = 1 << 10

// Scan looks at about count keys from cursor, and visits those that are not due.
// A scan starts and ends at cursor 0, and visits exactly once each key that
// exists throughout. Visit must not use the Tx.
func (tx *Tx) Scan(cursor uint32, count int, visit func(key []byte, t record.Type)) (next uint32) {
	t, from := tx.store.keys, uint64(cursor)
	for left := max(count, 1); left > 0 && from < placeCount; {
		to := (t.rangeEnd(from, left) + ScanGrain - 1) &^ (ScanGrain - 1)
		t.each(from, to, func(_ keyHash, v Value) {
			if left--; !tx.isGone(v) {
				visit(v.entry.key(), v.Type())
			}
		})
		from = to
	}
	return uint32(from)
}

// RandomKey picks a key that is not due, by 64 random bits.
func (tx *Tx) RandomKey(random uint64) (key []byte, ok bool) {
	t := tx.store.keys
	if t.count == 0 {
		return nil, false
	}
	for place := random >> 32; place < random>>32+placeCount; {
		g := t.segmentAt(place % placeCount)
		var live [maxSlots]entry
		n := uint32(0)
		for _, s := range g.slots() {
			if s.tagged != 0 && !tx.isGone(s.value()) {
				live[n] = s.entry()
				n++
			}
		}
		if n > 0 {
			return live[uint32(random)%n].key(), true
		}
		place = g.end(place)
	}
	return nil, false
}
