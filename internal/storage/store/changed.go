package store

import "math/bits"

// changedBitsPerKey makes an unchanged key a quarter as likely to be taken for changed as any key is to have changed.
const changedBitsPerKey, leastChangedWords = 4, 16

// changedSet has a bit for each run of places, which is set if a key there may have changed.
type changedSet []uint64

func newChangedSet(keys int) changedSet {
	return make(changedSet, max(keys*changedBitsPerKey/64, leastChangedWords))
}

func (c changedSet) bit(h keyHash) (word *uint64, mask uint64) {
	i := uint64(h.place()) * uint64(len(c)) >> (32 - 6)
	return &c[i/64], 1 << (i % 64)
}

func (c changedSet) has(h keyHash) bool {
	word, mask := c.bit(h)
	return *word&mask != 0
}

func (c changedSet) add(h keyHash) {
	word, mask := c.bit(h)
	*word |= mask
}

// willChange comes before each change to the key at p.
func (s *Store) willChange(p position, key []byte) {
	if s.changed != nil {
		s.changed.add(p.hash)
	}
	if s.snapshot != nil {
		s.snapshot.preserve(p, key)
	}
}

// watch has changes noted in a set, or in none. A hash and its fields' deadlines share a bit.
func (s *Store) watch(c changedSet) {
	s.changed = c
	if s.deadlines != nil {
		s.deadlines.changed = c
	}
}

// Changed is a set of keys that includes all which have changed between two moments. Any thread may use it.
type Changed struct {
	set  changedSet
	seed uint64
}

// TakeChanged returns the keys that have changed since its last call, or nil if any may have. Call it between Txs.
func (s *Store) TakeChanged() *Changed {
	set := s.changed
	s.watch(newChangedSet(s.Len()))
	if set == nil {
		return nil
	}
	return &Changed{set, s.seed}
}

// Has reports whether a key is in the set.
func (c *Changed) Has(key []byte) bool { return c.set.has(keyHash(hashWith(c.seed, key))) }

// Share is the part of all possible keys that the set has.
func (c *Changed) Share() float64 {
	count := 0
	for _, word := range c.set {
		count += bits.OnesCount64(word)
	}
	return float64(count) / float64(64*len(c.set))
}

// Only limits a snapshot that has given nothing yet to a set of keys.
func (sn *Snapshot) Only(c *Changed) {
	sn.only = c.set
	if sn.deadlines != nil {
		sn.deadlines.only = c.set
	}
}

func (sn *Snapshot) wants(h keyHash) bool { return sn.only == nil || sn.only.has(h) }
