package upkeep

import (
	"cmp"
	"slices"

	"example.com/baton/internal/cluster/partmap"
	"example.com/baton/internal/platform/host"
	"example.com/baton/internal/storage/record"
)

// Outlook is what Outdated needs to know of the cluster and of time.
type Outlook struct {
	Map       *partmap.Map
	Now       host.Instant
	PresentMs int64        // the partition's time, or 0 if that is not known
	Joined    record.Epoch // the highest in which the copy led or followed
	Doubted   func(partmap.NodeID) bool
}

// Outdated reports whether the copy should be removed for the limit on age: it is no member and is not being filled, so
// it hears of no deletes, and the first that it can have missed is due. That holds for a donor too.
//
// It must never be the last copy of anything. So the map must be from after this boot, or it might not show that the
// copy had become a member. And every member must be running, and one be heard from, since a forced recovery
// might otherwise need it.
func (v View) Outdated(t Outlook, age Age) bool {
	e := t.Map.Entries[v.Partition]
	if v.Log.Last.Index == 0 || e.Names(v.Self.Node) || t.Joined >= e.Epoch || !t.Map.Live(v.Self) {
		v.leftBehindAt, v.outdated = 0, false
		return false
	}
	v.leftBehindAt = cmp.Or(v.leftBehindAt, t.Now) // so that a copy of an idle partition has time to be asked back
	_, savedMs := v.Log.At(max(v.Log.Saved, 1))    // nothing that it holds was deleted before its first record
	v.outdated = t.Now.Sub(v.leftBehindAt) >= age.Step() && age.Due(AgeAt(savedMs, t.PresentMs)) &&
		!slices.ContainsFunc(e.Set, func(m partmap.Member) bool { return !t.Map.Live(m) }) &&
		slices.ContainsFunc(e.Set, func(m partmap.Member) bool { return !t.Doubted(m.Node) })
	return v.outdated
}

// WasOutdated is what Outdated last reported.
func (r *Retention) WasOutdated() bool { return r.outdated }

// Replaced reports whether the partition has all its copies on other nodes, or this node is to do without its own. They
// must be running, by a map from after this boot, or this one might be the last.
func (v View) Replaced(m *partmap.Map) bool {
	set, self := m.Entries[v.Partition].Set, v.Self.Node
	if !m.Live(v.Self) || slices.ContainsFunc(set, func(member partmap.Member) bool { return !m.Live(member) }) {
		return false
	}
	return v.sheds(m) || len(set) >= len(m.Plan[v.Partition]) && !slices.Contains(v.Sources(m).List(), self)
}

// sheds reports whether this copy, which is no member, is to make room on its node's full disk.
func (v View) sheds(m *partmap.Map) bool {
	self := v.Self.Node
	return m.Node(self).Sheds && len(m.Entries[v.Partition].Set) > 0 && !slices.Contains(m.DonorsOf(v.Partition), self)
}
