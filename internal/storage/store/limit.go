package store

// Exceeds reports whether the store holds so many bytes.
//
// While it has much to free, as after a Clear, it cannot tell how much of that is still in use. It then reports false, but
// only until it has grown by a 16th of the limit: writes that each leave something to free must not go on for ever.
// After a Clear it may grow by the whole limit, since all that it had is on the way out.
func (s *Store) Exceeds(limit int64) bool {
	held := s.Bytes()
	if held < limit {
		s.overLimitAt = 0
		return false
	}
	if s.overLimitAt == 0 {
		s.overLimitAt = held
	}
	if len(s.undo.cleared)+len(s.deadTables) > 0 {
		return held-s.overLimitAt >= limit
	}
	return held-s.overLimitAt >= limit/16 || !s.isFreeing()
}

func (s *Store) isFreeing() bool {
	return s.hasGarbage() || len(s.undo.cleared) > 0 || s.deadlines != nil && s.deadlines.isFreeing()
}
