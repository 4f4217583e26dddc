package detect

import (
	"time"

	"example.com/baton/internal/platform/host"
)

// On an overloaded machine threads wait for cores and packets wait in queues, and a live peer can be
// silent for longer than usual. Failing it over only adds work. Such a silence does not come out of
// the blue: round trips are slow before it. So a peer may be silent for eight of the worst recent
// round trips, if that is longer than the usual limit. On a healthy network it never is.
//
// A round trip takes in both control loops and both ways through the network, so it shows trouble at
// either end. A peer's own round trips count, and so do the second worst peer's: if two are slow, the
// cause is probably on this machine, and the others' turn will come.
//
// What was asked before or during a suspicion does not count. That was an outage, and a node that
// keeps freezing must not earn patience by it.
const (
	patientTrips = 8
	// When standingTrips in a row are slow, the cause is a queue and not a pause.
	standingTrips = 4
)

// trips is what the round trips to one peer have shown.
type trips struct {
	worst          time.Duration
	worstAt        host.Instant
	recent         time.Duration // what worst counts for by now
	slowTrips      int           // in a row
	congestedUntil host.Instant
}

func (p *Peer) timeTrip(asked host.Instant, trip time.Duration, now host.Instant) {
	t := p.d.timing
	if p.suspected || asked <= p.suspectedAt {
		return
	}
	// A longer one would earn no more, and only be remembered for longer.
	if trip = min(trip, (t.Silence+t.MostSlack)/patientTrips); trip >= p.recent {
		p.worst, p.recent, p.worstAt = trip, trip, now
	}
	if p.slowTrips++; trip < t.CongestedTrip {
		p.slowTrips = 0
	} else if p.slowTrips >= standingTrips {
		p.congestedUntil = now.Add(t.TripHalfLife)
		p.d.congestedUntil = p.congestedUntil
	}
}

func (d *Detector) weighTrips(now host.Instant) {
	var first, second time.Duration
	for _, p := range d.peers {
		p.recent = p.worst >> (now.Sub(p.worstAt) / d.timing.TripHalfLife)
		first, second = max(first, p.recent), max(second, min(first, p.recent))
	}
	d.worstTrip, d.secondTrip = first, second
}

func (d *Detector) slackFor(trip time.Duration) time.Duration {
	return max(0, patientTrips*trip-d.timing.Silence)
}

// Leaving an upstream fails nobody over, and a node that is slow to find one stops reporting.
func (p *Peer) slack() time.Duration {
	if p.Shares {
		return p.d.slackFor(max(p.recent, p.d.secondTrip))
	}
	return p.d.slackFor(p.recent)
}

// RoundTrip is the worst recent round trip to the peer, between the two control loops. It is zero before the first.
func (p *Peer) RoundTrip() time.Duration { return p.recent }

// Patience is how long the peer may be silent.
func (p *Peer) Patience() time.Duration {
	if p.Patient {
		return p.d.timing.Redial
	}
	return p.d.timing.Silence + p.slack()
}

// CongestedUntil says for how long packets to the peer may be taken to wait in a queue.
func (p *Peer) CongestedUntil() host.Instant { return p.congestedUntil }

// Slack is how much longer than usual this node waits for its slowest peer.
func (d *Detector) Slack() time.Duration { return d.slackFor(d.worstTrip) }

// LeaderSlack is how much longer than usual it waits for the Raft leader. One accuser can fail a node
// over, but an election waits for a majority. So it takes more than one stall to slow that.
func (d *Detector) LeaderSlack(now host.Instant) time.Duration {
	if now < d.congestedUntil {
		return d.slackFor(d.secondTrip)
	}
	return 0
}
