package store

import (
	"cmp"
	"slices"

	"example.com/baton/internal/storage/eviction"
	"example.com/baton/internal/storage/record"
)

// Eviction goes round the table, whose order is random. It takes a sample of the keys that come next, and evicts the
// worst few of those. That reads only slots and their notes, which lie together. journal/eviction.md has the hit ratios.
const (
	leastSample  = 256
	evictedShare = 16 // one of so many in a sample may go
)

type candidate struct {
	entry entry
	worth int64 // the least goes first
}

// Evictable reports whether the store has a key that its policy may evict.
func (s *Store) Evictable() bool {
	return s.cache != nil && (s.keys.expiring > 0 || s.keys.count > 0 && s.cache.policy.TakesAllKeys())
}

// EvictKeys evicts keys that take about so many bytes, or does a millisecond's work towards that. It returns what they
// take, which is free once the Tx's undo has been released.
func (tx *Tx) EvictKeys(bytes int64) (evicted int64) {
	const maxLogBytes = 1 << 20
	s := tx.store
	for budget := sweepBudget / 2; budget > 0 && s.Evictable(); {
		sample, cost := tx.takeSample(budget)
		budget -= cost
		slices.SortFunc(sample, func(a, b candidate) int { return cmp.Compare(a.worth, b.worth) })
		for _, c := range sample[:(len(sample)+evictedShare-1)/evictedShare] {
			if evicted >= bytes || tx.LoggedBytes() >= maxLogBytes {
				return evicted
			}
			evicted += tx.evict(c.entry.key())
		}
		if evicted >= bytes {
			break
		}
	}
	return evicted
}

// takeSample reads whole segments, and none twice. Its cost is the slots that it has read.
func (tx *Tx) takeSample(budget int) (sample []candidate, cost int) {
	c, t := tx.store.cache, tx.store.keys
	sample, all := c.sample[:0], c.policy.TakesAllKeys()
	for passed := uint64(0); passed < placeCount && len(sample) < leastSample && cost < budget; {
		g := t.segmentAt(c.place)
		for i, s := range g.slots() {
			if s.tagged != 0 && (all || s.deadline != 0) {
				sample = append(sample, candidate{s.entry(), c.worth(g, i, tx.now)})
			}
		}
		c.place, passed, cost = g.end(c.place)%placeCount, passed+g.span(), cost+int(g.size)
	}
	c.sample = sample
	return sample, cost
}

func (c *cache) worth(g *segment, i int, nowMs int64) int64 {
	if c.policy == eviction.VolatileTTL {
		return g.slots()[i].deadline
	}
	u := c.useOf(g, i)
	if c.counts {
		return int64(c.frequency(u, nowMs))<<48 - c.idleMs(u, nowMs)
	}
	return -c.idleMs(u, nowMs)
}

// evict removes a key that exists, and returns what it took. Only databases above 0 evict, and they lend no keys.
func (tx *Tx) evict(key []byte) (bytes int64) {
	s := tx.store
	p := s.find(key)
	v := p.value()
	v.mem = &s.memory
	bytes = int64(v.memoryBytes() + s.deadlinesOf(p, key).memoryBytes())
	if isDue(v.deadline, tx.now) {
		tx.expire(p, key)
		return bytes
	}
	tx.Evicted++
	tx.log(&record.Change{Op: record.Evict, Key: key})
	tx.replace(p, key, Value{})
	return bytes
}

// HoldsUndo reports whether the undo of a commit, or of an earlier one, has yet to be released.
func (s *Store) HoldsUndo(i record.Index) bool {
	oldest := s.undo.oldest(1)
	return len(oldest) > 0 && oldest[0].index <= i
}

// DisplacedBytes is about what the undo of the commits after some index keeps of the values that they replaced or removed.
func (s *Store) DisplacedBytes(after record.Index) (bytes int64) {
	for _, st := range slices.Backward(s.undo.steps[s.undo.first:]) {
		if st.index <= after {
			break
		}
		if st.kind == undoReplace {
			bytes += int64(Value{entry: st.entry, mem: &s.memory}.memoryBytes())
		}
	}
	return bytes
}

// PinnedBytes is about what an open snapshot keeps of the values that have been replaced or evicted since it began.
func (s *Store) PinnedBytes() int64 {
	if s.snapshot == nil {
		return 0
	}
	return max(s.snapshot.pinnedBytes, 0)
}

// notePinned counts a value that a snapshot has taken, or with a sign of -1 given up. Only a store that evicts needs to know.
func (sn *Snapshot) notePinned(v Value, sign int64) {
	if sn.store.cache != nil {
		v.mem = &sn.store.memory
		sn.pinnedBytes += sign * int64(v.memoryBytes())
	}
}

// Evicted counts the keys whose eviction the stores of this arena have committed.
func (a *Arena) Evicted() uint64 { return a.evicted.Load() }
