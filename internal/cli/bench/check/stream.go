package check

// Cursor is where one consumer stands in one register's history.
type Cursor struct {
	last   Version // the version that it received last
	newest Version // the highest that it has received
}

// Delivery describes a write that a consumer has received. It is zero for one that it should not have.
type Delivery struct {
	Changes int   // that its command made
	Due     int64 // when its request should first have been sent
}

// Deliver judges a consumer's receipt of v before now.
func (r *Register) Deliver(rules Rules, consumer int, at *Cursor, v Version, now int64) (d Delivery, _ Kind) {
	r.mu.Lock()
	defer r.mu.Unlock()
	w := r.find(v)
	switch {
	case w == nil && (v > r.newest || v <= 0):
		return d, InventedValue
	case w != nil && w.outcome == Refused:
		return d, RefusedApplied
	case w == nil || w.owed&(1<<consumer) == 0:
		return d, StreamRepeat
	}
	w.owed &^= 1 << consumer
	d = Delivery{Changes: int(w.changes), Due: int64(v) - 1000*int64(w.queuedUs)}
	if w.confirmed < int64(at.newest) {
		return d, StreamOrder
	}
	// The stream fixes the order of writes that overlapped, and reads must agree with it.
	if previous := r.find(at.last); previous != nil {
		previous.gone = min(previous.gone, now)
	}
	*at = Cursor{last: v, newest: max(at.newest, v)}
	return d, r.confirm(rules, w, int64(v), now)
}

// Expire judges a consumer's receipt, before now, of the expiry of the version that it received last.
func (at *Cursor) Expire(rules Rules, now int64) Kind {
	if rules.Hold == 0 || now < rules.heldUntil(at.last) {
		return LostWrite
	}
	return ""
}

// Sequence follows one partition's stream for one consumer.
type Sequence struct {
	seq uint64 // of the last change, or 0 before the first
	// The command being delivered has made got of its want changes so far.
	got, want int
}

// Next judges the sequence number of the stream's next change.
func (s *Sequence) Next(seq uint64) Kind {
	last := s.seq
	s.seq = seq
	switch {
	case last == 0 || seq == last+1:
		return ""
	case seq <= last:
		return StreamRepeat
	}
	return StreamGap
}

// Group judges whether a command's changes come together. This change is one of
// so many, or of 0 if unknown, and last marks the end of a command.
func (s *Sequence) Group(changes int, last bool) Kind {
	if changes > 0 {
		s.got, s.want = s.got+1, changes
	}
	if !last {
		return ""
	}
	whole := s.got == s.want
	s.got, s.want = 0, 0
	if !whole {
		return StreamSplit
	}
	return ""
}
