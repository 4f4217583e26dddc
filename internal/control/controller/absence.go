package controller

import (
	"slices"
	"time"

	"example.com/baton/internal/cluster/partmap"
	"example.com/baton/internal/control/placement"
)

// restartGraces is how many grace periods a node gets if it said that it was stopping. It is probably being restarted,
// perhaps with its machine.
const restartGraces = 6

// zoneGraces is how many it gets if its whole zone is down. That is mostly a cut, and a rebuild would copy a third of the
// data into zones that have taken on its load too.
const zoneGraces = 30

// Grace is how long a node may be down before its copies are rebuilt elsewhere.
func Grace(n *partmap.Node, lostZones []string, rebuildAfter time.Duration) time.Duration {
	switch {
	case slices.Contains(lostZones, n.Zone):
		return zoneGraces * rebuildAfter
	case n.Stopping:
		return restartGraces * rebuildAfter
	}
	return rebuildAfter
}

// longDown reports whether a node's grace period is over. For one that failed before its time, the controller goes by
// the voters. A zone's nodes come back one by one, so those that are left get as long as for a restart.
func (d *draft) longDown(n *partmap.Node, lostZones []string) bool {
	s := d.state(n.ID)
	if slices.Contains(lostZones, n.Zone) {
		s.zoneLostAt = d.now
	} else if s.zoneLostAt > s.downAt && d.now.Sub(s.zoneLostAt) < restartGraces*d.Timing.RebuildAfter {
		return false
	}
	return d.now.Sub(s.downAt) >= Grace(n, lostZones, d.Timing.RebuildAfter) || s.overdue && s.downAt < d.since
}

// formerPlan is the plan from just before a node went away, and the nodes that it was for.
type formerPlan struct {
	nodes []placement.Node
	rows  [][]partmap.NodeID
}

// keptPlans bounds the former plans, since a node may never come back.
const keptPlans = 8

// planToStartFrom is called when the nodes that may hold copies change. If that undoes an absence, it returns the plan from
// before it. An even plan alone would give the node any partitions, and not those that it still has on its disk.
func (d *draft) planToStartFrom() [][]partmap.NodeID {
	nodes := eligibleNodes(d.m)
	if i := slices.IndexFunc(d.formerPlans, func(f formerPlan) bool { return slices.Equal(f.nodes, nodes) }); i >= 0 {
		rows := slices.Concat(d.formerPlans[i].rows, d.m.Plan[d.m.Partitions:])
		d.formerPlans = d.formerPlans[:i]
		return rows
	}
	if slices.ContainsFunc(d.Nodes, func(n *partmap.Node) bool { return n.Away }) {
		kept := d.formerPlans[max(0, len(d.formerPlans)+1-keptPlans):]
		d.formerPlans = slices.Concat(kept, []formerPlan{{eligibleNodes(d.planned), d.m.Plan[:d.m.Partitions]}})
	}
	return d.m.Plan
}
