package agent

import (
	"slices"
	"time"
)

// A path measures the queue between this node and a peer, from the round trips of heartbeats.
//
// A queue in the network, unlike one in a node, makes no batch larger. Links that send whenever they
// have something keep it full, until heartbeats are late and live nodes are failed over.
type path struct {
	trips [4]time.Duration // the latest
	next  int
	least time.Duration // of an empty path
}

// note takes a round trip.
func (p *path) note(trip time.Duration) {
	p.trips[p.next], p.next = trip, (p.next+1)%len(p.trips)
	if p.least == 0 || trip < p.least {
		p.least = trip
	}
}

// standing is the delay that every recent heartbeat met, so a moment's stall does not count.
func (p *path) standing() time.Duration { return max(slices.Min(p.trips[:])-p.least, 0) }
