package store

import (
	"iter"

	"example.com/baton/internal/storage/record"
)

// Usage is what one Tx has done, for the node's figures.
type Usage struct {
	Hits, Misses uint32 // calls of Get while Reading is set
	Expired      uint32
	Reading      bool
}

func (u *Usage) noteGet(found bool) {
	switch {
	case !u.Reading:
	case found:
		u.Hits++
	default:
		u.Misses++
	}
}

// CountCommands adds to the store's Commands. The count is kept here because a command already has this memory to itself.
func (tx *Tx) CountCommands(n int) { tx.commands += uint32(n) }

// Commands is the count so far. It wraps around.
func (s *Store) Commands() uint32 { return s.tx.commands }

// KeySize describes a key. Its Name is valid until the store next changes.
type KeySize struct {
	Name  []byte
	Type  record.Type
	Bytes int // of its name and its encoded value
}

// Measure visits about count keys from cursor, as Tx.Scan does.
func (s *Store) Measure(cursor uint32, count int, visit func(KeySize)) (next uint32) {
	to := s.keys.rangeEnd(uint64(cursor), count)
	s.keys.each(uint64(cursor), to, func(_ keyHash, v Value) { visit(v.keySize()) })
	return uint32(to)
}

// MeasureKey describes one key. A missing one has no bytes.
func (s *Store) MeasureKey(key []byte) KeySize {
	if v := s.find(key).value(); v.Exists() {
		return v.keySize()
	}
	return KeySize{}
}

func (v Value) keySize() KeySize {
	return KeySize{Name: v.entry.key(), Type: v.Type(), Bytes: len(v.entry.key()) + v.AboutBytes()}
}

// WatchRemovals comes before a write that adds no data. The result tells about how much memory the keys have lost since.
func (tx *Tx) WatchRemovals(keys iter.Seq[[]byte]) (removed func() int) {
	const itemBytes = 16 // that each takes besides its own
	type size struct{ items, bytes int }
	sizeOf := func(v Value) size {
		switch {
		case !v.Exists():
			return size{}
		case v.Type() == record.String:
			return size{1, v.Len()}
		}
		return size{v.Len(), v.AboutBytes()}
	}
	before := map[string]size{}
	for key := range keys {
		before[string(key)] = sizeOf(tx.store.find(key).value())
	}
	return func() (total int) {
		for key, was := range before {
			v := tx.store.find([]byte(key)).value()
			is := sizeOf(v)
			if len(before) == 1 && was.items > 0 && v.isLarge() && v.entry.large().encodedBytes == unknownBytes { // two samples could differ by anything
				is.bytes = was.bytes - (was.items-is.items)*(was.bytes/was.items)
			}
			total += was.bytes - is.bytes + (was.items-is.items)*itemBytes
		}
		return total
	}
}

// Expired counts the keys whose expiry the stores of this arena have committed.
func (a *Arena) Expired() uint64 { return a.expired.Load() }
