package agent

import (
	"time"

	"example.com/baton/internal/cluster/timing"
	"example.com/baton/internal/platform/host"
)

// pace decides when heartbeats are sent. They are nearly all that an idle node spends, so it sends few.
//
// Nodes at rest send theirs at the same times of day, and then doze for a moment, so that each wakes once for all its
// peers' heartbeats. A node whose clock is off only costs its peers one more wake-up.
//
// An upstream may have many subscribers. One that shares no partition with it asks less often, and is sent a heartbeat
// only in answer, or when the controller changes.
type pace struct {
	beatAt  host.Instant
	period  time.Duration // from the last heartbeat to the next
	work    uint64        // the node's, at the last heartbeat
	busy    bool
	busyAt  host.Instant
	briskAt host.Instant // when a peer last said that it was busy
	// announce says that the next heartbeat goes to every subscriber.
	announce bool
}

func (a *Agent) strain() time.Duration { return timing.Strain(a.Slack(), a.voters) }

// setPace finds whether this node is busy, and sets the time of the next heartbeat.
func (a *Agent) setPace(now host.Instant) {
	if work := a.Node.Work(); work != a.work || a.Controller() == 0 || a.holdings.duties.Opening > 0 {
		a.work, a.busyAt = work, now
	}
	a.busy = now.Sub(a.busyAt) < a.Timing.RestAfter
	if a.period = a.Timing.Beat; !a.busy && now.Sub(a.briskAt) > a.Timing.Silence {
		slow := a.Timing.RestBeat
		if a.period = slow - time.Duration(a.host.Wall().UnixNano())%slow; a.period < slow/16 {
			a.period += slow
		}
		if !a.driver.leads() {
			a.Loop.Doze(a.Timing.Doze)
		}
	} else if a.strain() > a.Timing.Resend { // the timeout is many heartbeats long, and the machines need the room
		a.period = a.Timing.RestBeat
	}
	a.beatAt = now.Add(a.period)
}

// beatDue reports whether this round of heartbeats has one for p.
func (a *Agent) beatDue(p *contact, now host.Instant) bool {
	asking := p.last.Watching && now.Sub(p.lastAt) < a.Timing.Redial
	switch {
	case !p.Watched():
		return asking && (!p.last.Subscribed || a.announce)
	case p.Leeway != 0 && p.lastAt == 0: // it has yet to name the controller
		return now.Sub(p.askedAt) >= a.Timing.Silence/4
	case p == a.upstream && !p.Shares && !asking:
		return now.Sub(p.askedAt) >= p.Patience()/4
	}
	return true
}
