package store

import (
	"bytes"

	"github.com/cespare/xxhash/v2"

	"example.com/baton/internal/storage/record"
)

// A small collection is packed into its key's entry, and each write makes a new one:
//
//	| count: 1 | items, encoded as in a Put |
//
// A sorted set's items are in rank order, and a hash's or set's in the order added.
const (
	maxPackedItems = 128
	maxPackedBytes = 4 << 10
)

func fitsPacked(count, runBytes int) bool {
	return count <= maxPackedItems && runBytes <= maxPackedBytes
}

func (e entry) packed() (count int, run []byte) {
	b := e.value()
	return int(b[0]), b[1:]
}

// newPacked joins runs that hold count items in all.
func (m *memory) newPacked(t record.Type, key []byte, count int, runs ...[]byte) entry {
	size := 1
	for _, run := range runs {
		size += len(run)
	}
	e := m.newBlankEntry(t, key, size)
	b := e.value()
	b[0], b = byte(count), b[1:]
	for _, run := range runs {
		b = b[copy(b, run):]
	}
	return e
}

// unpack returns a large collection of the items in runs. Of two members with one name, the later stays.
func (m *memory) unpack(t record.Type, key []byte, runs ...[]byte) entry {
	e := m.newLarge(t, key)
	for _, run := range runs {
		for len(run) > 0 {
			var it Item
			it, run = cutItem(run, t)
			m.addItem(e, it)
		}
	}
	return e
}

// rebuild returns a large collection's items under a key, in blocks of their own.
func (m *memory) rebuild(v Value, key []byte) entry {
	e := m.newLarge(v.Type(), key)
	for it := range v.All() {
		m.addItem(e, it)
	}
	return e
}

func (m *memory) addItem(e entry, it Item) {
	if item := m.newItem(it); e.typ() == record.List {
		m.insertElement(e, e.large().count, item)
	} else {
		m.releaseIfAny(m.setMember(e, item))
	}
}

func (m *memory) newItem(it Item) entry { return m.newEntry(record.None, it.Name, it.Value) }

// findPacked returns a member's value and the bytes that the member takes in run.
// If there is none, from and to are both the end.
func findPacked(run, name []byte) (value []byte, from, to int) {
	for rest := run; len(rest) > 0; {
		it, next := cutItem(rest, record.Hash)
		if bytes.Equal(it.Name, name) {
			return it.Value, len(run) - len(rest), len(run) - len(next)
		}
		rest = next
	}
	return nil, len(run), len(run)
}

// findPackedPlace counts the leading members of a sorted set for which isBefore holds, and their bytes.
func findPackedPlace(run []byte, isBefore func(Item) bool) (rank, offset int) {
	for ; offset < len(run); rank++ {
		it, rest := cutItem(run[offset:], record.SortedSet)
		if !isBefore(it) {
			break
		}
		offset = len(run) - len(rest)
	}
	return rank, offset
}

// isCanonical reports whether a short run can be packed as it is: no name comes twice, and a sorted set is sorted.
func isCanonical(run []byte, t record.Type) bool {
	if t == record.List {
		return true
	}
	const filterBits = 2048
	var seen [filterBits / 64]uint64 // spares most members the search for a twin
	var previous Item
	for rest := run; len(rest) > 0; {
		before := run[:len(run)-len(rest)]
		var it Item
		it, rest = cutItem(rest, t)
		bit := xxhash.Sum64(it.Name) % filterBits
		if seen[bit/64]&(1<<(bit%64)) != 0 {
			if _, from, to := findPacked(before, it.Name); from < to {
				return false
			}
		}
		if t == record.SortedSet && len(before) > 0 && previous.compare(it) > 0 {
			return false
		}
		seen[bit/64] |= 1 << (bit % 64)
		previous = it
	}
	return true
}
