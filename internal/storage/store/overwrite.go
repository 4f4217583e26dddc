package store

import (
	"bytes"
	"math/bits"

	"example.com/baton/internal/storage/record"
)

// A small write to a long string is logged as an Overwrite and made in place, so it costs what it changes.
// Its undo is the logged change played backwards: keeping the old entry would pin the whole
// string for each unsaved write, and those are limited by the size of their records.

const (
	// LongTextBytes is the shortest string that APPEND and SETRANGE do not log whole. It is high because
	// the op is costly to give to a consumer that does not accept it.
	LongTextBytes = 16 << 10
	// LongBitmapBytes is the same for a bitmap, which is mostly written a bit at a time (journal/seat-maps.md).
	LongBitmapBytes = 512
	// maxGapBytes is how far past its end a string may be overwritten. Beyond that it is logged
	// whole, or a few bytes of records could fill a node.
	maxGapBytes = 64
	// thriftyBytes is how much a Tx logs before it sets those three aside, so that a run of small writes fits in its record.
	// That is only for a string that it has logged whole since, from which a consumer's puts are cheaply worked out.
	thriftyBytes = 1 << 20
)

// OverwritesInPlace reports whether writing so many bytes into v at an offset takes time only for those bytes and any zeros before them, as a rule.
func (tx *Tx) OverwritesInPlace(v Value, offset, bytes, longBytes int) bool {
	n := len(v.Bytes())
	if v.Exists() && tx.Rewrites(v.entry.key()) > 0 && bytes <= max(n, offset)/4 && tx.gapBytes+offset-n <= record.MaxBytes {
		return true
	}
	return n >= longBytes && bytes <= n/4 && offset <= n+maxGapBytes
}

// Overwrite writes part into a string at an offset, after zeros if it is shorter, and returns its length. It creates a
// missing key, and keeps the deadline. A string shorter than longBytes is logged whole. Unlike other writes it ends the life of the bytes that Get gave for the key.
func (tx *Tx) Overwrite(key []byte, offset int, part []byte, longBytes int) (length int, err error) {
	p := tx.find(key)
	v := p.value()
	o := record.NewOverwriting(v.Bytes(), offset, part)
	switch {
	case !v.canBe(record.String):
		return 0, ErrWrongType
	case tx.OverwritesInPlace(v, offset, len(part), longBytes):
		tx.gapBytes += max(0, offset-o.OldLength)
		encoded := o.Append(nil)
		tx.log(&record.Change{Op: record.Overwrite, Type: record.String, Key: key, Deadline: v.deadline, Value: encoded})
		tx.keep(undoOverwrite, tx.store.newEntry(record.None, key, encoded), 0)
		tx.store.overwrite(p, key, &o)
	default:
		e := tx.store.newBlankEntry(record.String, key, o.Length())
		o.Do(append(e.value()[:0], v.Bytes()...))
		tx.put(p, key, Value{entry: e, deadline: v.deadline})
		tx.Rewrote(key)
	}
	return o.Length(), nil
}

// Rewrote notes that a small write has just put the whole of a string, which the next need not do in a large Tx.
func (tx *Tx) Rewrote(key []byte) {
	if len(tx.buf)-tx.start <= thriftyBytes {
		return
	}
	if tx.loggedWhole == nil {
		tx.loggedWhole = map[string]int{}
	}
	tx.loggedWhole[string(key)]++
}

// Rewrites counts those of a key since the Tx has been large.
func (tx *Tx) Rewrites(key []byte) int { return tx.loggedWhole[string(key)] }

func (tx *Tx) applyOverwrite(c *record.Change) error {
	p := tx.find(c.Key)
	o, err := record.ParseOverwriting(c.Value)
	old := p.value().Bytes()
	switch {
	case err != nil || c.Type != record.String || o.Length() > MaxValueBytes:
		return record.ErrMalformed
	case !p.value().Exists():
		return errNoSuchKey
	case p.value().Type() != record.String:
		return ErrWrongType
	case o.OldLength != len(old) || !bytes.Equal(o.Replaced, record.NewOverwriting(old, o.Offset, o.Part).Replaced):
		return record.ErrMalformed
	}
	if !tx.final {
		tx.keep(undoOverwrite, tx.store.newEntry(record.None, c.Key, c.Value), 0)
	}
	tx.store.overwrite(p, c.Key, &o)
	return nil
}

func (s *Store) overwrite(p position, key []byte, o *record.Overwriting) {
	o.Do(s.ownString(p, key, o.Length())[:o.OldLength])
}

// undoOverwrite takes the entry of such a step.
func (s *Store) undoOverwrite(step entry) {
	o, _ := record.ParseOverwriting(step.value()) // Overwrite encoded it
	value := s.ownString(s.find(step.key()), step.key(), o.OldLength)
	copy(value[min(o.Offset, len(value)):], o.Replaced)
}

// ownString gives the string at p a new length, in an entry that nothing else shares, and returns it. What it gains is not cleared.
func (s *Store) ownString(p position, key []byte, length int) []byte {
	s.willChange(p, key)
	v, size := p.value(), roomyBytes(longHeaderBytes+len(key)+length)
	if h := v.entry.header(); h.refs == 1 && h.shape&shapeLong != 0 && h.shape&shapeRoomy != 0 && v.entry.size() == size {
		h.valueBytes = uint32(length)
		return v.entry.value()
	}
	e := s.allocEntry(size)
	*e.header() = entryHeader{1, uint32(record.String) | shapeLong | shapeRoomy, uint32(len(key)), uint32(length)}
	copy(e.key(), key)
	copy(e.value(), v.entry.value())
	s.replace(p, e.key(), Value{entry: e, deadline: v.deadline})
	return e.value()
}

// roomyBytes rounds up in eight steps for each doubling, so that a growing string is seldom copied.
func roomyBytes(n int) int {
	shift := bits.Len(uint(n-1)) - 4
	return ((n-1)>>shift + 1) << shift
}

// PeekString returns the string at key, whatever its deadline, and changes nothing. The bytes are good until the next write.
func (s *Store) PeekString(key []byte) (value []byte, ok bool) {
	v := s.find(key).value()
	return v.Bytes(), v.Type() == record.String
}
