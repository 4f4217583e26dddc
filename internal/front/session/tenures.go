package session

import (
	"slices"

	"example.com/baton/internal/control/partmap"
	"example.com/baton/internal/platform/host"
	"example.com/baton/internal/storage/record"
)

// tenures is a map, together with when this node last stopped being each partition's active. It never changes.
type tenures struct {
	*partmap.Map
	self  partmap.NodeID
	ended []host.Instant // 0 if it never has. What ended before the node started counts as ending then.
	// failovers are the last few, oldest first.
	failovers []failover
}

// advance returns the tenures of a later map. The receiver is nil before the first.
func (t *tenures) advance(m *partmap.Map, self partmap.NodeID, now host.Instant) *tenures {
	if t == nil {
		t = &tenures{Map: m.Blank(), ended: make([]host.Instant, len(m.Entries))}
	}
	next, copied := &tenures{m, self, t.ended, t.failovers}, false
	if push := smigrated(t.Map, m); push != nil {
		const kept = 8
		next.failovers = append(slices.Clip(t.failovers[max(0, len(t.failovers)+1-kept):]), failover{m.Index, push})
	}
	changed, _ := m.Diff(t.Map)
	for _, p := range changed {
		was, is := t.Entries[p], m.Entries[p]
		missedSome := is.Epoch != was.Epoch+1
		if is.Active.Node != self && (was.Active.Node == self || missedSome && slices.Contains(m.FormerActives(p), self)) {
			if !copied {
				next.ended, copied = slices.Clone(t.ended), true
			}
			next.ended[p] = now
		}
	}
	return next
}

// answersFor reports whether a map from any time after since may have sent clients here for a partition.
func (t *tenures) answersFor(p record.PartitionID, since host.Instant) bool {
	active := t.Entries[p].Active.Node
	if active == t.self || since == host.Never {
		return active == t.self
	}
	// CLUSTER SLOTS gives the first node the partitions whose active has been removed.
	return t.ended[p] != 0 && t.ended[p] >= since || t.Nodes[0].ID == t.self && t.Node(active) == nil
}

// lastFailover returns the index of the last map that failed a node over, or 0. The receiver may be nil.
func (t *tenures) lastFailover() uint64 {
	if t == nil || len(t.failovers) == 0 {
		return 0
	}
	return t.failovers[len(t.failovers)-1].index
}
