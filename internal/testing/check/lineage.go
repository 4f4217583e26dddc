package check

import (
	"cmp"
	"slices"
	"strings"
)

// lineage is a partition's branches, oldest first, pieced together from failover logs.
type lineage struct {
	branches []Position
	// unseenBefore lists the branches that may have had predecessors which no log showed.
	unseenBefore []string
}

func newLineage(log []Position) lineage { return lineage{branches: log} }

func (l lineage) find(branch string) (int, bool) {
	return slices.BinarySearchFunc(l.branches, branch, func(p Position, id string) int { return strings.Compare(p.Branch, id) })
}

// holds reports whether a position, and the changes that lead up to it from the
// same branch, are part of this lineage.
func (l lineage) holds(p Position, changes int64) bool {
	i, found := l.find(p.Branch)
	if !found {
		unseen := i < len(l.branches) && (i == 0 || slices.Contains(l.unseenBefore, l.branches[i].Branch))
		return unseen && p.Seq <= l.branches[i].Seq
	}
	return p.Seq-changes >= l.branches[i].Seq && (i+1 == len(l.branches) || p.Seq <= l.branches[i+1].Seq)
}

func (v view) branch() string { return v.Log[len(v.Log)-1].Branch }

// mergeLineage takes the newest log, extends it backwards with older ones, and
// requires every log to be a run of the result.
func (k *checker) mergeLineage(p *partition) (l lineage) {
	views := slices.Clone(p.views)
	slices.SortStableFunc(views, func(a, b view) int { return cmp.Compare(b.branch(), a.branch()) })
	for _, v := range views {
		// A loss excuses a step back between two logs, but never within one.
		if !slices.IsSortedFunc(v.Log, func(a, b Position) int { return cmp.Compare(a.Seq, b.Seq) }) {
			k.violate(RuleBranch, "partition %d: a failover log's sequences go back", p.id).by(v.call)
		}
		older := len(v.Log)
		if len(l.branches) > 0 {
			if older, _ = newLineage(v.Log).find(l.branches[0].Branch); older == len(v.Log) {
				l.unseenBefore = append(l.unseenBefore, l.branches[0].Branch)
			}
		}
		if older > 0 {
			l.branches = slices.Concat(v.Log[:older], l.branches)
		}
		i, _ := l.find(v.Log[0].Branch)
		if p.afterLoss(v.call) && !slices.Equal(v.Log, l.branches[i:min(i+len(v.Log), len(l.branches))]) {
			k.violate(RuleBranch, "partition %d: its failover logs fork", p.id).by(v.call, views[0].call)
		}
	}
	for i := 1; i < len(l.branches); i++ {
		if a, b := l.branches[i-1], l.branches[i]; a.Branch >= b.Branch || a.Seq > b.Seq && !p.mayHaveCut(a.Branch) {
			k.violate(RuleBranch, "partition %d: branch %v follows %v", p.id, b, a).by(views[0].call)
		}
	}
	for i := len(l.branches) - 1; i > 0 && len(p.losses) > 0; i-- { // a loss also ends the branches before the one that it cuts
		l.branches[i-1].Seq = min(l.branches[i-1].Seq, l.branches[i].Seq)
	}
	k.report.Branches += len(l.branches)
	return l
}
