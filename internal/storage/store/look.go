package store

// Look returns a key's value until the store next changes. It needs no Tx, so a key that is due is still there.
func (s *Store) Look(key []byte) Value {
	v := s.find(key).value()
	v.mem = &s.memory
	return v
}
