package controller

import (
	"cmp"
	"slices"
	"time"

	"example.com/baton/internal/cluster/partmap"
	"example.com/baton/internal/platform/host"
)

// trial decides whether an accused node has failed, or its accusers are the ones that are cut off or slow. The
// controller probes it, and takes it for failed if it does not answer in time.
//
// How soon a live node would answer depends on the load, above all the controller's own. So one accuser is probed at
// the same moment, as a witness, and the accused gets twice as long as the witness took.
//
// It also gets a least time. With two accusers that is next to none, since each has waited a timeout already. A single
// accuser may be wrong about which end is at fault, so then it is a whole timeout. Accusers that are accused themselves
// do not count towards the two.
//
// A node without a vote is probed through its upstream, which is probed too. Unless that answers, the silence of the accused
// proves nothing, so it is probed directly, and gets time for the dial.
//
// If the accused answers, its accusers are given time to hear it too. Then they are probed, since a report that takes
// the accusation back may be waiting in a queue. If their answers still accuse it, the links between them count as cut,
// and the node stays up.
type trial struct {
	probedAt   host.Instant // 0 unless a probe is unanswered
	probeGrace time.Duration
	paused     time.Duration // the controller's total at the probe
	probeAgain host.Instant
	cutAt      host.Instant // from when accusations mean cut links; 0 until it has answered
	accusers   int          // at the last probe
	witness    partmap.NodeID
	witnessed  host.Instant // when it answered; 0 until then
	askedAt    host.Instant // when this node was last probed, for either reason
	dialledAt  host.Instant // when it was last probed directly, though its reports were relayed
	answeredAt host.Instant
	answerTook time.Duration
}

// Inquire starts the trials of nodes that are newly accused. Call it while the last command holds up
// Decide, so that all who fail together are judged in the next one.
func (c *Controller) Inquire(m *partmap.Map, now host.Instant) {
	if c.accusing {
		(&draft{Controller: c, m: m, now: now}).inquire()
	}
}

// inquire counts the accusations, and probes the accused.
func (d *draft) inquire() {
	d.accusing = false
	for _, n := range d.m.Nodes {
		d.state(n.ID).accused, d.state(n.ID).credible = 0, 0
	}
	d.eachAccusation(func(_, accused *nodeState, from, _ partmap.NodeID) {
		if accused.accused++; accused.accused == 1 || from != d.Self {
			accused.accuser = from
		}
	})
	d.eachAccusation(func(accuser, accused *nodeState, _, _ partmap.NodeID) {
		if accuser.accused == 0 {
			accused.credible++
		}
	})
	for _, n := range d.m.Nodes {
		switch s := d.state(n.ID); {
		case s.accused == 0:
			s.probedAt, s.accusers, s.cutAt = 0, 0, 0
		case n.ID != d.Self && max(s.credible, 1) > s.accusers && s.accusers < 2:
			if s.probeGrace = d.byAccusers(s, 16); s.cutAt != 0 { // it has outlived one accusation, so they may all be cut off
				s.probeGrace = d.byAccusers(s, 1)
			}
			s.cutAt = 0
			d.probe(n.ID, s)
		case s.probedAt != 0:
		case s.cutAt == 0:
			s.cutAt = d.now.Add(max(d.byAccusers(s, 4), min(2*s.answerTook, d.Timing.Silence)))
			s.cutAt = max(s.cutAt, d.began.Add(d.Timing.Silence/2)) // a split may just have healed, and not every link is back
		case n.ID != d.Self && d.now >= s.probeAgain:
			s.probeGrace = d.Timing.Silence + d.Timeout // it is asked hundreds of times in a long cut, and one hiccup must not fail it
			d.probe(n.ID, s)
		}
		if s := d.state(n.ID); d.now < s.cutAt {
			d.again = min(d.again, s.cutAt)
		}
	}
}

// meansCut reports whether an accusation shows a cut link. An accuser that does not answer its probe is believed in the
// end, since it may be unable to hear.
func (d *draft) meansCut(from partmap.NodeID, accused *nodeState) bool {
	if accused.cutAt == 0 || d.now < accused.cutAt { // until it has answered, the accused may simply be dead
		return false
	}
	accuser, due := d.state(from), accused.cutAt.Add(d.Timing.Silence)
	if accuser.report.Probed >= accused.cutAt || d.now >= due {
		return true
	}
	if d.again = min(d.again, due); accuser.askedAt < accused.cutAt {
		d.ask(from)
	}
	return false
}

// byAccusers returns a timeout if the node has at most one credible accuser, and otherwise that divided by so much.
func (d *draft) byAccusers(s *nodeState, divisor time.Duration) time.Duration {
	timeout := min(max(d.Timeout, d.Timing.Timeout), d.Timing.Silence)
	if s.credible > 1 {
		return timeout / divisor
	}
	return timeout + max(timeout-cmp.Or(d.Timeout, timeout), 0) // one accuser alone gains nothing by a steady load
}

// failed says why a node is taken for failed, if it is. An accused node that still reaches the
// controller is not: only its links are cut.
func (d *draft) failed(id partmap.NodeID, s *nodeState) string {
	// Each long pause starts the count of silence again. A controller that keeps pausing also adds up the times between.
	const patienceOfPausers = 3
	between := d.now.Sub(max(s.heardAt, d.began)) - (d.paused - s.pausedByThen)
	if silence := d.now.Sub(max(s.heardAt, d.since)); silence > d.Timing.Unreported+d.Lag || between > patienceOfPausers*d.Timing.Unreported+d.Lag {
		return "it has stopped reporting"
	} else if silence > 2*d.Timing.Report && s.via != 0 {
		s.via = 0 // it may only be looking for a new upstream
		d.ask(id)
	}
	if s.probedAt == 0 {
		return ""
	}
	grace := d.grace(id, s)
	if d.plainlyGone(id, s) {
		grace = 0
	}
	// Nodes that have come back together are all busy fetching the map and their copies. Until one is in a set again there
	// is little to gain by haste, and each failure lengthens its penalty. One that returns alone may be flapping.
	alongside := func(n *partmap.Node) bool { return n.ID != id && d.justReturned(n.ID) }
	if d.justReturned(id) && s.admittedAt < s.returnedAt && slices.ContainsFunc(d.m.Nodes, alongside) {
		grace = max(grace, 2*d.Timing.Silence)
	}
	// The accused also gets the time for which the controller was paused, but only so much: a busy controller is paused
	// most of the time. What the witness took includes such pauses already.
	most := d.Timing.Silence
	if s.witnessed != 0 {
		most = max(most-grace, 0)
	}
	if due := s.probedAt.Add(grace + min(d.paused-s.paused, most)); d.now < due && grace > 0 {
		d.again = min(d.again, due)
		return ""
	}
	if grace > 0 && d.awaitsDial(id, s, grace) {
		return ""
	}
	return "its peers cannot reach it"
}

// awaitsDial probes the accused directly if its upstream may not have got the probe, and reports whether it may yet answer.
func (d *draft) awaitsDial(id partmap.NodeID, s *nodeState, grace time.Duration) bool {
	if s.via != 0 && s.dialledAt < s.probedAt && (!d.mayRelay(s.via) || d.reportOf(s.via).Probed < s.probedAt) {
		s.askedAt, s.dialledAt = d.now, d.now
		d.Probe(id, id, d.now)
	}
	due := s.dialledAt.Add(d.longestGrace(id) + grace)
	if s.dialledAt < s.probedAt || d.now >= due {
		return false
	}
	d.again = min(d.again, due)
	return true
}

// plainlyGone reports that a node with two accusers needs no trial. Either its address refuses the controller, or it has
// yet to report in this term, as when the voters have just replaced it for its silence. While messages lag, so have many others.
func (d *draft) plainlyGone(id partmap.NodeID, s *nodeState) bool {
	return s.credible > 1 && (s.report == nil && (d.Lag == 0 || id == d.Predecessor) || d.Refuses(id))
}

// grace is how long the accused has to answer, by what is known so far.
func (d *draft) grace(id partmap.NodeID, s *nodeState) time.Duration {
	if w := d.state(s.witness); s.witnessed == 0 && w.report != nil && w.report.Probed >= s.probedAt {
		s.witnessed = w.answeredAt
	}
	if s.witnessed == 0 {
		return max(s.probeGrace, d.longestGrace(id))
	}
	return max(s.probeGrace, min(2*s.witnessed.Sub(s.probedAt), d.longestGrace(id)))
}

// longestGrace allows for the lag, unless that cannot be what keeps the node from answering.
func (d *draft) longestGrace(id partmap.NodeID) time.Duration {
	if d.Lag == 0 || id == d.Predecessor || d.Refuses(id) {
		return d.Timing.Silence
	}
	return d.Timing.Silence + d.Lag/2
}

func (d *draft) probe(id partmap.NodeID, s *nodeState) {
	if s.probedAt == 0 {
		s.probedAt, s.paused, s.witness, s.witnessed = d.now, d.paused, d.witnessAgainst(s), 0
		d.ask(id)
		d.ask(s.witness)
		if d.mayRelay(s.via) {
			d.ask(s.via)
		}
	}
	s.accusers, s.probeAgain = max(s.credible, 1), d.now.Add(d.Timing.Silence)
}

// witnessAgainst returns an accuser or, if only the controller accuses, the node that reported last. The controller's
// answer to itself would not show that it can hear.
func (d *draft) witnessAgainst(accused *nodeState) partmap.NodeID {
	witness, heardAt := accused.accuser, host.Instant(0)
	if witness != d.Self {
		return witness
	}
	for _, n := range d.m.Nodes {
		if s := d.state(n.ID); n.ID != d.Self && d.reportOf(n.ID) != nil && s.accused == 0 && s.heardAt > heardAt {
			witness, heardAt = n.ID, s.heardAt
		}
	}
	return witness
}

// mayRelay reports that an upstream is not in doubt. A voter whose own reports are relayed may be out of the controller's reach.
func (d *draft) mayRelay(id partmap.NodeID) bool {
	return d.reportOf(id) != nil && d.state(id).accused == 0 && d.state(id).via == 0
}

// ask sends a probe the way that the node's reports come, unless its upstream is in doubt too.
func (d *draft) ask(id partmap.NodeID) {
	s, via := d.state(id), id
	if d.mayRelay(s.via) {
		via = s.via
	} else if s.via != 0 {
		s.dialledAt = d.now
	}
	if s.askedAt != d.now {
		s.askedAt = d.now
		d.Probe(id, via, d.now)
	}
}
