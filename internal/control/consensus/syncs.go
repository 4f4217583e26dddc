package consensus

import (
	"slices"
	"time"

	"example.com/baton/internal/cluster/partmap"
	"example.com/baton/internal/platform/host"
)

// syncs is how long the voters' writes have taken of late. A voter says nothing while it writes, so with slow disks
// everything that waits for one must wait longer, or each election would be cut short by the next.
type syncs struct {
	began host.Instant // the write that is under way
	own   measured
	heard map[partmap.NodeID]measured
}

type measured struct {
	took time.Duration
	at   host.Instant
}

// slowSync is what a measurement counts for: nothing if it is old, or the usual waits allow for it. A disk that is
// slower than the bound has hung, and is not waited for.
func (g *Group) slowSync(m measured, now host.Instant) time.Duration {
	if now.Sub(m.at) > g.Timing.Probation || m.took <= g.Timing.Election/ticksPerTimeout {
		return 0
	}
	return min(m.took, 2*g.Timing.Candidacy)
}

// wrote notes that a write has ended. In an election it puts off this node's turn, since what it answers may take others
// as long. One that began under a leader answers no candidate, so the turns merely start from its end.
func (g *Group) wrote(now host.Instant) {
	g.syncs.own = measured{now.Sub(g.syncs.began), now}
	if g.syncs.began >= g.vacantAt {
		g.campaignAt = g.campaignAt.Add(3 * g.slowSync(g.syncs.own, now))
	} else {
		g.campaignAt = g.campaignAt.Add(now.Sub(g.vacantAt))
	}
}

func (g *Group) ownSync(now host.Instant) time.Duration {
	took := g.slowSync(g.syncs.own, now)
	if g.writing {
		took = max(took, g.slowSync(measured{now.Sub(g.syncs.began), now}, now))
	}
	return took
}

func (g *Group) heardSync(from partmap.NodeID, took time.Duration, now host.Instant) {
	if took == 0 {
		delete(g.syncs.heard, from)
	} else {
		g.syncs.heard[from] = measured{took, now}
	}
}

// slowness is this node's own slow sync or, if that is longer, one that a majority cannot do without.
func (g *Group) slowness(now host.Instant) time.Duration {
	own := g.ownSync(now)
	if len(g.syncs.heard) == 0 {
		return own
	}
	var others []time.Duration
	for _, n := range g.View().Nodes {
		if n.Voter && n.ID != g.Self.Node {
			others = append(others, g.slowSync(g.syncs.heard[n.ID], now))
		}
	}
	if slices.Sort(others); len(others) > 0 {
		own = max(own, others[min((len(others)+1)/2, len(others)-1)]) // one of them may be gone
	}
	return own
}
