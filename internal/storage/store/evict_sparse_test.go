package store

import (
	"testing"

	"example.com/baton/internal/storage/eviction"
)

func TestTheWorstKeysGoWhenFewHaveADeadline(t *testing.T) {
	const lasting, sessions, pages, turns = 200_000, 20, 30, 200
	for _, policy := range []eviction.Policy{eviction.VolatileTTL, eviction.VolatileLRU} {
		c := newTestCache(t, policy)
		for _, deadline := range []int64{c.nowMs + 1e6, 0} { // so that every group has had one
			for at := 0; at < lasting; at += 1000 {
				c.do(func(tx *Tx) {
					for i := range 1000 {
						tx.SetString(cacheKey(-1-at-i), nil, deadline)
					}
				})
			}
		}
		for i := range sessions + pages + turns {
			c.do(func(tx *Tx) { tx.SetString(cacheKey(i), nil, c.nowMs+[...]int64{1e9, 1e6}[min(i/sessions, 1)]) })
			c.do(func(tx *Tx) {
				for session := range sessions {
					if i >= sessions && !tx.Get(cacheKey(session)).Exists() {
						t.Fatalf("%s has evicted a session, at key %d", policy, i)
					}
				}
			})
			for c.Len() > lasting+sessions+pages {
				c.do(func(tx *Tx) { tx.EvictKeys(1) })
			}
		}
		c.nowMs += 2e9
		for more := true; more; {
			c.do(func(tx *Tx) { more = tx.ExpireDue(100) })
		}
		if c.Len() != lasting {
			t.Errorf("with %s, %d keys outlive their deadlines", policy, c.Len()-lasting)
		}
	}
}
