package controller

import (
	"cmp"
	"slices"

	"example.com/baton/internal/control/admin"
	"example.com/baton/internal/control/partmap"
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

// forceRecovery restarts every waiting partition from the best copy there is, on any node, or from nothing.
func (d *draft) forceRecovery(dryRun bool) ([]admin.Loss, error) {
	losses, all, awaited := []admin.Loss{}, d.gatherNews(), false
	up := slices.DeleteFunc(slices.Clone(d.m.Nodes), func(n *partmap.Node) bool { return n.Down })
	for i, e := range d.m.Used() {
		p := record.PartitionID(i)
		answers := cmp.Or(all[p], &noNews).answers
		if slices.ContainsFunc(e.Set, d.m.Live) {
			continue
		}
		if _, waitless := d.recover(p, e, answers); waitless {
			continue
		}
		if slices.ContainsFunc(up, func(n *partmap.Node) bool { return e.Names(n.ID) && !answered(answers, n.ID) }) {
			awaited = true // its copy is being synced
			continue
		}
		best := answer{from: partmap.Member{Node: up[i%len(up)].ID, Boot: up[i%len(up)].Boot}}
		if len(answers) > 0 {
			best = d.bestCopy(p, answers)
		}
		losses = append(losses, admin.Loss{Partition: i, Source: d.m.Name(best.from.Node), Seq: uint64(best.Seq), Missing: d.missing(e, answers)})
		if !dryRun {
			// The others may be ahead of the winner, and would then be refilled from nothing. So they are members no more.
			fenced := &partmap.Entry{Set: partmap.Placeholders(e.Set), Pending: e.Pending}
			d.forced[p] = true
			d.Changes = append(d.Changes, partmap.Change{Partition: p, Entry: d.recovered(p, fenced, best.from, partmap.ForcedRecovery)})
		}
	}
	losses = append(losses, d.recoverForgotten(all, dryRun)...)
	d.giveUpUnused()
	if awaited && len(losses) == 0 {
		return nil, admin.ErrRetry
	}
	return losses, nil
}

// bestCopy is the highest, among the logs that did not end before another's last recovery. One that did was given up
// then, though it may have the higher epochs: see Ahead.
func (d *draft) bestCopy(p record.PartitionID, answers []answer) answer {
	var lossMs int64
	for _, a := range answers {
		lossMs = max(lossMs, a.LossMs)
	}
	return d.highest(p, slices.DeleteFunc(slices.Clone(answers), func(a answer) bool { return a.LossMs != 0 && a.EndMs < lossMs }))
}

// recoverForgotten restarts the databases that a new line's map takes for unused, if some node has a copy.
func (d *draft) recoverForgotten(all map[record.PartitionID]*news, dryRun bool) (losses []admin.Loss) {
	var forgotten []int
	plan := slices.Clone(d.m.Plan)
	for p := record.PartitionID(d.m.Partitions); int(p) < len(d.m.Entries); p++ {
		if answers := cmp.Or(all[p], &noNews).answers; d.m.Entries[p].Epoch == 0 && len(answers) > 0 && d.m.AwaitsRecovery() {
			forgotten, plan[p] = append(forgotten, d.m.DatabaseOf(p)), []partmap.NodeID{d.bestCopy(p, answers).from.Node}
			for _, a := range answers {
				if !slices.Contains(plan[p], a.from.Node) && len(plan[p]) < d.m.Copies {
					plan[p] = append(plan[p], a.from.Node)
				}
			}
		}
	}
	if len(forgotten) == 0 {
		return nil
	}
	// They are planned together, from where their copies are, or all would go to the same nodes.
	planDatabases(d.m, d.withLimits(eligibleNodes(d.m)), append(d.m.UsedDatabases(), forgotten...), plan)
	for _, database := range forgotten {
		p := d.m.PartitionOfDatabase(database)
		answers, row := all[p].answers, plan[p]
		best := d.bestCopy(p, answers)
		losses = append(losses, admin.Loss{Partition: int(p), Source: d.m.Name(best.from.Node), Seq: uint64(best.Seq), Missing: d.missing(d.m.Entries[p], answers)})
		if dryRun {
			continue
		}
		d.setPlan([]partmap.PlanRow{{Partition: p, Nodes: row}})
		fenced := &partmap.Entry{}
		for _, id := range row {
			fenced.Set = append(fenced.Set, partmap.Member{Node: id})
		}
		d.forced[p] = true
		d.Changes = append(d.Changes, partmap.Change{Partition: p, Entry: d.recovered(p, fenced, best.from, partmap.ForcedRecovery)})
	}
	return losses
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

func answered(answers []answer, id partmap.NodeID) bool {
	return slices.ContainsFunc(answers, func(a answer) bool { return a.from.Node == id })
}

// missing names the nodes that may hold a better copy than any that has answered: the rest of the set and, unless a
// member has a sound copy, every node that is down, since the map does not say who once held one.
func (d *draft) missing(e *partmap.Entry, answers []answer) []string {
	var ids []partmap.NodeID
	for _, m := range e.Set {
		if !answered(answers, m.Node) {
			ids = append(ids, m.Node)
		}
	}
	if !slices.ContainsFunc(ofMembers(e, answers), answer.sound) {
		for _, n := range d.m.Nodes {
			if n.Down && !n.Joining && !e.Names(n.ID) {
				ids = append(ids, n.ID)
			}
		}
	}
	return d.m.Names(ids)
}
