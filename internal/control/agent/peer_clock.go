package agent

import (
	"slices"
	"time"

	"example.com/baton/internal/control/partmap"
	"example.com/baton/internal/platform/host"
	"example.com/baton/internal/replica/partition"
	"example.com/baton/internal/storage/record"
)

// peerClock is the best recent reading of one run of a peer's steady clock.
type peerClock struct {
	of     partmap.Member
	offset time.Duration // from this node's Instants, at least
	trip   time.Duration // by which it may be more
	at     host.Instant
}

// readPeerClock takes the time of p's last heartbeat, unless an earlier and quicker one still says more.
//
// The reading of p's former run is kept, and of any earlier one that is still an active, since its successors may be
// chosen only after it has restarted. And one that has a later map may have lost its actives by it, and so have set its clock.
func (a *Agent) readPeerClock(p *contact) {
	const driftRatio = 16 // a little over what rates and slewing may differ by
	if p.last.ClockMs == 0 || p.last.EchoBoot != a.self.Boot || p.last.MapIndex > a.view().Index {
		return
	}
	reading := peerClock{p.lastBy, offsetOf(p.last.ClockMs, p.lastAt), p.lastTrip, p.lastAt}
	if i := slices.IndexFunc(p.steady, func(c peerClock) bool { return c.of == p.lastBy }); i >= 0 {
		if best := p.steady[i]; p.lastTrip <= best.trip+p.lastAt.Sub(best.at)/driftRatio {
			p.steady[i] = reading
		}
		return
	}
	if n := len(p.steady); n > 1 {
		former := p.steady[n-1]
		p.steady = append(slices.DeleteFunc(p.steady[:n-1], func(c peerClock) bool { return !a.leadsOwn(c.of) }), former)
	}
	p.steady = append(p.steady, reading)
}

// leadsOwn reports whether the map has a member as the active of one of this node's partitions.
func (a *Agent) leadsOwn(m partmap.Member) bool {
	return slices.ContainsFunc(a.own, func(p record.PartitionID) bool { return a.view().Entries[p].Active == m })
}

// clockOf says between which times a peer's steady clock is, or would be if it had run on.
func (a *Agent) clockOf(m partmap.Member, now host.Instant) (partition.Span, bool) {
	if p := a.peers[m.Node]; p != nil {
		for _, c := range p.steady {
			if c.of == m {
				earliest := time.Duration(now) + c.offset
				return partition.Span{FromMs: earliest.Milliseconds(), ToMs: (earliest + c.trip).Milliseconds() + 1}, true
			}
		}
	}
	return partition.Span{}, false
}
