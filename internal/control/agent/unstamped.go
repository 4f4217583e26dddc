package agent

import (
	"example.com/baton/internal/cluster/timing"
	"example.com/baton/internal/format"
	"example.com/baton/internal/platform/host"
)

// unstamped reports that the node knows of no upgrade to format level 4.
func (a *Agent) unstamped() bool { return max(a.told.Level(), a.Endpoint.Floor()) < format.Level4 }

// pollUnstamped keeps up such a node's permit. It needs one, since it may be cut off while the upgrade is finished.
// It asks the voters itself: at level 3, earlier releases confirm no question.
func (a *Agent) pollUnstamped(now host.Instant) {
	interval := timing.PermitTime / 5
	if a.permit.Until().Sub(now) < timing.PermitTime/2 {
		interval = min(interval, timing.BySize(timing.PermitTime/100, len(a.told.Nodes)))
	}
	if a.askedPermitAt != 0 && now.Sub(a.askedPermitAt) < interval || a.told.Index == 0 || !a.told.Live(a.self) {
		return
	}
	a.askedPermitAt = now
	q := &permitAsk{Boot: a.self.Boot, Asked: now, Poll: true}
	for _, id := range a.told.Voters() {
		// Each gets the plain question too, since it may have been upgraded since its last handshake.
		if a.askForPermit(id, q) && id != a.self.Node && a.peers[id].out.Ceiling() < format.Level4 {
			a.askOldVoter(a.peers[id], q)
		}
	}
}

// askOldVoter takes any answer from release 0.3 for its word, since that release can have logged no fence. A failover
// log is the cheapest thing to ask it for.
func (a *Agent) askOldVoter(p *contact, q *permitAsk) {
	g := &grant{For: *q, Line: a.told.Line, Kind: word}
	a.call(p.id, Request{Census: &Question{Log: true}}, timing.PermitTime/2, func(r *Response) {
		if !r.Retry && p.in.Ceiling() < format.Level4 {
			a.heardGrant(p.id, g, a.host.Now())
		}
	})
}

// noteTouch is needed as well, since a recovery at level 3 outwaits no permit. A node has heard of any once it has had
// a controller for a while, with no pause. Just after one, it still takes the old controller for alive.
func (a *Agent) noteTouch(now host.Instant) {
	const while = timing.PermitTime / 4
	if a.Controller() == 0 || now.Sub(a.awakeAt) >= while {
		a.ledSince = now
	}
	if a.awakeAt = now; now.Sub(a.ledSince) >= while {
		now = now.Add(while)
	}
	a.permit.SetInTouch(now)
}
