package controller

import (
	"cmp"
	"slices"

	"example.com/baton/internal/control/admin"
	"example.com/baton/internal/control/partmap"
	"example.com/baton/internal/replica/partition"
	"example.com/baton/internal/storage/record"
)

type answer struct {
	partition.Answer
	from partmap.Member
}

// recover restarts a partition that has no live member, from the best of its restarted nodes.
//
// Every member held every saved write, and at most one disk is bad, so the better of two answers has them all. A copy
// that is known to be empty or damaged is certainly a bad disk. Its answer counts only once the whole set has answered,
// and even then some answer must be sound, unless the partition is so new that it has nothing to lose.
func (d *draft) recover(p record.PartitionID, e *partmap.Entry, answers []answer) (partmap.Entry, bool) {
	sound := 0
	for _, a := range answers {
		if a.Branch != 0 && !a.Damaged {
			sound++
		}
	}
	if sound < 2 && (len(answers) < len(e.Set) || sound == 0 && d.m.HasServed(p)) {
		return partmap.Entry{}, false
	}
	return d.recovered(p, e, d.highest(p, answers).from, partmap.Recovery), true
}

// highest returns the answer with the longest log. Among equals a damaged copy comes last,
// since it has its history still to fetch, and otherwise the plan decides.
func (d *draft) highest(p record.PartitionID, answers []answer) answer {
	flaws := func(a answer) []uint { return []uint{oneIf(a.Damaged), d.placeInPlan(p, a.from.Node)} }
	return slices.MaxFunc(answers, func(a, b answer) int {
		return cmp.Or(cmp.Compare(a.Branch, b.Branch), cmp.Compare(a.Index, b.Index), slices.Compare(flaws(b), flaws(a)))
	})
}

// recovered is the old set with the winner's new boot id.
func (d *draft) recovered(p record.PartitionID, e *partmap.Entry, winner partmap.Member, cause partmap.Cause) partmap.Entry {
	others := slices.DeleteFunc(slices.Clone(e.Set), func(m partmap.Member) bool { return m.Node == winner.Node })
	next := partmap.Entry{Active: winner, Set: append(others, winner), Cause: cause}
	next.Pending = d.pending(p, e, &next, 1)
	return next
}

// forceRecovery restarts every waiting partition from the best copy there is, or from nothing.
func (d *draft) forceRecovery(dryRun bool) []admin.Loss {
	losses, all := []admin.Loss{}, d.gatherNews()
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
		loss, silentButUp := admin.Loss{Partition: i, Missing: []string{}}, false
		for _, m := range e.Set {
			if !slices.ContainsFunc(answers, func(a answer) bool { return a.from.Node == m.Node }) {
				loss.Missing = append(loss.Missing, d.m.Name(m.Node))
				silentButUp = silentButUp || d.m.Node(m.Node) != nil && !d.m.Node(m.Node).Down
			}
		}
		if silentButUp {
			continue // its answer is on the way
		}
		best := answer{from: partmap.Member{Node: up[i%len(up)].ID, Boot: up[i%len(up)].Boot}}
		if len(answers) > 0 {
			best = d.highest(p, answers)
		}
		loss.Source, loss.Seq = d.m.Name(best.from.Node), uint64(best.Seq)
		if losses = append(losses, loss); !dryRun {
			d.forced[p] = true
			d.Changes = append(d.Changes, partmap.Change{Partition: p, Entry: d.recovered(p, e, best.from, partmap.ForcedRecovery)})
		}
	}
	return losses
}
