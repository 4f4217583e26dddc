package store

// A snapshot keeps the old value of each key that changes before the walk has come to it, which could double the store.
// So one that is hurried gives those out early. It then need not remember each such key: it gives all the keys of a short
// run of places together, and sets that run's bit. Writes and the walk pass over the runs whose bits are set.

import (
	"math/bits"

	"example.com/baton/internal/storage/record"
)

const (
	// queueBytes is about the most that a snapshot takes from the tables at once, since writes can pin all of it.
	queueBytes = 1 << 20
	// costBytes is how many bytes take as long to give out as a key does.
	costBytes = 256
)

// early is the state of a snapshot that has been hurried.
type early struct {
	hurried       bool
	given, giving changedSet // giving is empty between steps
	place         uint64     // goes round and round the places that the walk has yet to reach
	credit        int64      // the walk's work less this one's. They take turns, so that writes cannot stop the walk.
}

// PinnedBytes is about what an open snapshot keeps of the values that have been replaced or evicted since it began.
func (s *Store) PinnedBytes() int64 {
	if s.snapshot == nil {
		return 0
	}
	return max(s.snapshot.pinnedBytes, 0)
}

// notePinned counts a value that a snapshot has taken, or with a sign of -1 given up.
func (sn *Snapshot) notePinned(v Value, sign int64) {
	v.mem = &sn.store.memory
	sn.pinnedBytes += sign * int64(v.memoryBytes())
}

// Pinned returns about the most that the snapshot's end could free, and how much of that the store has grown by since its
// start. The first counts all of a large collection, however little of it has changed.
func (sn *Snapshot) Pinned() (most, grown int64) {
	if sn.store == nil {
		return 0, 0
	}
	most = sn.mostPinned()
	return most, min(most, sn.store.Bytes()-sn.bytesAtStart)
}

func (sn *Snapshot) mostPinned() int64 {
	most := sn.pinnedBytes + sn.queuedBytes
	if sn.keys != sn.store.keys {
		most += sn.bytesAtStart
	}
	if sn.deadlines != nil {
		most += sn.deadlines.mostPinned()
	}
	return most
}

// Hurry says whether to give old values out ahead of the other keys.
func (sn *Snapshot) Hurry(on bool) {
	if sn.early.hurried = on; sn.deadlines != nil {
		sn.deadlines.Hurry(on)
	}
}

func (sn *Snapshot) gaveEarly(h keyHash) bool { return sn.early.given != nil && sn.early.given.has(h) }

// batch is how many keys to take at once, if count of them have so many bytes.
func batch(count int, bytes int64) int {
	return int(min(max(int64(count)*queueBytes/max(bytes, 1), 1), maxSlots))
}

// refill queues some more keys, and returns the cost.
func (sn *Snapshot) refill() (cost int) {
	e := &sn.early
	if !e.hurried || sn.before.count == 0 {
		return sn.advance()
	}
	if e.credit > 0 {
		cost = sn.giveEarly()
		e.credit -= int64(cost+len(sn.queue)) + sn.queuedBytes/costBytes
	} else {
		cost = sn.advance()
		e.credit += int64(cost+len(sn.queue)) + sn.queuedBytes/costBytes
	}
	return cost
}

// giveEarly queues the next few old values and the other keys of their runs, and returns the cost.
func (sn *Snapshot) giveEarly() (cost int) {
	e := &sn.early
	if e.given == nil {
		words := 1 << bits.Len(uint(len(newChangedSet(sn.keys.count))-1)) // a power of two, so that all runs are of one length
		e.given, e.giving = make(changedSet, words), make(changedSet, words)
	}
	run := placeCount / uint64(64*len(e.given))
	from := max(e.place%placeCount, sn.place)
	to := min(sn.keys.rangeEnd(from, maxSlots), sn.before.rangeEnd(from, batch(sn.before.count, sn.pinnedBytes)))
	e.place = (to + run - 1) / run * run
	var changed []keyHash
	sn.before.each(from, e.place, func(h keyHash, _ Value) {
		e.giving.add(h)
		changed = append(changed, h)
	})
	if len(changed) > 0 {
		sn.take(e.giving, from, e.place)
	}
	for _, h := range changed {
		word, _ := e.giving.bit(h)
		*word = 0
		e.given.add(h)
	}
	return segmentCost + len(changed)
}

// shedGiven lets go of the part of a large collection that is out, or one that takes seconds would free nothing until its
// end. What is left is good only for reading by rank.
func (sn *Snapshot) shedGiven(v *Value) {
	m := &sn.store.memory
	if shared := v.entry; shared.header().refs > 1 {
		v.entry = m.clone(shared, shared.key())
		m.release(shared)
	}
	c := v.entry.large()
	if v.Type() == record.SortedSet {
		m.releaseNode(c.names.root)
		c.names.root = 0
	}
	shed := m.shedBefore(&v.entry.ranked().root, sn.rank-sn.shed)
	c.count, sn.shed = c.count-shed, sn.shed+shed
	m.reclaim(reclaimBytes)
}

// shedBefore releases the leaves under n that end before one of its ranks, and counts their items.
func (m *memory) shedBefore(n *node, rank int) (shed int) {
	if n.body().height == 0 {
		return 0
	}
	b := m.ownNode(n)
	for shed+int(b.counts[0]) <= rank {
		shed += int(b.counts[0])
		m.releaseChild(b, 0)
		b.removeChild(0)
	}
	below := m.shedBefore((*node)(&b.children[0]), rank-shed)
	b.counts[0] -= uint32(below)
	return shed + below
}

// shedCleared frees some of the keys behind the walk, once the store has let go of its table. That is then good only for the walk.
func (sn *Snapshot) shedCleared() {
	const segments = 2 * snapshotBudget / maxSlots // so that it gains on the walk
	t := sn.keys
	if t.refs > 1 || t.directory == nil {
		return
	}
	var indexes [maxSlots]uint16
	for n := 0; n < segments && sn.freed < sn.place; n++ {
		g := t.segmentAt(sn.freed)
		slots, to := g.slots(), min(g.end(sn.freed), sn.place)
		for _, i := range g.between(&indexes, sn.freed, to) {
			sn.store.release(slots[i].entry())
			slots[i] = slot{}
		}
		sn.freed = to
	}
	sn.store.reclaim(reclaimBytes)
}
