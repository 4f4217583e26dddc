package store

import (
	"math"
	"unsafe"

	"example.com/baton/internal/storage/record"
)

// large is the value of a collection that outgrew packing. Each item is an entry
// of its own. The methods that change one need an entry that is not shared.
type large struct {
	names tree // hashes, sets, sorted sets and timelines, by orderOf
	ranks tree // sorted sets, by scoreOrder; and lists
	count int
	// encodedBytes is the size of the items in a Put. It is negative for a list or a timeline that lost whole
	// subtrees, whose items nobody visited: it then starts from unknownBytes, and still moves with each later change.
	encodedBytes int
}

const unknownBytes = -1 << 60

// tallyUnseen follows the removal of items that nobody has visited.
func (c *large) tallyUnseen(removed int) {
	if c.count -= removed; c.encodedBytes >= 0 {
		c.encodedBytes = unknownBytes
	}
}

func (e entry) large() *large { return (*large)(unsafe.Pointer(unsafe.SliceData(e.value()))) }

func (m *memory) newLarge(t record.Type, key []byte) entry {
	e := m.newBlankEntry(t, key, int(unsafe.Sizeof(large{})))
	e.header().shape |= shapeLarge
	*e.large() = large{}
	return e
}

// ranked returns the tree that gives the items of a large collection their ranks.
func (e entry) ranked() *tree {
	if t := e.typ(); t != record.SortedSet && t != record.List {
		return &e.large().names
	}
	return &e.large().ranks
}

// tally counts an item in (1) or out (-1).
func (e entry) tally(item entry, sign int) {
	c := e.large()
	c.count += sign
	c.encodedBytes += sign * item.item().encodedBytes(e.typ())
}

// nameOrder is also a scan's cursor, so it fits the integers of JavaScript and Lua.
func (m *memory) nameOrder(name []byte) uint64 { return m.hash(name) >> 16 }

// scoreOrder maps scores to integers in the same order, with both zeros the same.
func scoreOrder(score float64) uint64 {
	if score < 0 {
		return ^math.Float64bits(score)
	}
	return math.Float64bits(score) | 1<<63
}

// spot is where a member is in a collection's tree of names, or would be. It is good until the collection changes, and
// for a clone too.
type spot struct {
	path
	order uint64
	found bool
}

func (m *memory) seekMember(at *spot, e entry, name []byte) (found bool) {
	at.order = m.orderOf(e, name)
	at.found = at.seek(&e.large().names, at.order, name)
	return at.found
}

// member returns the value of the member with a name.
func (m *memory) member(e entry, name []byte) (value []byte, ok bool) {
	var at spot
	if !m.seekMember(&at, e, name) {
		return nil, false
	}
	return at.entry().value(), true
}

// setMember adds item, taking over its reference, and hands over the one that it replaced, or 0.
func (m *memory) setMember(e, item entry) (old entry) {
	var at spot
	m.seekMember(&at, e, item.key())
	return m.setMemberAt(&at, e, item)
}

func (m *memory) setMemberAt(at *spot, e, item entry) (old entry) {
	c, p := e.large(), &at.path
	if at.found {
		old = m.replaceAt(&c.names, p, item)
		m.forget(e, old)
	} else {
		m.insertAt(&c.names, p, at.order, item)
	}
	e.tally(item, 1)
	if e.typ() == record.SortedSet {
		order := scoreOrder(item.item().Score())
		p.seek(&c.ranks, order, item.key())
		m.insertAt(&c.ranks, p, order, item.retain())
	}
	return old
}

// removeMember hands over the item with a name, or 0.
func (m *memory) removeMember(e entry, name []byte) (old entry) {
	var at spot
	if !m.seekMember(&at, e, name) {
		return 0
	}
	return m.removeMemberAt(&at, e)
}

func (m *memory) removeMemberAt(at *spot, e entry) (old entry) {
	old = entry(m.removeAt(&e.large().names, &at.path, 0))
	m.forget(e, old)
	return old
}

// forget finishes the removal of an item that has left the tree of names.
func (m *memory) forget(e, item entry) {
	e.tally(item, -1)
	if c := e.large(); e.typ() == record.SortedSet {
		var p path
		p.seek(&c.ranks, scoreOrder(item.item().Score()), item.key())
		m.release(entry(m.removeAt(&c.ranks, &p, 0)))
	}
}

// insertElement takes over item's reference.
func (m *memory) insertElement(e entry, rank int, item entry) {
	var p path
	c := e.large()
	p.seekRank(&c.ranks, rank, c.count)
	m.insertAt(&c.ranks, &p, 0, item)
	e.tally(item, 1)
}

// removeElement hands over the item of a list or a timeline at a rank.
func (m *memory) removeElement(e entry, rank int) entry {
	var p path
	p.seekRank(e.ranked(), rank, e.large().count)
	item := entry(m.removeAt(e.ranked(), &p, 0))
	e.tally(item, -1)
	return item
}
