package partition

import (
	"cmp"
	"slices"

	"example.com/baton/internal/cluster/partmap"
)

// A node that has lost its roles to a full disk hears of no deletes. Once enough of what it holds has been deleted, the
// map says that it sheds: it removes its copies to make room, and is then refilled.

// prepareRefill notes when a node of the active's plan begins to shed.
func (c *Copy) prepareRefill(m *partmap.Map) {
	if slices.ContainsFunc(m.Plan[c.id], func(id partmap.NodeID) bool { n := m.Node(id); return n != nil && n.Sheds }) {
		c.lead.shedAt = cmp.Or(c.lead.shedAt, c.log.Saved)
	} else {
		c.lead.shedAt = 0
	}
}

// RefillAwaitsSnapshot reports that the active's snapshot is from before then. A refill from it would replay the deleted
// keys, and fill that disk again.
func (c *Copy) RefillAwaitsSnapshot() bool {
	c.lock()
	defer c.unlock()
	return c.lead != nil && c.lead.shedAt > c.files.Base.Index
}
