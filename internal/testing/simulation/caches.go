package simulation

import (
	"time"

	"example.com/baton/internal/cluster/admin"
	"example.com/baton/internal/storage/eviction"
)

// cacheShape is the database that evicts, unless that is 0.
type cacheShape struct {
	database int
	size     int64 // or 0, for what the nodes have room for
	policy   eviction.Policy
}

// forCaches gives half of the seeds nodes so small that the cache must make way for the other databases.
func (s shape) forCaches(r *run) shape {
	s.cache = cacheShape{database: 1, size: 48 << 10, policy: pick(r, eviction.AllKeysLRU, eviction.AllKeysLFU)}
	if r.oneIn(2) {
		s.cache.size, s.node.MemoryLimit = 0, 512<<10
	}
	s.node.HistoryBudget = max(s.node.HistoryBudget, 256<<10) // or each page would cost a trim
	s.databases, s.crossings = pick(r, 0, 1), r.oneIn(3)
	s.ballast, s.faultsWhileFresh = false, false
	return s
}

func (c *cluster) weatherStormWithACache() error {
	cache, made := c.shape.cache, false
	if cache.size == 0 {
		c.counts["caches with no size"]++
	}
	c.servers[0].ask(admin.Request{Op: admin.OpDatabase, Database: cache.database, MemoryLimit: &cache.size, Evicts: &cache.policy}, func(_ any, err error) {
		if made = true; err != nil {
			c.violate("node: cannot make a cache: %v", err)
		}
	})
	return inTurn(func() error { return c.await("the cache to be made", 10*time.Second, func() bool { return made }) }, c.weatherStorm)
}
