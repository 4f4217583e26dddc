package store

import "example.com/baton/internal/storage/record"

// Glance is Tx.Get for a read that has no Tx. It reports false if it needs one, since the key or some of its fields may be due.
func (s *Store) Glance(key []byte, l *Lookahead, nowMs int64) (v Value, ok bool) {
	v = s.keys.find(l.hashIn(s, key), key).value()
	v.mem = &s.memory
	return v, !isDue(v.deadline, nowMs) && (s.deadlines == nil || v.Type() != record.Hash)
}

// CountGlance adds a command that has needed only Glance to the store's Commands.
func (s *Store) CountGlance() { s.glances++ }
