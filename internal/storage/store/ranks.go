package store

import (
	"slices"

	"example.com/baton/internal/storage/record"
)

const (
	// manyMembers is a number that takes about 10 ms to remove one by one.
	manyMembers = 5000
	// listedBeforeCut is how many bytes of members are named before a Cut. That makes its record a large one, so that
	// copies apply and undo it on another thread.
	listedBeforeCut = 512 << 10
)

// RemoveRanks removes the members of a sorted set from one rank up to another. They must be there.
//
// However many they are, it is logged within the limit on a record: as a Patch that names them, or as a Put
// of those that stay. Only if neither would fit does it use a Cut, which not every consumer knows.
func (tx *Tx) RemoveRanks(key []byte, from, to int) {
	v := tx.Get(key)
	if to-from == v.Len() {
		tx.Delete(key)
		return
	}
	const headBytes = 64 // of a change and a record, beside the key
	room := record.MaxBytes - len(tx.buf) - len(key) - headBytes
	listed, left := v.listable(from, to, room), v.Len()-(to-from)
	if listed < to || to-from > manyMembers && to-from > 2*left {
		if rest, fits := v.without(from, to, room); fits && tx.hasRoom(largeBytes(record.SortedSet, left, len(rest))) {
			_ = tx.Put(key, record.SortedSet, rest, v.deadline) // it was encoded just now
			return
		}
	}
	if listed < to {
		listed = min(to, v.listable(from, to, listedBeforeCut)+1)
	}
	names := make([][]byte, 0, listed-from)
	for it := range v.Range(from, listed) {
		names = append(names, it.Name)
	}
	if v.isLarge() {
		tx.store.undo.steps = slices.Grow(tx.store.undo.steps, to-from+2)
	}
	ed := tx.edit(tx.find(key), key, record.SortedSet)
	for _, name := range names {
		ed.Remove(name)
	}
	if ed.Done(); listed < to {
		tx.cut(tx.find(key), key, from, to-listed)
	}
}

// listable returns the rank up to which a Patch of so many bytes can remove members.
func (v Value) listable(from, to, bytes int) int {
	for it := range v.Range(from, to) {
		if bytes -= uvarintBytes(len(it.Name)) + len(it.Name) + 1; bytes < 0 {
			break
		}
		from++
	}
	return from
}

// without encodes the members outside a range, if they fit in so many bytes.
func (v Value) without(from, to, room int) (rest []byte, fits bool) {
	size := 0
	for _, part := range [][2]int{{0, from}, {to, v.Len()}} {
		for it := range v.Range(part[0], part[1]) {
			if size += it.encodedBytes(record.SortedSet); size > room {
				return nil, false
			}
		}
	}
	return v.appendRange(v.appendRange(make([]byte, 0, size), 0, from), to, v.Len()), true
}

// cut removes some, but not all, of a large sorted set.
func (tx *Tx) cut(p position, key []byte, start, count int) {
	v := p.value()
	v.entry = tx.store.own(p, key, tx.swap)
	for range count {
		tx.keep(undoSetMember, tx.store.removeMember(v.entry, v.At(start).Name), 0)
	}
	tx.keepKey(undoEdit, key, 0)
	tx.log(&record.Change{Op: record.Cut, Type: record.SortedSet, Key: key, Value: record.AppendSplice(nil, uint64(start), uint64(count))})
}

func (tx *Tx) applyCut(c *record.Change) error {
	p := tx.find(c.Key)
	start, count, rest, err := record.CutSplice(c.Value)
	switch v := p.value(); {
	case !v.Exists():
		return errNoSuchKey
	case v.Type() == record.Timeline && c.Type == record.Timeline:
		return tx.applyRowCut(p, c)
	case v.Type() != record.SortedSet || c.Type != record.SortedSet:
		return ErrWrongType
	case err != nil || len(rest) > 0 || !v.isLarge() || !isWithin(start, count, v.Len()) || int(count) == v.Len():
		return record.ErrMalformed
	}
	tx.cut(p, c.Key, int(start), int(count))
	return nil
}
