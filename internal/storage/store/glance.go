package store

import "example.com/baton/internal/storage/record"

// Glance is Tx.Get for a read that has no Tx. It reports false if it needs one, since the key or some of its fields may be due.
func (s *Store) Glance(key []byte, l *Lookahead, nowMs int64) (v Value, ok bool) {
	h, t := l.hashIn(s, key), s.keys
	if t.directory != nil {
		g := t.segmentAt(uint64(h.place()))
		i := g.find(h, key)
		if v = g.slots()[i].value(); s.cache != nil {
			s.cache.glanced = position{h, g, i}
		}
	}
	v.mem = &s.memory
	return v, !isDue(v.deadline, nowMs) && (s.deadlines == nil || v.Type() != record.Hash)
}

// CountGlance follows a Glance that has given its reply. It adds that to the store's Commands, and notes the key's use.
func (s *Store) CountGlance(v Value, nowMs int64) {
	if s.glances++; s.cache != nil && v.Exists() {
		s.noteUse(s.cache.glanced, nowMs, true)
	}
}

// IsShort reports whether a value, which must exist, is of a type and held in one piece of under so many bytes.
func (v Value) IsShort(t record.Type, bytes int) bool {
	shape := v.entry.header().shape
	return shape&(shapeType|shapeLarge|shapeLong) == uint32(t) && int(shape>>valueShift) < bytes
}
