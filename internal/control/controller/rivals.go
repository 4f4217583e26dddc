package controller

import (
	"slices"
	"time"

	"example.com/baton/internal/cluster/admin"
	"example.com/baton/internal/storage/record"
)

// Each forced recovery of a partition has a random id, and a log lists those that it has been through. Two copies are
// rivals if neither has been through the other's last recovery. One of those recoveries then knew nothing of the
// other, so the copies' epochs and times say nothing of which came later. Only the operator knows.

// lastRecovery is 0 for a log that names none.
func (a answer) lastRecovery() record.BranchID {
	if n := len(a.Recoveries); n > 0 {
		return a.Recoveries[n-1]
	}
	return record.BranchID(a.LossMs) // a log from level 3 has only its time to tell it from others
}

// rivals groups the answers by their last recovery. It leaves out those that name none, or one that another has gone on from.
func rivals(answers []answer) (groups [][]answer) {
	for _, a := range answers {
		last := a.lastRecovery()
		follows := func(b answer) bool { return b.lastRecovery() != last && slices.Contains(b.Recoveries, last) }
		if last == 0 || slices.ContainsFunc(answers, follows) {
			continue
		}
		alike := func(g []answer) bool { return g[0].lastRecovery() == last || g[0].Branch == a.Branch }
		if i := slices.IndexFunc(groups, alike); i >= 0 {
			groups[i] = append(groups[i], a)
		} else {
			groups = append(groups, []answer{a})
		}
	}
	return groups
}

// preferred returns the rival that the first of the named nodes holds, or nil if they hold none.
func (d *draft) preferred(groups [][]answer, names []string) []answer {
	for _, name := range names {
		for _, g := range groups {
			if slices.ContainsFunc(g, func(a answer) bool { return d.m.Name(a.from.Node) == name }) {
				return g
			}
		}
	}
	return nil
}

func (d *draft) describeRivals(p record.PartitionID, groups [][]answer) (described []admin.Rival) {
	for _, g := range groups {
		best := d.highest(p, g)
		r := admin.Rival{Seq: uint64(best.Seq)}
		if best.EndMs != 0 {
			r.LastWrite = time.UnixMilli(best.EndMs - d.m.SkewMs).UTC()
		}
		for _, a := range g {
			r.Nodes = append(r.Nodes, d.m.Name(a.from.Node))
		}
		described = append(described, r)
	}
	return described
}
