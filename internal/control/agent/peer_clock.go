package agent

import (
	"slices"
	"time"

	"example.com/baton/internal/cluster/partmap"
	"example.com/baton/internal/replica/partition"
	"example.com/baton/internal/storage/record"
)

// Rates and slewing take two clocks apart by a little under one part in driftRatio.
const driftRatio = 16

// peerClock is the best recent reading of one run of a peer's steady clock.
type peerClock struct {
	of partmap.Member
	partition.Reading
	overInstants time.Duration // how far it was ahead of the peer's own Instants
}

// readPeerClock takes the time of p's last heartbeat, unless an earlier and quicker one still says more.
//
// The reading of p's former run is kept, and of any earlier one that is still an active, since its successors may be
// chosen only after it has restarted. One that has a later map may have lost its actives by it, and so have set its clock.
// Then only its Instants count, which still show a pause.
func (a *Agent) readPeerClock(p *contact) {
	if p.last.ClockMs == 0 || p.last.EchoBoot != a.self.Boot {
		return
	}
	mayBeSet := p.last.MapIndex > a.view().Index
	reading := peerClock{
		p.lastBy, partition.Reading{Offset: offsetOf(p.last.ClockMs, p.lastAt), Trip: p.lastTrip, Taken: p.lastAt}, offsetOf(p.last.ClockMs, p.last.Asked),
	}
	if i := slices.IndexFunc(p.steady, func(c peerClock) bool { return c.of == p.lastBy }); i >= 0 {
		best := p.steady[i]
		if mayBeSet {
			reading.Offset, reading.overInstants = p.last.Asked.Sub(p.lastAt)+best.overInstants, best.overInstants
		}
		stoodStill := reading.Offset+reading.Trip+inStep < best.Offset // as a paused machine's clock may
		if stoodStill || !mayBeSet && reading.Trip <= best.Trip+p.lastAt.Sub(best.Taken)/driftRatio {
			p.steady[i], a.unsaved = reading, a.unsaved || stoodStill
		}
		return
	}
	if mayBeSet {
		return
	}
	if n := len(p.steady); n > 1 {
		former := p.steady[n-1]
		p.steady = append(slices.DeleteFunc(p.steady[:n-1], func(c peerClock) bool { return !a.leadsOwn(c.of) }), former)
	}
	p.steady, a.unsaved = append(p.steady, reading), true
}

// leadsOwn reports whether the map has a member as the active of one of this node's partitions.
func (a *Agent) leadsOwn(m partmap.Member) bool {
	return slices.ContainsFunc(a.own, func(p record.PartitionID) bool { return a.view().Entries[p].Active == m })
}

// clockOf returns the reading of a run's steady clock.
func (a *Agent) clockOf(m partmap.Member) (partition.Reading, bool) {
	var heard []peerClock
	if p := a.peers[m.Node]; p != nil {
		heard = p.steady
	}
	for _, clocks := range [...][]peerClock{heard, a.earlier} {
		for _, c := range clocks {
			if c.of == m {
				return c.Reading, true
			}
		}
	}
	return partition.Reading{}, false
}
