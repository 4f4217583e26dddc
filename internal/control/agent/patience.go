package agent

import (
	"sync/atomic"
	"time"

	"example.com/baton/internal/platform/host"
)

// On an overloaded machine threads wait for cores and packets wait in queues, and a live peer can be
// silent for longer than the failure timeout. Failing it over only adds work. Such a silence does not
// come out of the blue: round trips are slow before it. So a peer may be silent for eight of the worst
// recent round trips, if that is longer than the timeout. On a healthy network it never is.
//
// A round trip takes in both control loops and both ways through the network, so it shows trouble at
// either end. A peer's own round trips count, and so do the second worst peer's: if two are slow, the
// cause is probably on this machine, and the others' turn will come.
//
// What was asked before or during a suspicion does not count. That was an outage, and a node that
// keeps freezing must not earn patience by it.
const (
	patientTrips = 8
	// mostSlack is the most that is added to the failure timeout.
	mostSlack = 900 * time.Millisecond
	// tripHalfLife is how soon a slow round trip counts for half.
	tripHalfLife = 3 * time.Second
	// The failure timeout holds healthyTrips round trips of a healthy network. When standingTrips
	// in a row are slower than that, the cause is a queue and not a pause.
	healthyTrips, standingTrips = 10, 4
)

// overload is what a node knows of its own overload.
type overload struct {
	slack          time.Duration // the most that any peer has
	shown          atomic.Int64  // the same, for other threads
	congestedUntil host.Instant  // after the last sign of a standing queue to any peer
	deafAt         host.Instant  // when it last found that it heard none of its peers
}

// Slack is how much longer than the failure timeout this node now waits for its slowest peer.
func (a *Agent) Slack() time.Duration { return time.Duration(a.shown.Load()) }

// trips is what the round trips to one peer have shown.
type trips struct {
	worst       time.Duration
	worstAt     host.Instant
	suspectedAt host.Instant // the last time that it was
	slack       time.Duration
	slowTrips   int // in a row
}

func (t *trips) recent(now host.Instant) time.Duration {
	return t.worst >> (now.Sub(t.worstAt) / tripHalfLife)
}

// timeTrip takes a heartbeat that echoes a newer one.
func (a *Agent) timeTrip(p *contact, b *beat, now host.Instant) {
	// A longer one would earn no more, and only be remembered for longer.
	trip := min(now.Sub(b.Echo)-b.Held, (a.FailureTimeout+mostSlack)/patientTrips)
	if p.suspected || b.Echo <= p.suspectedAt {
		return
	}
	if trip >= p.recent(now) {
		p.worst, p.worstAt = trip, now
	}
	if p.slowTrips++; trip < a.FailureTimeout/healthyTrips {
		p.slowTrips = 0
	} else if p.slowTrips >= standingTrips {
		a.congestedUntil = now.Add(tripHalfLife)
		a.Links.Congested(p.id, a.congestedUntil)
	}
}

// setSlack works out how much more than the failure timeout each peer gets.
func (a *Agent) setSlack(now host.Instant) {
	var first, second time.Duration
	for _, p := range a.order {
		trip := p.recent(now)
		first, second = max(first, trip), max(second, min(first, trip))
	}
	slack := func(trip time.Duration) time.Duration { return max(0, patientTrips*trip-a.FailureTimeout) }
	for _, p := range a.order {
		// Leaving an upstream fails nobody over, and a node that is slow to find one stops reporting.
		if p.slack = slack(p.recent(now)); p.shares {
			p.slack = max(p.slack, slack(second))
		}
	}
	a.slack = slack(first)
	a.shown.Store(int64(a.slack))
	// One accuser can fail a node over, but an election waits for a majority. So it takes more than one stall to slow that.
	if a.group.Slack = 0; now < a.congestedUntil {
		a.group.Slack = slack(second)
	}
}

// doubtsItself reports whether all of this node's peers have lately been silent at once, as when a burst
// fills its own queue with no warning. It should then be slow to accuse them. If it is cut off, they accuse it.
func (a *Agent) doubtsItself(now host.Instant) bool {
	const several = 3
	peers, silent := 0, 0
	for _, p := range a.order {
		if p.shares && !p.refused {
			if peers++; now.Sub(p.heardAt) > a.FailureTimeout/2 {
				silent++
			}
		}
	}
	if silent == peers && peers >= several {
		a.deafAt = now
	}
	return a.deafAt != 0 && now.Sub(a.deafAt) < a.FailureTimeout
}

// patience is how long p may be silent. Before the layout there is nothing to fail over,
// and the founder is the upstream of every other node.
func (a *Agent) patience(p *contact) time.Duration {
	if p == a.upstream && a.view.Index != 0 && !a.view.LaidOut() {
		return max(a.FailureTimeout, redialTime)
	}
	return a.FailureTimeout + p.slack
}
