package controller

import (
	"example.com/baton/internal/cluster/partmap"
	"example.com/baton/internal/storage/record"
)

// CacheSize is what a cache's active should keep it to for a while, so that a copy which it lacks fits a smaller node.
// It is only advice, since the plan goes by the sizes that are reported.
type CacheSize struct {
	Partition record.PartitionID
	Bytes     int64
}

// CacheSizes returns those that m calls for.
func (c *Controller) CacheSizes(m *partmap.Map) (sizes []CacheSize) {
	d := &draft{Controller: c, Command: new(partmap.Command), m: m}
	for database := 1; database < len(m.Databases); database++ {
		p := m.PartitionOfDatabase(database)
		if e := m.Entries[p]; !m.IsCache(p) || len(e.Set) >= m.Copies || !m.Live(e.Active) {
			continue
		}
		if bytes := d.room().SizeForCopies(int(p), m.Plan[p], d.withLimits(eligibleNodes(m)), m.Copies); bytes > 0 {
			sizes = append(sizes, CacheSize{p, bytes})
		}
	}
	return sizes
}
