package tables

import (
	"iter"
	"math/bits"

	"example.com/baton/internal/storage/record"
)

// directory finds a requester by its id, by linear probing. Each worker of each gateway has an id, so a write seldom finds
// its own in the cache. A Go map takes three misses to find it, and none can be prefetched. This takes one, which can.
type directory struct {
	slots []slot // a power of two, at most half full
	count int
}

type slot struct {
	id record.RequestID
	q  *requester // nil if it is empty
}

const leastSlots = 8

func (d *directory) home(id record.RequestID) int {
	const golden = 0x9e3779b97f4a7c15
	place, _ := bits.Mul64(uint64(id)*golden, uint64(len(d.slots)))
	return int(place)
}

// place returns the id's slot, or else the empty one where it would go.
func (d *directory) place(id record.RequestID) int {
	i := d.home(id)
	for d.slots[i].id != id && d.slots[i].q != nil {
		i = (i + 1) & (len(d.slots) - 1)
	}
	return i
}

func (d *directory) find(id record.RequestID) *requester {
	if d.count == 0 {
		return nil
	}
	return d.slots[d.place(id)].q
}

// put replaces any requester of the same id.
func (d *directory) put(q *requester) {
	if 2*d.count >= len(d.slots) {
		d.resize(max(2*len(d.slots), leastSlots))
	}
	s := &d.slots[d.place(q.id)]
	if s.q == nil {
		d.count++
	}
	*s = slot{q.id, q}
}

// delete takes an id that is there.
func (d *directory) delete(id record.RequestID) {
	mask, i := len(d.slots)-1, d.place(id)
	d.slots[i], d.count = slot{}, d.count-1
	for i = (i + 1) & mask; d.slots[i].q != nil; i = (i + 1) & mask { // a search for these might stop at the gap
		s := d.slots[i]
		d.slots[i] = slot{}
		d.slots[d.place(s.id)] = s
	}
	if len(d.slots) > max(8*d.count, leastSlots) {
		d.resize(len(d.slots) / 2)
	}
}

func (d *directory) resize(slots int) {
	old := *d
	d.slots = make([]slot, slots)
	for q := range old.all() {
		d.slots[d.place(q.id)] = slot{q.id, q}
	}
}

// all yields the requesters, none of which may be put or deleted meanwhile.
func (d *directory) all() iter.Seq[*requester] {
	return func(yield func(*requester) bool) {
		for _, s := range d.slots {
			if s.q != nil && !yield(s.q) {
				return
			}
		}
	}
}
