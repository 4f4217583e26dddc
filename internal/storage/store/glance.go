package store

import "example.com/baton/internal/storage/record"

// Glance is Tx.Get for a read that has no Tx. It reports false if it needs one, since the key or some of its fields may be due.
func (s *Store) Glance(key []byte, l *Lookahead, nowMs int64) (v Value, ok bool) {
	h, t := l.hashIn(s, key), s.keys
	if t.directory != nil {
		g := t.segmentAt(uint64(h.place()))
		i := g.find(h, key)
		if v = g.slots()[i].value(); s.cache != nil {
			s.noteUse(position{h, g, i}, nowMs)
		}
	}
	v.mem = &s.memory
	return v, !isDue(v.deadline, nowMs) && (s.deadlines == nil || v.Type() != record.Hash)
}

// CountGlance adds a command that has needed only Glance to the store's Commands.
func (s *Store) CountGlance() { s.glances++ }

// IsShort reports whether a value, which must exist, is of a type and held in one piece of under so many bytes.
func (v Value) IsShort(t record.Type, bytes int) bool {
	shape := v.entry.header().shape
	return shape&(shapeType|shapeLarge|shapeLong) == uint32(t) && int(shape>>valueShift) < bytes
}
