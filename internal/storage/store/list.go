package store

import (
	"errors"

	"example.com/baton/internal/platform/host"
	"example.com/baton/internal/storage/record"
)

var errSpliceRange = errors.New("splice lies outside the list")

// maxRemovedInPlace is the longest run that a splice removes, and keeps for undo,
// element by element. For a longer one, undo keeps the old list, which shares
// most of its nodes with the new.
const maxRemovedInPlace = 2 * fanout

// Splice replaces count elements of a list, from index start, with insert. It
// creates a missing list and deletes an emptied one. The range must lie within the list.
// For a long insert it may return ErrNoRoom.
func (tx *Tx) Splice(key []byte, start, count int, insert ...[]byte) error {
	p := tx.find(key)
	v := p.value()
	switch {
	case !v.canBe(record.List):
		return ErrWrongType
	case !isWithin(uint64(start), uint64(count), v.Len()):
		return errSpliceRange
	case len(insert) == 0 && count == 0:
		return nil
	case len(insert) == 0 && count == v.Len():
		tx.remove(p, key)
		return nil
	}
	runBytes := 0
	for _, element := range insert {
		runBytes += Item{Name: element}.encodedBytes(record.List)
	}
	if len(insert) > maxPackedItems && !tx.expect(record.List, len(insert), runBytes) {
		return ErrNoRoom
	}
	if tx.buf = host.GrowLong(tx.buf, len(key)+runBytes); v.Exists() {
		tx.buf = appendSpliceHead(tx.buf, key, start, count, runBytes)
	} else {
		tx.buf = appendChangeHead(tx.buf, &record.Change{Op: record.Put, Type: record.List, Key: key}, runBytes)
	}
	for _, element := range insert {
		tx.buf = record.AppendElement(tx.buf, element)
	}
	tx.count++
	tx.splice(p, key, start, count, tx.buf[len(tx.buf)-runBytes:], len(insert))
	return nil
}

func isWithin(start, count uint64, length int) bool {
	return start <= uint64(length) && count <= uint64(length)-start
}

// appendSpliceHead encodes a list's Patch up to the elements that it inserts.
func appendSpliceHead(b, key []byte, start, count, runBytes int) []byte {
	c := record.Change{Op: record.Patch, Type: record.List, Key: key}
	b = appendChangeHead(b, &c, uvarintBytes(start)+uvarintBytes(count)+runBytes)
	return record.AppendSplice(b, uint64(start), uint64(count))
}

// splice does a logged splice that inserts a run of n elements and leaves the list not empty.
func (tx *Tx) splice(p position, key []byte, start, count int, run []byte, n int) {
	s, v := tx.store, p.value()
	switch {
	case !v.isLarge():
		old := v.run()
		cut := skipItems(old, record.List, start)
		head, tail := old[:len(old)-len(cut)], skipItems(cut, record.List, count)
		if length := v.Len() - count + n; fitsPacked(length, len(head)+len(run)+len(tail)) {
			v.entry = s.newPacked(record.List, key, length, head, run, tail)
		} else {
			v.entry = s.unpack(record.List, key, head, run, tail)
		}
		tx.swap(p, key, v)
	case count > maxRemovedInPlace:
		v.entry = s.clone(v.entry, key)
		c := v.entry.large()
		s.removeRun(&c.ranks, start, count, c.count)
		c.tallyUnseen(count)
		s.insertRun(v.entry, start, run)
		tx.swap(p, key, v)
	default:
		e := s.own(p, key, tx.swap)
		for range count {
			tx.keep(undoRemoveElement, s.removeElement(e, start), int64(start))
		}
		if s.insertRun(e, start, run); n > 0 && !tx.final {
			s.undo.steps = append(s.undo.steps, step{index: uncommitted, kind: undoInsertElements, n: int64(start), count: int32(n)})
		}
		tx.keepKey(undoEdit, key, 0)
	}
}

func (m *memory) insertRun(e entry, rank int, run []byte) {
	for ; len(run) > 0; rank++ {
		var it Item
		it, run = cutItem(run, record.List)
		m.insertElement(e, rank, m.newItem(it))
	}
}
