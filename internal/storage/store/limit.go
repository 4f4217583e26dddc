package store

// Exceeds reports whether the store holds so many bytes.
//
// While it has much to free, as after a Clear, it cannot tell how much of that is still in use. It then reports false, but
// only until it has grown by the limit once more: writes that each leave something to free must not go on for ever.
func (s *Store) Exceeds(limit int64) bool {
	held := s.Bytes()
	if held < limit {
		s.overLimitAt = 0
		return false
	}
	if s.overLimitAt == 0 {
		s.overLimitAt = held
	}
	return held-s.overLimitAt >= limit || !s.isFreeing()
}

func (s *Store) isFreeing() bool {
	return s.hasGarbage() || len(s.undo.cleared) > 0 || s.deadlines != nil && s.deadlines.isFreeing()
}
