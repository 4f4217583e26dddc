package sweep

import (
	"slices"
	"sync/atomic"

	"example.com/baton/internal/cluster/partmap"
	"example.com/baton/internal/platform/host"
	"example.com/baton/internal/storage/record"
)

// tenures is a map, together with how long this node has known each partition to have its present active. Those never change.
type tenures struct {
	*partmap.Map
	self partmap.NodeID
	// began is when the active last changed, or may have: the node knows nothing of the time before its first map, nor
	// of maps that it missed. It is 0 for a partition that has had no other.
	began []host.Instant
	// firstStamp is that of the first scan since a node lost the last of its slots, or this one restarted (pages.go).
	firstStamp *atomic.Uint64
}

// advance returns the tenures of a later map. The receiver is nil before the first.
func (t *tenures) advance(m *partmap.Map, self partmap.NodeID, now host.Instant) *tenures {
	if t == nil {
		t = &tenures{Map: m.Blank(), began: make([]host.Instant, len(m.Entries)), firstStamp: new(atomic.Uint64)}
	}
	next := &tenures{m, self, t.began, t.firstStamp}
	changed, _ := m.Diff(t.Map)
	losers := map[partmap.Member]bool{}
	for _, p := range changed {
		was, is := t.Entries[p], m.Entries[p]
		first := was.Epoch == 0 && is.Epoch <= m.RestoredEpoch+1
		if first || is.Active == was.Active && is.Epoch <= was.Epoch+1 || m.DatabaseOf(p) != 0 {
			continue
		}
		if len(losers) == 0 {
			next.began = slices.Clone(t.began)
		}
		next.began[p], losers[was.Active] = now, true
	}
	for p := 0; p < m.Partitions && len(losers) > 0; p++ {
		delete(losers, m.Entries[p].Active)
	}
	was, is := t.Node(self), m.Node(self) // its first map may be an old one, from its disk
	if len(losers) > 0 || was != nil && is != nil && was.Boot != is.Boot {
		next.firstStamp = new(atomic.Uint64)
	}
	return next
}

// leavesToOthers reports whether every map since that time has named another node, the same one, for a partition.
// With host.Never only the present map counts.
func (t *tenures) leavesToOthers(p record.PartitionID, since host.Instant) bool {
	active := t.Entries[p].Active.Node
	if active == t.self || since == host.Never {
		return active != t.self
	}
	return (t.began[p] == 0 || t.began[p] < since) && t.Node(active) != nil
}
