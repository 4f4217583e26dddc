package partmap

import (
	"slices"

	"example.com/baton/internal/cluster/admin"
	"example.com/baton/internal/format"
	"example.com/baton/internal/storage/record"
)

// A fence is a map that a node must have before the voters let it serve on (agent/permit.go). Three kinds of map are
// fences: one that prepares a forced recovery, the first of a line, and one that changes the voters, the electorate or the level, or ends a primary's reign.

// Fenced reports that the epoch has no active, since the partition is about to be recovered by force.
func (e *Entry) Fenced() bool { return e.Epoch != 0 && e.Active.IsPlaceholder() }

// Fence returns the next epoch's entry if that is to be Fenced. It keeps the set, so it gives up nothing yet: a member
// that comes back is made active as after any failure.
func (e *Entry) Fence() Entry {
	return Entry{Active: Member{Node: e.Active.Node}, Set: e.Set, Pending: e.Pending, Cause: Failover}
}

// raisesFence reports whether the map after a command is a fence.
func (m *Map) raisesFence(c *Command) bool {
	votes := func(id NodeID) bool { return m.Node(id) != nil && m.Node(id).Voter }
	return c.Level != 0 || c.Reign != nil && c.Reign.Mode == admin.Fenced || m.Level() >= format.Level4 && (m.InElectorate(c.Remove) ||
		slices.ContainsFunc(c.Nodes, func(n *Node) bool { return n.Voter != votes(n.ID) }) ||
		slices.ContainsFunc(c.Changes, func(change Change) bool { return change.Entry.Active.IsPlaceholder() }))
}

// ForcedEpoch returns a partition's last epoch that began with a forced recovery or a new line, or 0.
func (m *Map) ForcedEpoch(p record.PartitionID) record.Epoch {
	switch e := m.Entries[p]; {
	case e.Cause == ForcedRecovery:
		return e.Epoch
	case m.Forced != nil:
		return m.Forced[p]
	}
	return 0
}

// LastFence returns the Fence, which for a nil map is 0.
func (m *Map) LastFence() uint64 {
	if m == nil {
		return 0
	}
	return m.Fence
}

// ForcedFence returns the fence that a partition's last forced recovery outwaited, or 0. No node has served without it since.
func (m *Map) ForcedFence(p record.PartitionID) uint64 {
	if m == nil || int(p) >= len(m.ForcedFences) {
		return 0
	}
	return m.ForcedFences[p]
}

func (m *Map) noteForcedFences(c *Command, outwaited uint64) {
	forced := func(change Change) bool { return change.Entry.Cause == ForcedRecovery }
	if outwaited == 0 || !slices.ContainsFunc(c.Changes, forced) { // below level 4 there are no fences
		return
	}
	fences := make([]uint64, len(m.Entries))
	copy(fences, m.ForcedFences)
	for _, change := range c.Changes {
		if forced(change) {
			fences[change.Partition] = outwaited
		}
	}
	m.ForcedFences = fences
}
