package store

// Exceeds reports whether the store holds so many bytes. While it has much to free, as after a Clear, that cannot be
// told, and it reports false.
func (s *Store) Exceeds(bytes int64) bool {
	return s.Bytes() >= bytes && !s.hasGarbage() && len(s.undo.cleared) == 0
}
