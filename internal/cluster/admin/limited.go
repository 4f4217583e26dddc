package admin

import "slices"

// WithoutTotals returns the status for a user with limits. It says where each partition is and whether it serves, but has
// no figure to which other users add, and only the consumers and databases' sizes that are the user's to see.
func (s *Status) WithoutTotals(seesDatabase func(number int) bool, ownsConsumer func(name string) bool) *Status {
	t := *s
	t.Withheld = true
	t.Nodes, t.Partitions, t.Databases = slices.Clone(s.Nodes), slices.Clone(s.Partitions), slices.Clone(s.Databases)
	for i, n := range t.Nodes {
		t.Nodes[i].Usage = Usage{MemoryLimit: n.MemoryLimit, ClockOffset: n.ClockOffset, LackingHistory: n.LackingHistory}
	}
	for i := range t.Partitions {
		t.Partitions[i].dropTotals()
	}
	for i := range t.Databases {
		if d := &t.Databases[i]; !seesDatabase(d.Number) {
			d.Keys, d.MemoryBytes, d.Withheld = 0, 0, true
			d.Partition.dropTotals()
		}
	}
	t.Consumers = slices.DeleteFunc(slices.Clone(s.Consumers), func(c Consumer) bool { return !ownsConsumer(c.Name) })
	t.Archives, t.Gateways, t.Keys = nil, []Gateway{}, Keys{}
	return &t
}

func (p *Partition) dropTotals() { p.Seq, p.Rate, p.Keys, p.MemoryBytes = 0, 0, 0, 0 }
