package store

import (
	"bytes"
	"cmp"
	"math/rand/v2"
	"slices"
	"unsafe"

	"example.com/baton/internal/storage/eviction"
)

// A store that evicts notes how each key is used. The notes lie beside a segment's slots, in a block that other stores
// do without. They are neither logged nor undone, so a copy that takes over starts with none.

// use is when a key was last used, or 0 if it has not been since the notes began.
//
//	| time, in ticks: 32 bits |
//	| time, in seconds: 24 bits | frequency: 8 bits |   for allkeys-lfu
type use uint32

const (
	useBytes = int(unsafe.Sizeof(use(0)))
	tickMs   = 8 // so a key can have been idle for half a year

	// The frequency is Redis's with its default settings: a logarithm of the uses, which falls by one for each idle minute.
	firstFrequency, mostFrequency = 5, 255
	frequencyFactor               = 10
)

// cache is the state of a store that evicts.
type cache struct {
	policy eviction.Policy
	counts bool // it notes frequencies
	first  use  // stands for 0
	random rand.PCG
	place  uint64      // where the search for keys to evict goes on
	sample []candidate // kept for its memory

	// A frequency rises only once a Tx is sure to give its reply, since a job may be tried several times.
	uncounted []hashedKey
	names     []byte   // of those
	glanced   position // of the last Glance
}

// maxUncountedBytes bounds the memory for one Tx's uses. Any more do not raise a frequency.
const maxUncountedBytes = 64 << 10

// SetEviction starts or ends the notes. Call it between Txs.
func (s *Store) SetEviction(policy eviction.Policy, nowMs int64) {
	if policy == s.Eviction() {
		return
	}
	s.keys.forgetUses()
	for _, t := range s.undo.cleared {
		t.forgetUses()
	}
	if s.cache = nil; policy != eviction.None {
		s.cache = &cache{policy: policy, counts: policy == eviction.AllKeysLFU, random: *rand.NewPCG(s.seed, 0)}
		s.cache.first = s.cache.fresh(nowMs - tickMs)
	}
}

// Eviction returns the policy.
func (s *Store) Eviction() eviction.Policy {
	if s.cache == nil {
		return eviction.None
	}
	return s.cache.policy
}

func (t *table) forgetUses() {
	for _, g := range t.directory {
		g.freeUses(t.mem)
	}
}

func (g *segment) uses() []use { return unsafe.Slice((*use)(g.usesBlock.Pointer()), g.size) }

func (g *segment) allocateUses(m *memory) {
	g.usesBlock = m.heap.Alloc(int(g.size) * useBytes)
	clear(g.uses())
}

func (g *segment) freeUses(m *memory) {
	if g.usesBlock != 0 {
		m.heap.Free(g.usesBlock, int(g.size)*useBytes)
		g.usesBlock = 0
	}
}

// useOf returns the note of a slot that has a key.
func (c *cache) useOf(g *segment, i int) use {
	if g.usesBlock == 0 || g.uses()[i] == 0 {
		return c.first
	}
	return g.uses()[i]
}

// fresh is the note of a key that has just been made.
func (c *cache) fresh(nowMs int64) use {
	if c.counts {
		return use(nowMs/1000)<<8 | firstFrequency
	}
	return use(nowMs / tickMs)
}

// idleMs is 0 for a use that seems to be in the future, as it can when a long command's time is older than a read's.
func (c *cache) idleMs(u use, nowMs int64) int64 {
	if c.counts {
		return int64(max(int32(c.fresh(nowMs)&^0xff-u&^0xff)>>8, 0)) * 1000
	}
	return int64(max(int32(c.fresh(nowMs)-u), 0)) * tickMs
}

func (c *cache) frequency(u use, nowMs int64) int {
	return max(int(u&0xff)-int(c.idleMs(u, nowMs)/60_000), 0)
}

// noteUse notes that the key at p, if there is one, has been read or written.
func (s *Store) noteUse(p position, nowMs int64, counts bool) {
	if !p.value().Exists() {
		return
	}
	c, u := s.cache, s.cache.fresh(nowMs)
	if c.counts {
		n := c.frequency(c.useOf(p.segment, p.index), nowMs)
		if odds := max(n-firstFrequency, 0)*frequencyFactor + 1; counts && n < mostFrequency && c.random.Uint64()%uint64(odds) == 0 {
			n++
		}
		u = u&^0xff | use(n)
	}
	s.setUse(p, u)
}

// noteLookup notes the time of a use at once, so that the Tx does not evict that key, and leaves its count to CountUses.
func (tx *Tx) noteLookup(p position, key []byte) {
	c := tx.store.cache
	tx.store.noteUse(p, tx.now, false)
	if c.counts && p.value().Exists() && len(c.names)+len(key)+len(c.uncounted)*int(unsafe.Sizeof(hashedKey{})) <= maxUncountedBytes {
		c.names = append(c.names, key...)
		c.uncounted = append(c.uncounted, hashedKey{c.names[len(c.names)-len(key):], p.hash})
	}
}

// CountUses counts one use of each key that the Tx has looked up. Call it before the end of a Tx that is not to run again.
func (tx *Tx) CountUses() {
	if c := tx.store.cache; c != nil { // so that the usual case is inlined
		tx.countUses(c)
	}
}

func (tx *Tx) countUses(c *cache) {
	byHash := func(a, b hashedKey) int { return cmp.Or(cmp.Compare(a.hash, b.hash), bytes.Compare(a.key, b.key)) }
	slices.SortFunc(c.uncounted, byHash)
	for _, k := range slices.CompactFunc(c.uncounted, func(a, b hashedKey) bool { return byHash(a, b) == 0 }) {
		tx.store.noteUse(tx.store.keys.find(k.hash, k.key), tx.now, true)
	}
	c.forgetUncounted()
}

func (c *cache) forgetUncounted() {
	if c != nil {
		c.uncounted, c.names = c.uncounted[:0], c.names[:0]
	}
}

func (s *Store) setUse(p position, u use) {
	if p.segment.usesBlock == 0 {
		p.segment.allocateUses(&s.memory)
	}
	p.segment.uses()[p.index] = u
}

// SetUse notes that a key has been idle for so long, or under allkeys-lfu has a frequency. Below 0, each says nothing.
func (tx *Tx) SetUse(key []byte, idleSeconds, frequency int64) {
	const longestIdleSeconds = 100 * 24 * 3600 // which leaves a note months before it wraps round
	s := tx.store
	switch c := s.cache; {
	case c == nil || !s.find(key).value().Exists(): // as when its write was refused
	case c.counts && frequency >= 0:
		c.uncounted = slices.DeleteFunc(c.uncounted, func(k hashedKey) bool { return bytes.Equal(k.key, key) })
		s.setUse(s.find(key), c.fresh(tx.now)&^0xff|use(frequency))
	case !c.counts && idleSeconds >= 0:
		s.setUse(s.find(key), c.fresh(tx.now-min(idleSeconds, longestIdleSeconds)*1000))
	}
}

// Inspect is Peek for a command that does not count as a use of the key.
func (tx *Tx) Inspect(key []byte) Value {
	c := tx.store.cache
	tx.store.cache = nil
	v, _ := tx.Peek(key)
	tx.store.cache = c
	return v
}

// Examine is Get for such a command.
func (tx *Tx) Examine(key []byte) Value {
	c := tx.store.cache
	tx.store.cache = nil
	v := tx.Get(key)
	tx.store.cache = c
	return v
}

// Use returns what is noted of a key that exists. Only allkeys-lfu gives a frequency. It reports false if the store evicts nothing.
func (tx *Tx) Use(key []byte) (idleMs int64, frequency int, noted bool) {
	c, p := tx.store.cache, tx.store.find(key)
	if c == nil {
		return 0, 0, false
	}
	u := c.useOf(p.segment, p.index)
	return c.idleMs(u, tx.now), c.frequency(u, tx.now), true
}

// Eviction returns the store's policy.
func (tx *Tx) Eviction() eviction.Policy { return tx.store.Eviction() }
