// Package detect decides which peers a node suspects. Observations go in, and suspicions come out:
// it reads no clock and sends nothing. A wrong suspicion costs a role change, and never a right answer.
package detect

import (
	"time"

	"example.com/baton/internal/control/timing"
	"example.com/baton/internal/platform/host"
)

// Detector is one node's view of its peers. It belongs to one thread.
type Detector struct {
	timing *timing.Config
	peers  []*Peer

	worstTrip, secondTrip time.Duration // of different peers
	congestedUntil        host.Instant  // after the last sign of a standing queue to any peer
	deafAt                host.Instant  // when it last found that it heard none of its peers
	doubtsItself          bool
}

// Peer is what a detector knows of another node.
type Peer struct {
	d *Detector
	// Shares says that it holds a partition with this node. Only then can suspecting it change any role.
	Shares bool
	// Patient allows it the silence that ends a connection.
	Patient bool

	watched     bool
	heardAt     host.Instant // when it last echoed a newer heartbeat, which proves both directions
	refused     bool
	suspected   bool
	suspectedAt host.Instant // the last time that it was
	slowSince   host.Instant
	trips
}

// New returns a detector with no peers.
func New(t *timing.Config) *Detector { return &Detector{timing: t} }

// Add returns a new peer, which is not watched yet.
func (d *Detector) Add() *Peer {
	p := &Peer{d: d}
	d.peers = append(d.peers, p)
	return p
}

// Watch expects heartbeats from the peer. If they are not flowing already, it has some grace to start.
func (p *Peer) Watch(grace time.Duration, now host.Instant) {
	if !p.watched && now.Sub(p.heardAt) > p.d.timing.Silence/2 {
		p.Forgive(grace, now)
	}
	p.watched = true
}

// Unwatch expects nothing more from the peer.
func (p *Peer) Unwatch() { p.watched, p.suspected = false, false }

// Forgive forgets the peer's silence, and counts it again after some grace.
func (p *Peer) Forgive(grace time.Duration, now host.Instant) {
	p.heardAt, p.refused = now.Add(grace), false
}

// Echoed takes the peer's answer to a newer heartbeat than it had answered before.
func (p *Peer) Echoed(asked host.Instant, trip time.Duration, now host.Instant) {
	p.timeTrip(asked, trip, now)
	p.heardAt, p.refused = now, false
}

// Synced takes how long the peer's syncs take, and this node's.
// An overloaded peer is allowed two of its round trips more, since its syncs wait for a core too.
func (p *Peer) Synced(its, own time.Duration, now host.Instant) {
	const slowFactor = 8
	if its < p.d.timing.SlowSync+p.slack()/4 || its < slowFactor*own {
		p.slowSince = 0
	} else if p.slowSince == 0 {
		p.slowSince = now
	}
}

// Refuse says that nothing listens at the peer's address, or not that node.
func (p *Peer) Refuse() { p.refused = true }

// Paused keeps this node from blaming others for time in which it was not listening.
func (d *Detector) Paused(gap time.Duration, now host.Instant) {
	for _, p := range d.peers {
		p.heardAt = min(p.heardAt.Add(gap), max(p.heardAt, now))
	}
}

// Judge brings the suspicions up to date, and returns when they may next change with no new observation.
func (d *Detector) Judge(now host.Instant) (next host.Instant) {
	d.weighTrips(now)
	d.doubtItself(now)
	next = host.Never
	for _, p := range d.peers {
		due := p.heardAt.Add(p.Patience())
		if p.suspected = p.watched && (p.refused || now >= due); p.suspected {
			p.suspectedAt = now
		} else if p.watched {
			next = min(next, due)
		}
	}
	return next
}

// Watched reports whether heartbeats are expected from the peer.
func (p *Peer) Watched() bool { return p.watched }

// Refused reports whether the peer's address has refused a connection since it was last heard.
func (p *Peer) Refused() bool { return p.refused }

// Suspected reports whether the peer seems out of reach.
func (p *Peer) Suspected() bool { return p.suspected }

// Silence is the time since the peer was last heard.
func (p *Peer) Silence(now host.Instant) time.Duration { return max(0, now.Sub(p.heardAt)) }

// Accused reports whether this node is sure enough of its suspicion to tell the controller.
func (p *Peer) Accused(now host.Instant) bool {
	t := p.d.timing
	return p.suspected && (!p.d.doubtsItself || p.refused || p.Silence(now) >= t.Silence+t.MostSlack)
}

// Slow reports whether the peer's syncs stay much slower than this node's.
func (p *Peer) Slow(now host.Instant) bool {
	return p.watched && !p.suspected && p.slowSince != 0 && now.Sub(p.slowSince) >= p.d.timing.SlowFor
}

// doubtItself finds whether all of this node's peers have lately been silent at once, as when a burst
// fills its own queue with no warning. It is then slow to accuse them. If it is cut off, they accuse it.
func (d *Detector) doubtItself(now host.Instant) {
	const several = 3
	peers, silent := 0, 0
	for _, p := range d.peers {
		if p.Shares && !p.refused {
			if peers++; p.Silence(now) > d.timing.Silence/2 {
				silent++
			}
		}
	}
	if silent == peers && peers >= several {
		d.deafAt = now
	}
	d.doubtsItself = d.deafAt != 0 && now.Sub(d.deafAt) < d.timing.Silence
}
