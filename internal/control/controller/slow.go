package controller

// What becomes of the copies on a slow node (standing.go says which nodes are slow):
//
//   - They are in a set only to make up its least number of copies, and the ones that are there already come first.
//   - They are filled and admitted only if the set would then keep them. Otherwise it would admit and drop them for ever.
//   - They follow until a spare has taken their place, so that they are level if needed.
//     None does while another is needed, nor once the node has run out of room: no write is refused for a follower's sake.

import (
	"cmp"
	"slices"

	"example.com/baton/internal/cluster/admin"
	"example.com/baton/internal/cluster/partmap"
	"example.com/baton/internal/storage/record"
)

// withSlow makes up the least number of copies with members that are only slow. Otherwise the set could not shrink, and
// would go on waiting for one that is dead.
func (d *draft) withSlow(e *partmap.Entry, keep []partmap.Member, n *news) []partmap.Member {
	for _, mayHang := range []bool{false, true} {
		for _, m := range slices.Concat([]partmap.Member{e.Active}, e.Set) {
			s := d.state(m.Node)
			works := d.m.Live(m) && m.Node != n.stalled && !slices.Contains(s.cut, e.Active.Node) && (mayHang || !d.hangs(e, m))
			if len(keep) < d.m.MinCopies && works && s.slow != admin.KeepsUp && !slices.Contains(keep, m) {
				keep = append(slices.Clip(keep), m)
			}
		}
	}
	return keep
}

// hangs reports that a replica is slow, and has lately stalled a partition. That outlasts the report of the stall, which
// ends with the very epoch that starts a fill in its place.
func (d *draft) hangs(e *partmap.Entry, m partmap.Member) bool {
	s := d.state(m.Node)
	return m != e.Active && s.slow != admin.KeepsUp && s.stalledAt != 0 && d.now.Sub(s.stalledAt) < d.Timing.Probation
}

// working counts the members that save writes, however slowly.
func (d *draft) working(e *partmap.Entry, keep []partmap.Member) (count int) {
	for _, m := range keep {
		if !d.hangs(e, m) {
			count++
		}
	}
	return count
}

// needed reports whether a set with so many fit and working members would keep a node that is kept out.
func (d *draft) needed(id partmap.NodeID, fit, working int) bool {
	return working < d.m.MinCopies || fit < d.m.MinCopies && d.state(id).slow == admin.KeepsUp
}

// follows reports whether a planned node stays pending, though its active will not admit it. A controller needs its
// processor and its network for that post.
func (d *draft) follows(id partmap.NodeID, e *partmap.Entry, fit int) bool {
	spared := id == d.Self && d.m.Node(id).Slow != admin.SlowDisk
	return d.m.MayFollow(id) && !spared && !d.state(id).outgrown && fit < d.m.Copies && d.m.DoesWithout(e, id) &&
		cmp.Or(d.reportOf(e.Active.Node), &Report{}).Defers && !d.reliesOn(id)
}

// reliesOn reports that some partition needs a slow node, which must then keep its disk for that.
func (d *draft) reliesOn(id partmap.NodeID) bool {
	if d.relied == nil {
		d.relied = map[partmap.NodeID]bool{}
	}
	relies, known := d.relied[id]
	if !known {
		relies = slices.ContainsFunc(d.unsettled.partitions, func(p record.PartitionID) bool {
			e := d.m.Entries[p]
			return e.Holds(id) && !d.m.DoesWithout(e, id)
		})
		d.relied[id] = relies
	}
	return relies
}
