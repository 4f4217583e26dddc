package agent

import (
	"time"

	"example.com/baton/internal/control/partmap"
	"example.com/baton/internal/platform/host"
	"example.com/baton/internal/replica/partition"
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
// The reading of p's former run is kept, since its successors may be chosen only after it has restarted. And one that
// has a later map may have lost its actives by it, and so have set its clock.
func (a *Agent) readPeerClock(p *contact) {
	const driftRatio = 16 // a little over what rates and slewing may differ by
	if p.last.ClockMs == 0 || p.last.EchoBoot != a.self.Boot || p.last.MapIndex > a.view().Index {
		return
	}
	switch best := p.steady[0]; {
	case best.of != p.lastBy:
		p.steady[1] = best
	case p.lastTrip > best.trip+p.lastAt.Sub(best.at)/driftRatio:
		return
	}
	p.steady[0] = peerClock{p.lastBy, offsetOf(p.last.ClockMs, p.lastAt), p.lastTrip, p.lastAt}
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
