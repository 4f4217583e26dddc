package agent

import (
	"maps"
	"slices"
	"time"

	"example.com/baton/internal/control/partmap"
	"example.com/baton/internal/platform/host"
)

// Slack is how much longer than usual this node now waits for its slowest peer.
func (a *Agent) Slack() time.Duration { return time.Duration(a.slack.Load()) }

// watchPeers watches the nodes that share a partition with this one, and its upstream.
func (a *Agent) watchPeers(now host.Instant) {
	shared := map[partmap.NodeID]bool{}
	for _, p := range a.own {
		e := a.told.Entries[p]
		for _, m := range e.Set {
			shared[m.Node] = true
		}
		for _, id := range slices.Concat(e.Pending, a.told.Plan[p]) {
			shared[id] = true
		}
	}
	for _, id := range slices.Sorted(maps.Keys(shared)) {
		if id != a.self.Node && a.view().Node(id) != nil {
			a.contact(id).Watch(a.Timing.FirstContact, now)
		}
	}
	for _, p := range a.order {
		known := a.view().Node(p.id) != nil
		if p.Shares = shared[p.id] && known; !p.Shares && (p != a.upstream || !known) {
			p.Unwatch()
		}
		// Before the layout there is nothing to fail over, and the founder is the upstream of every other node.
		p.Patient = p == a.upstream && a.view().Index != 0 && !a.view().LaidOut()
	}
	a.Links.Retain(func(id partmap.NodeID) bool { return shared[id] })
}

// watchedNode returns p's node, if it is watched and in the map.
func (a *Agent) watchedNode(p *contact) *partmap.Node {
	if !p.Watched() {
		return nil
	}
	return a.view().Node(p.id)
}

// suspects lists the peers that this node cannot reach and those that are slow, and says when that may next change.
func (a *Agent) suspects(now host.Instant) (unreachable, slow []partmap.Member, next host.Instant) {
	next = a.detector.Judge(now)
	a.slack.Store(int64(a.detector.Slack()))
	a.group.Slack = a.detector.LeaderSlack(now)
	for _, p := range a.order {
		n, fresh := a.watchedNode(p), p.Suspected() && !p.logged
		if p.logged = p.Suspected(); n == nil || n.Down {
			continue // said already, and it may be back under that boot id before the next report
		}
		if fresh {
			a.Log.Warn("cannot reach a peer", "peer", n.Name, "silent_for", p.Silence(now), "refused", p.Refused())
		}
		if p.Accused(now) {
			unreachable = append(unreachable, partmap.Member{Node: n.ID, Boot: n.Boot})
		} else if p.Slow(now) {
			slow = append(slow, p.lastBy)
		}
	}
	return unreachable, slow, next
}

// lookAgain gives a peer that the map has taken back a fresh start.
func (a *Agent) lookAgain(p *contact, restarted bool, now host.Instant) {
	if p.Suspected() {
		p.Forgive(a.Timing.Silence, now)
		p.out.Hurry()
	}
	if p.Suspected() || restarted { // after a power cut, nothing tells an idle link that its other end is gone
		a.Links.Reset(p.id)
	}
}
