package controller

// A partition that is short of copies is out until a fill ends, and a fill can hang between nodes that both seem well.
// Nothing shows which end is to blame, or that it is not just in one long step. So no fill is broken off. The controller
// tries two remedies in turn: it fills a further spare beside the others, and it makes another member the active, whom
// they then follow. It waits twice as long after each, so a fill that is only slow gets few rivals.

import (
	"maps"
	"slices"
	"time"

	"example.com/baton/internal/cluster/partmap"
	"example.com/baton/internal/platform/host"
	"example.com/baton/internal/storage/record"
)

// firstRemedyTime is how long the first remedy is given.
const firstRemedyTime = 2 * time.Second

// stuckFills is what has been tried since a partition last served.
type stuckFills struct {
	nodes    []partmap.NodeID // whose fills are not counted on
	remedies int
	dueAt    host.Instant // the next one
}

func (s *stuckFills) count(now host.Instant) {
	s.dueAt, s.remedies = now.Add(firstRemedyTime<<s.remedies), s.remedies+1
}

func (d *draft) fillIsStuck(p record.PartitionID, id partmap.NodeID) bool {
	return slices.Contains(d.stuck[p].nodes, id) || slices.Contains(d.hung[p].nodes, id)
}

// remedyFills tries the next remedy if one is due, and returns the fit members whose own fills are not stuck.
func (d *draft) remedyFills(p record.PartitionID, next *partmap.Entry, fit []partmap.Member, n *news) []partmap.Member {
	d.remedyHungFills(p, next, fit, n)
	s, known := d.stuck[p]
	if !known && len(n.stuck) == 0 {
		return fit
	}
	if n.proposal != nil {
		for _, m := range n.proposal.Admit {
			s.nodes = slices.DeleteFunc(s.nodes, func(id partmap.NodeID) bool { return id == m.Node })
		}
	}
	if len(n.stuck) > 0 && d.now >= s.dueAt {
		if others := d.otherActives(next, fit, n); s.remedies%2 == 1 && len(others) > 0 {
			next.Active, next.Cause = d.best(p, others, n), partmap.Failover
		} else {
			s.nodes = slices.Clone(n.stuck)
		}
		s.count(d.now)
	}
	if len(n.stuck) > 0 {
		d.again = min(d.again, s.dueAt)
	}
	fit = slices.DeleteFunc(fit, func(m partmap.Member) bool { return m != next.Active && slices.Contains(s.nodes, m.Node) })
	if d.stuck[p] = s; len(fit) >= d.m.MinCopies {
		delete(d.stuck, p)
	}
	return fit
}

// otherActives returns the members that could send the fills instead.
func (d *draft) otherActives(e *partmap.Entry, fit []partmap.Member, n *news) []partmap.Member {
	return slices.DeleteFunc(slices.Clone(fit), func(m partmap.Member) bool {
		r := d.reportOf(m.Node)
		return m == e.Active || slices.Contains(n.stuck, m.Node) || r == nil || r.Loading
	})
}

// forgetStuckFills ends the remedies of the partitions that serve again.
func (d *draft) forgetStuckFills() {
	maps.DeleteFunc(d.stuck, func(p record.PartitionID, _ stuckFills) bool {
		e := d.m.Entries[p]
		r := d.reportOf(e.Active.Node)
		return r != nil && r.MapIndex >= e.Index && r.Opening+len(r.StuckFills) == 0
	})
}
