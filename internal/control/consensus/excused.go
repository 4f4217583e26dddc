package consensus

import (
	"cmp"
	"slices"

	"example.com/baton/internal/cluster/admin"
	"example.com/baton/internal/cluster/partmap"
)

// Excusing a dead voter spares a restarted one a report, so that a bare majority can restart one at a time. If they
// could all restart together, old disks from such a time would pass for a power cut, even beside the excused node with
// all that they have forgotten. So the report is spared only on the word of voters that are sound.

// sound reports that this node's log has all that it ever acknowledged.
func (g *Group) sound() bool {
	return !g.MayHaveForgotten() && !g.doubted && !g.emptied
}

// needsElectorate reports that this node needs as many reports as if nobody were excused.
func (g *Group) needsElectorate(v voters) bool {
	sound := 0
	for _, id := range v.IDs {
		if s := g.reports[id]; s != nil && s.Sound {
			sound++
		}
	}
	return v.Excused != 0 && sound < g.reportsNeeded(v)
}

// electorate returns the voters with the excused one. Like one that is just being added, it asks for no reports itself.
func (v voters) electorate() voters {
	return voters{IDs: append(slices.Clone(v.IDs), v.Excused), Added: v.Excused}
}

// An excused voter that returns cannot complete a majority. The others may have gone on without it, and one of them
// may have forgotten that (journal/dead-voters.md). So if another is lost meanwhile, it takes an operator, who has a
// new line started in which the excused one votes again.

// Describe tells an operator's tool how far this node's log goes, and whether an election would do without anybody.
func (g *Group) Describe() admin.Voter {
	v := admin.Voter{ID: uint32(g.Self.Node), Log: []uint64{g.line(), g.last().Term, g.last().Index}}
	if !g.excuses() {
		return v
	}
	last := g.newest()
	for _, id := range last.Electorate() {
		v.Electorate = append(v.Electorate, uint32(id))
	}
	v.Excused = uint32(cmp.Or(last.Excused, g.current.Excused))
	return v
}

// excuses reports that this node has no leader, and would not ask some node of the electorate for its vote. That
// begins when the change is logged (asksLeaver), and ends only when its reversal is applied.
func (g *Group) excuses() bool {
	if g.current == nil || g.inEarlierLine() || g.Leader() != 0 {
		return false
	}
	return g.current.Excused != 0 || g.newest().Excused != 0
}

// Excused returns the node that this one asks for no vote though it is in the electorate, or 0.
func (g *Group) Excused() partmap.NodeID {
	if g.current == nil {
		return 0
	}
	if g.current.Excused == 0 && slices.ContainsFunc(g.entriesAfter(g.applied.Index), changesVoters) {
		return g.logged().Excused
	}
	return g.current.Excused
}

func (g *Group) isExcused() bool { return g.View().Excused == g.Self.Node }

// Reinstate has a line started in which the whole electorate votes.
func (g *Group) Reinstate() {
	g.reinstating = true
	g.Wake.Post()
}

// renewReinstated does that, unless the cause has gone meanwhile. It reports whether it has.
func (g *Group) renewReinstated() bool {
	due := g.reinstating && g.excuses()
	if g.reinstating = false; due {
		g.renew(g.newest().Reinstated())
	}
	return due
}
