package controller

import (
	"cmp"
	"slices"

	"example.com/baton/internal/cluster/admin"
	"example.com/baton/internal/cluster/partmap"
	"example.com/baton/internal/storage/record"
)

// surveyed reports whether every node that is up has said which copies it holds of the partitions that have no live
// member. It asks those that have not. Until then the best copy may be unknown, or a lost node still count as live.
func (d *draft) surveyed() bool {
	since, all := d.judged, true
	for _, e := range d.m.Used() {
		if !slices.ContainsFunc(e.Set, d.m.Live) {
			since = max(since, e.Index)
		}
	}
	for _, n := range d.m.Nodes {
		if r := d.reportOf(n.ID); n.Down || r != nil && r.Surveyed >= since {
			continue
		}
		if all, d.again = false, min(d.again, d.now.Add(d.Timing.Wave)); d.now.Sub(d.state(n.ID).askedAt) >= d.Timing.Wave {
			d.ask(n.ID)
		}
	}
	return all
}

// choice is what a forced recovery would do with one partition.
type choice struct {
	partition record.PartitionID
	answers   []answer
	kept      answer        // from no node if the operator has yet to choose, or if a database stays given up
	cut       []partmap.Cut // of the kept copy, if it needs one
	loss      admin.Loss
}

// forceRecovery restarts every waiting partition from the best copy there is, on any node, or from nothing. It first
// fences them off, and has the request sent again until that has taken effect.
func (d *draft) forceRecovery(q *admin.Request) ([]admin.Loss, error) {
	for _, name := range q.Keep {
		if d.m.NodeNamed(name) == nil {
			return nil, admin.NoSuchNode(name)
		}
	}
	choices, awaited := d.chooseCopies(q.Keep)
	losses := make([]admin.Loss, len(choices))
	for i, c := range choices {
		losses[i] = c.loss
	}
	switch {
	case awaited && len(choices) == 0:
		return nil, admin.ErrRetry
	case q.DryRun || len(choices) == 0:
		return losses, nil
	case q.Accepted != "" && q.Accepted != admin.Outcome(losses):
		return nil, admin.ErrRetry // the tool then looks again, and asks
	}
	if err := admin.CheckDecided(losses); err != nil {
		return nil, err
	}
	if stopped := d.fenceOff(choices); !stopped {
		return nil, admin.ErrRetry
	}
	choices = slices.DeleteFunc(choices, func(c choice) bool { return c.kept.from.Node == 0 })
	d.planForgotten(choices)
	for _, c := range choices {
		d.restartFrom(c)
	}
	if d.m.Reign.Mirrors() { // whose databases come back from the primary, with their old epochs
		d.startTerm(*d.m.Reign.Unmarked())
	} else {
		d.giveUpUnused()
	}
	return losses, nil
}

// chooseCopies covers the partitions that wait for an operator, and the databases that a new line's map takes for
// unused though some node has a copy. It leaves out a partition while a member's answer is awaited.
func (d *draft) chooseCopies(keep []string) (choices []choice, awaited bool) {
	all := d.gatherNews()
	up := slices.DeleteFunc(slices.Clone(d.m.Nodes), func(n *partmap.Node) bool { return n.Down })
	for i, e := range d.m.Entries {
		p := record.PartitionID(i)
		answers := cmp.Or(all[p], &noNews).answers
		unused := e.Epoch == 0 && (len(answers) == 0 || !d.m.AwaitsRecovery())
		if unused || d.mayServe(e, answers) {
			continue
		}
		if _, waitless := d.recover(p, e, answers); waitless && !slices.ContainsFunc(e.Set, d.m.Live) {
			continue
		}
		if slices.ContainsFunc(up, func(n *partmap.Node) bool { return e.Names(n.ID) && !answered(answers, n.ID) }) {
			awaited = true // its copy is being synced
			continue
		}
		choices = append(choices, d.choose(p, answers, keep, up[i%len(up)]))
	}
	return choices, awaited
}

// choose picks the longest log, unless the copies are rivals. With no copy, the partition starts empty on a spare node.
func (d *draft) choose(p record.PartitionID, answers []answer, keep []string, spare *partmap.Node) choice {
	e := d.m.Entries[p]
	c := choice{partition: p, answers: answers, loss: admin.Loss{Partition: int(p), Missing: d.missing(e, answers)}}
	for _, name := range c.loss.Missing {
		if n := d.m.NodeNamed(name); n != nil && n.Unfenced {
			c.loss.Unfenced = append(c.loss.Unfenced, name)
		}
	}
	groups := rivals(answers)
	unrecovered := slices.DeleteFunc(slices.Clone(answers), func(a answer) bool { return a.lastRecovery() != 0 })
	candidates := append(slices.Concat(groups...), unrecovered...)
	// A database that was given up has a rival that no node holds: the empty one, which clients may have seen since.
	givenUp := e.Epoch == 0 && d.m.Database(d.m.DatabaseOf(p)).GivenUp != 0
	if givenUp && len(groups) < 2 {
		groups = [][]answer{candidates}
	}
	if givenUp || len(groups) > 1 {
		candidates, c.loss.Rivals = d.preferred(groups, keep), d.describeRivals(p, groups)
		c.loss.GivenUp = givenUp
		c.loss.Undecided = candidates == nil && (!givenUp || len(keep) == 0)
	}
	switch {
	case len(answers) == 0:
		c.kept.from = partmap.Member{Node: spare.ID, Boot: spare.Boot}
	case len(candidates) == 0:
		return c
	default:
		c.kept = d.highest(p, candidates)
	}
	c.loss.Source, c.loss.Seq = d.m.Name(c.kept.from.Node), uint64(c.kept.Seq)
	if turn, found := d.abandonedFrom(c.kept); found {
		c.cut, c.loss.Seq = []partmap.Cut{{Partition: p, Epoch: c.kept.Branch.Epoch(), Keep: turn.Index - 1}}, uint64(turn.Seq)
		c.loss.Keep = uint64(c.cut[0].Keep)
	}
	return c
}

// planForgotten plans the databases that the map takes for unused. They are planned together, from where their copies
// are, or all would go to the same nodes.
func (d *draft) planForgotten(choices []choice) {
	var forgotten []int
	plan := slices.Clone(d.m.Plan)
	for _, c := range choices {
		p := c.partition
		if d.m.Entries[p].Epoch != 0 {
			continue
		}
		forgotten, plan[p] = append(forgotten, d.m.DatabaseOf(p)), []partmap.NodeID{c.kept.from.Node}
		for _, a := range c.answers {
			if !slices.Contains(plan[p], a.from.Node) && len(plan[p]) < d.m.Copies {
				plan[p] = append(plan[p], a.from.Node)
			}
		}
	}
	if len(forgotten) == 0 {
		return
	}
	planDatabases(d.m, d.withLimits(eligibleNodes(d.m)), append(d.m.UsedDatabases(), forgotten...), plan)
	for _, database := range forgotten {
		p := d.m.PartitionOfDatabase(database)
		d.setPlan([]partmap.PlanRow{{Partition: p, Nodes: plan[p]}})
	}
}

// restartFrom makes the kept copy the only member. The others may be ahead of it, and would then be refilled from nothing.
func (d *draft) restartFrom(c choice) {
	p, e := c.partition, d.m.Entries[c.partition]
	others := &partmap.Entry{Set: partmap.Placeholders(e.Set), Pending: e.Pending}
	if e.Epoch == 0 {
		for _, id := range d.m.Plan[p] {
			others.Set = append(others.Set, partmap.Member{Node: id})
		}
	}
	d.forced[p], d.Cuts = true, append(d.Cuts, c.cut...)
	d.Changes = append(d.Changes, partmap.Change{Partition: p, Entry: d.recovered(p, others, c.kept.from, partmap.ForcedRecovery)})
}

// giveUpUnused voids the copies that missing nodes may have of the other databases, if this command ends the wait for them.
func (d *draft) giveUpUnused() {
	if !d.m.AwaitsRecovery() || !d.forced[0] {
		return
	}
	for database := 1; database < partmap.Databases; database++ {
		if p := d.m.PartitionOfDatabase(database); d.m.Entries[p].Epoch == 0 && !d.forced[p] {
			d.changeDatabase(database, func(is *partmap.Database) { is.GivenUp = d.m.LineEpoch })
		}
	}
}

// mayServe reports whether a member is live and fit. A live one answers only if its copy is too damaged to serve.
func (d *draft) mayServe(e *partmap.Entry, answers []answer) bool {
	return slices.ContainsFunc(e.Set, func(m partmap.Member) bool { return d.m.Live(m) && !answered(answers, m.Node) })
}

func answered(answers []answer, id partmap.NodeID) bool {
	return slices.ContainsFunc(answers, func(a answer) bool { return a.from.Node == id })
}

// missing names the nodes that may hold a better copy than any that has answered: the rest of the set and, unless a
// member has a sound and current copy, every node that is down, since the map does not say who once held one.
func (d *draft) missing(e *partmap.Entry, answers []answer) []string {
	var ids []partmap.NodeID
	for _, m := range e.Set {
		if !answered(answers, m.Node) {
			ids = append(ids, m.Node)
		}
	}
	if !slices.ContainsFunc(ofMembers(e, answers), func(a answer) bool { return a.sound() && !d.outdated(a) }) {
		for _, n := range d.m.Nodes {
			if n.Down && !n.Joining && !e.Names(n.ID) {
				ids = append(ids, n.ID)
			}
		}
	}
	return d.m.Names(ids)
}
