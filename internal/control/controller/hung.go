package controller

// A fill can also hang while its partition serves, a copy short or with one to drain. The remedies are those of stuck.go, with more care:
// such a fill may only be waiting for its turn, and a change of active would cost an outage where there is none.

import (
	"slices"

	"example.com/baton/internal/cluster/partmap"
	"example.com/baton/internal/storage/record"
)

// findHungFills sets apart the stuck fills of the partitions that serve. It keeps those into nodes that take nothing else either.
func (d *draft) findHungFills(all map[record.PartitionID]*news) {
	for p, s := range d.hung {
		s.nodes = slices.DeleteFunc(s.nodes, func(id partmap.NodeID) bool { return !slices.Contains(d.m.Entries[p].Pending, id) })
		if d.hung[p] = s; len(s.nodes) == 0 {
			delete(d.hung, p)
		}
	}
	var busy map[partmap.NodeID]bool
	for p, n := range all {
		e := d.m.Entries[p]
		if len(n.stuck) == 0 || d.liveMembers(e) < d.m.MinCopies || slices.ContainsFunc(n.stuck, e.Names) {
			continue
		}
		if busy == nil {
			busy = d.healingNodes(all)
		}
		n.hung = slices.DeleteFunc(slices.Clone(n.stuck), func(id partmap.NodeID) bool {
			r := d.reportOf(id)
			if r == nil || len(e.Set) >= d.m.Copies && len(r.Lacking) > 0 { // a drain's fills take turns with older history
				return true
			}
			return busy[id] || r.Loading || d.m.DoesWithout(e, id)
		})
		n.stuck = nil
	}
}

func (d *draft) liveMembers(e *partmap.Entry) (count int) {
	for _, m := range e.Set {
		if d.m.Live(m) {
			count++
		}
	}
	return count
}

// healingNodes returns those that are being filled for a partition that is short, and whose active has no complaint of that.
func (d *draft) healingNodes(all map[record.PartitionID]*news) map[partmap.NodeID]bool {
	busy := map[partmap.NodeID]bool{}
	for _, p := range d.unsettled.partitions {
		e, n := d.m.Entries[p], all[p]
		for _, id := range e.Pending {
			if d.m.LacksCopies(e) && d.m.Live(e.Active) && (n == nil || !slices.Contains(n.stuck, id)) {
				busy[id] = true
			}
		}
	}
	return busy
}

// remedyHungFills blames the active only if it gets nothing through to two nodes. It must not take the role back at once.
func (d *draft) remedyHungFills(p record.PartitionID, next *partmap.Entry, fit []partmap.Member, n *news) {
	s := d.hung[p]
	if len(n.hung) == 0 || d.now < s.dueAt {
		return
	}
	blames := s.remedies%2 == 1 && len(n.hung) > 1
	s.count(d.now)
	s.nodes = n.hung
	if others := d.otherActives(next, fit, n); blames && len(others) > 0 {
		shunned := &d.state(next.Active.Node).shunned
		shunned.until, d.again = max(shunned.until, s.dueAt.Add(d.Timing.Probation)), d.now
		next.Active, next.Cause = d.best(p, others, n), partmap.Failover
	}
	d.hung[p] = s
}
