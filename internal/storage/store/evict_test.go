package store

import (
	"fmt"
	"math/rand/v2"
	"testing"

	"example.com/baton/internal/storage/eviction"
)

// testCache is a store that evicts, and a replica of it. Its clock moves by a tick for each Tx.
type testCache struct {
	*Store
	t       *testing.T
	replica *Store
	nowMs   int64
}

func newTestCache(t *testing.T, policy eviction.Policy) *testCache {
	c := &testCache{Store: newTestStore(t, newTestArena(t), 1), t: t, replica: newTestStore(t, newTestArena(t), 2), nowMs: 1_800_000_000_000}
	c.SetEviction(policy, c.nowMs)
	return c
}

func (c *testCache) do(f func(*Tx)) {
	c.nowMs += tickMs
	tx := c.Begin(c.nowMs, nil)
	f(tx)
	changes, _ := tx.Changes()
	tx.Commit(1)
	c.Release(1)
	must(c.t, c.replica.Apply(changes))
}

func cacheKey(i int) []byte { return fmt.Append(nil, "key:", i) }

func TestEachPolicyEvictsItsOwnKeysFirst(t *testing.T) {
	const keys = 20_000
	for _, policy := range []eviction.Policy{eviction.AllKeysLRU, eviction.AllKeysLFU, eviction.VolatileLRU, eviction.VolatileTTL} {
		c := newTestCache(t, policy)
		// Of every four keys the first is read often, the second was read last, the third lives longest, and the fourth has no deadline.
		for i := range keys {
			c.do(func(tx *Tx) {
				tx.SetString(cacheKey(i), make([]byte, 100), [...]int64{c.nowMs + 1e7, c.nowMs + 1e7, c.nowMs + 1e8, 0}[i%4])
				for n := 0; i%4 == 0 && n < 300; n++ {
					tx.Get(cacheKey(i))
					tx.CountUses()
				}
			})
		}
		for i := range keys {
			c.do(func(tx *Tx) {
				if tx.Inspect(cacheKey(i)); i%4 == 1 {
					v, _ := c.Glance(cacheKey(i), new(Lookahead), c.nowMs)
					c.CountGlance(v, c.nowMs)
				}
			})
		}
		for c.Len() > keys*6/10 {
			c.do(func(tx *Tx) { tx.EvictKeys(10_000) })
		}
		var left [4]int
		for i := range keys {
			if c.Look(cacheKey(i)).Exists() {
				left[i%4]++
			}
		}
		spared := map[eviction.Policy][]int{eviction.AllKeysLRU: {1}, eviction.AllKeysLFU: {0}, eviction.VolatileLRU: {1, 3}, eviction.VolatileTTL: {2, 3}}[policy]
		for _, kind := range spared {
			if left[kind] != keys/4 {
				t.Errorf("%s leaves %v of each kind", policy, left)
			}
		}
		for c.Evictable() {
			c.do(func(tx *Tx) { tx.EvictKeys(1 << 30) })
		}
		if want := keys / 4 * (len(spared) - 1); c.Len() != want || c.replica.Len() != want || c.arena.Evicted() != uint64(keys-want) {
			t.Errorf("%s ends with %d keys, its replica with %d, after %d evictions", policy, c.Len(), c.replica.Len(), c.arena.Evicted())
		}
	}
}

func TestNotesFollowTheirKeysAsTheTableChanges(t *testing.T) {
	c, random, usedAt := newTestCache(t, eviction.AllKeysLRU), rand.New(rand.NewPCG(1, 1)), map[int]int64{}
	for _, writes := range []int{9, 1, 9, 0} { // in ten, so that segments split and merge
		for range 20_000 {
			i := random.IntN(5000)
			c.do(func(tx *Tx) {
				if delete(usedAt, i); random.IntN(10) < writes {
					tx.SetString(cacheKey(i), nil, 0)
					usedAt[i] = c.nowMs
				} else {
					tx.Delete(cacheKey(i))
				}
			})
		}
		c.arena.BeginCompaction()
		for c.Compact() {
			continue
		}
		c.arena.EndCompaction()
		c.do(func(tx *Tx) {
			for i, at := range usedAt {
				if idleMs, _, _ := tx.Use(cacheKey(i)); idleMs != c.nowMs-at {
					t.Fatalf("key %d has been idle for %d ms, not %d", i, c.nowMs-at, idleMs)
				}
			}
		})
	}
	for c.Evictable() {
		c.do(func(tx *Tx) { tx.EvictKeys(1 << 30) })
	}
	if c.Bytes() != 0 {
		t.Errorf("an empty cache holds %d bytes", c.Bytes())
	}
}

func TestASnapshotCountsTheEvictedKeysThatItPins(t *testing.T) {
	c := newTestCache(t, eviction.AllKeysLRU)
	for i := range 2000 {
		c.do(func(tx *Tx) { tx.SetString(cacheKey(i), make([]byte, 1000), 0) })
	}
	var evicted int64
	snapshot := c.Snapshot()
	defer snapshot.Close()
	if c.do(func(tx *Tx) { evicted = tx.EvictKeys(100_000) }); evicted < 100_000 || c.PinnedBytes() != evicted {
		t.Errorf("%d bytes are evicted, and %d pinned", evicted, c.PinnedBytes())
	}
	for done := false; !done; {
		_, done = snapshot.Next(nil, 1<<20)
	}
	if c.PinnedBytes() != 0 {
		t.Errorf("%d bytes are pinned at the snapshot's end", c.PinnedBytes())
	}
}
