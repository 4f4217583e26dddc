package store

import "example.com/baton/internal/storage/record"

// Members counts those of a key, if it has that type. It needs no Tx, so a key that is due still counts.
func (s *Store) Members(key []byte, t record.Type) int {
	v := s.find(key).value()
	if v.mem = &s.memory; v.Type() != t {
		return 0
	}
	return v.Len()
}
