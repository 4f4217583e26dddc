package controller

import (
	"cmp"
	"maps"
	"slices"

	"example.com/baton/internal/cluster/admin"
	"example.com/baton/internal/cluster/partmap"
	"example.com/baton/internal/storage/record"
)

// reconcile gives a new epoch to each partition whose roles should change.
func (d *draft) reconcile() {
	all := d.gatherNews()
	d.forgetStuckFills()
	d.findHungFills(all)
	if d.renewsEpochs() {
		for p := range record.PartitionID(len(d.m.Entries)) {
			all[p] = cmp.Or(all[p], &noNews)
		}
	}
	for _, p := range union(d.findUnsettled(), slices.Collect(maps.Keys(all))) {
		if d.forced[p] || d.m.Entries[p].Epoch == 0 {
			continue
		}
		if next, ok := d.nextEntry(p, d.m.Entries[p], cmp.Or(all[p], &noNews)); ok {
			d.Changes = append(d.Changes, partmap.Change{Partition: p, Entry: next})
		}
	}
	d.keepDonors(all)
	d.noteServed()
}

// nextEntry returns the partition's next epoch, if it needs one.
//
// This is where the controller keeps saved writes safe: the new active is always a member of the last set, and so has
// them all, and the set only shrinks. The exceptions are a copy that the active has itself proposed for admission, and
// a recovery.
func (d *draft) nextEntry(p record.PartitionID, e *partmap.Entry, n *news) (next partmap.Entry, ok bool) {
	next = partmap.Entry{Active: e.Active, Set: e.Set, Cause: partmap.Settle}
	if !slices.ContainsFunc(e.Set, d.m.Live) {
		return d.recover(p, e, n.answers)
	}
	if q := n.proposal; q != nil && d.m.Live(e.Active) {
		d.grant(&next, q)
	}
	fit := d.remedyFills(p, &next, d.fitMembers(p, &next, n), n)
	if !slices.Contains(fit, next.Active) && (len(fit) > 0 || !d.m.Live(next.Active)) {
		candidates := fit
		if len(fit) == 0 {
			candidates = slices.DeleteFunc(slices.Clone(next.Set), func(m partmap.Member) bool { return !d.m.Live(m) })
		}
		next.Active, next.Cause = d.best(p, candidates, n), partmap.Failover
	}
	keep := d.withSlow(&next, d.withoutSpares(p, e, &next, fit, n), n)
	if len(keep) >= d.m.MinCopies && slices.Contains(keep, next.Active) && len(keep) < len(next.Set) && !d.hasty(next.Set, keep) {
		if next.Set = keep; next.Cause == partmap.Settle {
			next.Cause = partmap.Shrink
		}
	}
	next.Pending = d.pending(p, e, &next, len(fit), d.working(&next, keep))
	if next.Cause == partmap.Settle && !slices.Equal(next.Pending, e.Pending) {
		next.Cause = partmap.Fill
	}
	return next, next.Cause != partmap.Settle || n.proposal != nil || d.renewsEpochs()
}

// hasty reports whether a set would drop a restarted node in favour of one that has not reported yet. After
// a power cut that one may never return, and the partition would wait for it with two good copies at hand.
func (d *draft) hasty(set, keep []partmap.Member) bool {
	return slices.ContainsFunc(keep, func(m partmap.Member) bool { return d.reportOf(m.Node) == nil }) &&
		slices.ContainsFunc(set, func(m partmap.Member) bool { return !d.m.Live(m) && d.reportOf(m.Node) != nil })
}

// grant does what the active proposed, for the members that are still live. The active gets a new epoch even if none
// is, since only that releases it from its proposal.
func (d *draft) grant(next *partmap.Entry, q *partmap.Proposal) {
	if slices.Contains(next.Set, q.Successor) && d.m.Live(q.Successor) {
		next.Active, next.Cause = q.Successor, partmap.HandOver
	}
	for _, m := range q.Admit {
		if d.m.Live(m) {
			others := slices.DeleteFunc(slices.Clone(next.Set), func(old partmap.Member) bool { return old.Node == m.Node })
			next.Set, next.Cause = slices.Concat(others, []partmap.Member{m}), partmap.Grow
			d.state(m.Node).admittedAt = d.now
		}
	}
}

// fitMembers returns the members that are live, and not to blame for holding the partition up.
// Of two that cannot reach each other, the one with more cut links is to blame, or else the replica.
func (d *draft) fitMembers(p record.PartitionID, e *partmap.Entry, n *news) (fit []partmap.Member) {
	blamed := []partmap.NodeID{n.stalled}
	for _, m := range e.Set {
		s, active := d.state(m.Node), d.state(e.Active.Node)
		switch cut := d.m.Live(e.Active) && slices.Contains(s.cut, e.Active.Node); {
		case cut && len(active.cut) > len(s.cut):
			blamed = append(blamed, e.Active.Node)
		case cut || s.slow != admin.KeepsUp:
			blamed = append(blamed, m.Node)
		}
	}
	for _, m := range e.Set {
		if !d.m.Live(m) {
			continue
		}
		if !slices.Contains(blamed, m.Node) {
			fit = append(fit, m)
		} else if d.m.Entries[p].Names(m.Node) {
			d.shun(m.Node)
		}
	}
	return fit
}

// best picks an active. In order of weight, it is not stopping, has its older history, is not shunned,
// and comes early in the plan.
func (d *draft) best(p record.PartitionID, members []partmap.Member, n *news) partmap.Member {
	flaws := func(m partmap.Member) []uint {
		node := d.m.Node(m.Node)
		return []uint{oneIf(node.Stopping), oneIf(slices.Contains(n.lacking, m.Node)), oneIf(node.Shunned), d.placeInPlan(p, m.Node)}
	}
	return slices.MinFunc(members, func(a, b partmap.Member) int { return slices.Compare(flaws(a), flaws(b)) })
}

// placeInPlan is 0 for the preferred active, and highest for a node that the plan does not name.
func (d *draft) placeInPlan(p record.PartitionID, id partmap.NodeID) uint {
	return uint(slices.Index(d.m.Plan[p], id))
}

func oneIf(b bool) uint {
	if b {
		return 1
	}
	return 0
}

// withoutSpares drops the replicas that are stopping, and those that the plan has replaced.
func (d *draft) withoutSpares(p record.PartitionID, e, next *partmap.Entry, fit []partmap.Member, n *news) []partmap.Member {
	if d.handingOver(e, next) {
		return fit
	}
	wanted, met := d.wantedMembers(p, e, fit, n)
	moved := next.Cause == partmap.Settle && met && slices.Contains(wanted, next.Active.Node)
	keep := slices.DeleteFunc(slices.Clone(fit), func(m partmap.Member) bool {
		return m != next.Active && (d.m.Node(m.Node).Stopping || moved && !slices.Contains(wanted, m.Node))
	})
	if len(keep) < d.m.MinCopies {
		return fit
	}
	return keep
}

// handingOver reports whether a successor has been named and does not serve yet. No member is dropped meanwhile, for
// two reasons. The former active parks commands only while it is a member; otherwise it would send clients to a node
// that has no new map yet, and sends them back. And a new epoch would make the successor start opening again.
func (d *draft) handingOver(e, next *partmap.Entry) bool {
	r := d.reportOf(next.Active.Node)
	serves := r != nil && r.MapIndex >= e.Index && !r.Changing
	return next.Cause == partmap.HandOver || e.Cause == partmap.HandOver && !serves
}

// wantedMembers returns the planned nodes, and a stand-in for each that needs one, which is no drained node. It reports
// whether every one is a fit member, and has said in this epoch that it has its history.
func (d *draft) wantedMembers(p record.PartitionID, e *partmap.Entry, fit []partmap.Member, n *news) (wanted []partmap.NodeID, met bool) {
	whole := func(id partmap.NodeID) bool {
		r, member := d.reportOf(id), slices.ContainsFunc(fit, func(m partmap.Member) bool { return m.Node == id })
		return member && r != nil && r.MapIndex >= e.Index && !slices.Contains(n.lacking, id)
	}
	wanted = d.m.Plan[p]
	for _, id := range d.m.Plan[p] {
		if whole(id) {
			continue
		}
		if !d.needsStandIn(p, e, id) {
			return nil, false
		}
		members := slices.Concat([]partmap.Member{e.Active}, e.Set)
		i := slices.IndexFunc(members, func(m partmap.Member) bool {
			return !slices.Contains(wanted, m.Node) && whole(m.Node) && !d.m.Node(m.Node).Drained
		})
		if i < 0 {
			return nil, false
		}
		wanted = append(slices.Clip(wanted), members[i].Node)
	}
	return wanted, true
}

func (d *draft) isDrained(m partmap.Member) bool { return d.m.Live(m) && d.m.Node(m.Node).Drained }

// toReplace counts the members that are fit, and for which a drain needs others all the same.
func (d *draft) toReplace(p record.PartitionID, e *partmap.Entry) (count int) {
	for _, m := range e.Set {
		if d.isDrained(m) || d.holdsUpDrain(p, e, m.Node) {
			count++
		}
	}
	return count
}

// pending returns the copies to fill: the planned ones that are not members. It adds spares if those are too few to
// bring the partition back to its least number of copies, or if a planned node has long been slow or cut off. A node that
// is kept out is filled only as slow.go says. It is not counted on, since its disk may hang.
// Nor is one that seems slow, or whose fill is stuck.
func (d *draft) pending(p record.PartitionID, e, next *partmap.Entry, fit, working int) (pending []partmap.NodeID) {
	short := d.m.MinCopies - fit
	letIn := func(id partmap.NodeID) bool { return d.now >= d.state(id).keptOut.until }
	reliable := func(id partmap.NodeID) bool {
		return letIn(id) && !d.state(id).seemsSlow && !d.longFlapping(d.state(id)) && !d.fillIsStuck(p, id)
	}
	reachable := func(id partmap.NodeID) bool {
		n := d.m.Node(id)
		return n != nil && !n.Down && !n.Stopping && !slices.Contains(next.Set, partmap.Member{Node: id, Boot: n.Boot}) &&
			!slices.Contains(d.state(id).cut, next.Active.Node) && !slices.Contains(pending, id)
	}
	available := func(id partmap.NodeID) bool { return reachable(id) && (letIn(id) || d.needed(id, fit, working)) }
	coming := 0
	fill := func(id partmap.NodeID) {
		if pending = append(pending, id); reliable(id) {
			coming++
		}
	}
	for _, id := range d.m.Plan[p] {
		paused := slices.Contains(e.Pending, id) && d.m.Node(id) != nil && d.m.Node(id).Down // or each pause would cost two epochs
		follows := (reachable(id) || paused) && d.follows(id, next, fit)
		begun := slices.Contains(e.Pending, id) || follows && e.Names(id)
		if (follows || available(id)) && !next.Names(id) && (short > 0 || begun || d.mayFill(next.Active.Node, id, fit < d.m.Copies)) {
			fill(id)
		}
	}
	for _, m := range next.Set { // a restarted node that the set still names is filled without being listed
		if n := d.m.Node(m.Node); n != nil && n.Boot != m.Boot && available(m.Node) && reliable(m.Node) {
			coming++
		}
	}
	wanted := max(short, min(coming+d.standIns(p, next), d.m.Copies-fit+d.toReplace(p, next)))
	if coming >= wanted {
		return pending
	}
	for _, id := range slices.Concat(e.Pending, d.spares(p, d.m.Node(next.Active.Node))) {
		if coming < wanted && available(id) && !next.Names(id) {
			fill(id)
		}
	}
	return pending
}
