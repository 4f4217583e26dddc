package store

import (
	"encoding/binary"

	"example.com/baton/internal/storage/record"
)

// A timeline is a large collection whose members, its rows, are in the order of their names. Package timeline says what
// they mean. So undo, snapshots, copies and compaction treat it as they do a hash.

// orderOf returns a member's place in its collection's tree of names.
func (m *memory) orderOf(e entry, name []byte) uint64 {
	if e.typ() == record.Timeline {
		return rowOrder(name)
	}
	return m.nameOrder(name)
}

// rowOrder never falls as names rise. Rows with the same order are told apart by their names, which is slower. So of an
// entry, whose name is 0 and two numbers, it takes the bits that differ in practice: 45 of the time and 16 of the sequence.
func rowOrder(name []byte) uint64 {
	const kindShift, lastKind, seqBits = 61, 7, 16
	var padded [17]byte
	copy(padded[:], name)
	kind, first, second := uint64(padded[0]), binary.BigEndian.Uint64(padded[1:]), binary.BigEndian.Uint64(padded[9:])
	switch {
	case kind >= lastKind:
		return lastKind << kindShift
	case kind > 0:
		return kind<<kindShift | first>>(64-kindShift)
	case first >= 1<<(kindShift-seqBits):
		return 1<<kindShift - 1
	}
	return first<<seqBits | min(second, 1<<seqBits-1)
}

// Seek counts a timeline's rows that come before a name, and reports whether one has it.
func (v Value) Seek(name []byte) (rank int, found bool) {
	if !v.Exists() {
		return 0, false
	}
	var p path
	found = p.seek(&v.entry.large().names, rowOrder(name), name)
	return p.rank(), found
}

// CutRows removes a timeline's rows from one rank up to another, in a time that hardly grows with their number. Some must stay.
func (tx *Tx) CutRows(key []byte, from, to int) {
	if from == to {
		return
	}
	p := tx.find(key)
	v := p.value()
	ends := record.AppendElement(record.AppendElement(nil, v.At(from).Name), v.At(to-1).Name)
	tx.log(&record.Change{Op: record.Cut, Type: record.Timeline, Key: key, Value: ends})
	tx.cutRows(p, key, from, to-from)
}

func (tx *Tx) cutRows(p position, key []byte, from, count int) {
	s, v := tx.store, p.value()
	if count > maxRemovedInPlace {
		v.entry = s.clone(v.entry, key)
		c := v.entry.large()
		s.removeRun(&c.names, from, count, c.count)
		c.tallyUnseen(count)
		tx.swap(p, key, v)
		return
	}
	e := s.own(p, key, tx.swap)
	for range count {
		tx.keep(undoSetMember, s.removeElement(e, from), 0)
	}
	tx.keepKey(undoEdit, key, 0)
}

func (tx *Tx) applyRowCut(p position, c *record.Change) error {
	first, last, err := record.CutEnds(c.Value)
	if err != nil {
		return err
	}
	v := p.value()
	from, hasFirst := v.Seek(first)
	end, hasLast := v.Seek(last)
	if count := end + 1 - from; hasFirst && hasLast && 0 < count && count < v.Len() {
		tx.cutRows(p, c.Key, from, count)
		return nil
	}
	return record.ErrMalformed
}
