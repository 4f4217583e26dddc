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
	fullSample = 256
	// Where few keys may go, a sample ends sooner. But the worst of less than leastSample could be any key.
	leastSample  = 64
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

// takeSample reads whole segments, and none twice. Its cost is the slots that it has read. It gives up, with no sample,
// if it meets many groups whose deadlines have gone. Later ones pass over those.
func (tx *Tx) takeSample(budget int) (sample []candidate, cost int) {
	c, t := tx.store.cache, tx.store.keys
	c.sample = c.sample[:0]
	for passed, read := uint64(0), 0; passed < placeCount && len(c.sample) < fullSample && (cost < budget || len(c.sample) < leastSample); {
		if read >= sweepBudget {
			return nil, cost
		}
		g, slots := t.segmentAt(c.place), 0
		if c.policy.TakesAllKeys() {
			slots = c.sampleAll(g, tx.now)
		} else if g.soonest != never {
			slots = c.sampleExpiring(g, tx.now)
		}
		c.place, passed = g.end(c.place)%placeCount, passed+g.span()
		read, cost = read+slots, cost+max(slots, segmentCost)
	}
	return c.sample, cost
}

// sampleAll adds a segment's keys to the sample, and returns how many slots it has read.
func (c *cache) sampleAll(g *segment, nowMs int64) (read int) {
	for i, s := range g.slots() {
		if s.tagged != 0 {
			c.sample = append(c.sample, candidate{s.entry(), c.worth(g, i, nowMs)})
		}
	}
	return int(g.size)
}

// sampleExpiring does that for those with a deadline. It finds them by the bounds of expiry.go, which it makes exact.
func (c *cache) sampleExpiring(g *segment, nowMs int64) (read int) {
	slots := g.slots()
	for group, bound := range &g.groups {
		if bound == never {
			continue
		}
		g.groups[group], read = never, read+groupSlots
		for i := group * groupSlots; i < min((group+1)*groupSlots, len(slots)); i++ {
			if s := slots[i]; s.deadline != 0 {
				c.sample = append(c.sample, candidate{s.entry(), c.worth(g, i, nowMs)})
				g.groups[group] = min(g.groups[group], s.deadline)
			}
		}
	}
	g.soonest = slices.Min(g.groups[:])
	return read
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

// Evicted counts the keys whose eviction the stores of this arena have committed.
func (a *Arena) Evicted() uint64 { return a.evicted.Load() }
