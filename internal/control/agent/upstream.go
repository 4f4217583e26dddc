package agent

import (
	"cmp"
	"encoding/binary"
	"slices"

	"github.com/cespare/xxhash/v2"

	"example.com/baton/internal/cluster/partmap"
	"example.com/baton/internal/platform/host"
)

// subscriber is how a node that follows no Raft leader, or whose disk is stalled, gets the map: from one voter, its upstream.
type subscriber struct {
	upstream   *contact
	upstreamAt host.Instant // when the upstream last knew of a controller
	leaderAt   host.Instant // when this node last followed a Raft leader
	former     *contact     // the upstream that it last gave up
	chosenAt   host.Instant // and when
	// When the upstream was last compared with the other voters, and in which map.
	reviewedAt host.Instant
	reviewed   uint64
	// trustUntil is set when a healthy upstream is swapped for another. Until then, while the new one connects, this
	// node keeps the controller that the old one named.
	trustUntil host.Instant
}

// subscribe keeps an upstream while this node follows no leader, and returns the controller.
func (a *Agent) subscribe(leader partmap.NodeID, now host.Instant) partmap.NodeID {
	if leader != 0 {
		a.leaderAt = now
	}
	old := a.upstream
	if leader != 0 && leader != a.self.Node && a.group.Stalled(now) { // Raft applies no map until it is on this node's disk
		if old == nil || old.id != leader {
			a.setUpstream(leader, now)
		}
		return leader
	}
	if a.leaderAt != 0 && now.Sub(a.leaderAt) < a.Timing.Silence { // the leader was lost only just now, and an election is quicker than finding an upstream
		if a.upstream = nil; old != nil {
			a.watchPeers(now)
		}
		return leader
	}
	if old != nil && !old.Suspected() && a.view().Node(old.id) != nil {
		if c := old.last.Controller; c != 0 && c != a.self.Node && now.Sub(old.lastAt) < old.Patience() {
			a.upstreamAt, a.trustUntil = now, 0
			a.reviewUpstream(c, now)
			return c
		}
		if now < a.trustUntil {
			return a.Controller()
		}
		if now.Sub(a.upstreamAt) < a.Timing.Resend {
			return 0
		}
	}
	if a.bearsWith(old, now) {
		return a.awaitUpstream(now)
	}
	if now.Sub(a.upstreamAt) >= a.Timing.Beat {
		a.chooseUpstream(now)
	}
	return 0
}

// awaitUpstream returns the controller that a new upstream has named, however late. If the former one names it first,
// the node goes back to that.
func (a *Agent) awaitUpstream(now host.Instant) partmap.NodeID {
	for _, p := range [...]*contact{a.upstream, a.former} {
		if p == nil || p.lastAt <= a.chosenAt || p.last.Controller == 0 || p.last.Controller == a.self.Node {
			continue
		}
		if p != a.upstream {
			a.setUpstream(p.id, now)
		}
		return p.last.Controller
	}
	return 0
}

// bearsWith reports that a new upstream gets more time, since heartbeats meet delays. It takes two handshakes, which on
// starved machines outlast the timeout. Among many voters the next would be a stranger too, and so on for ever.
func (a *Agent) bearsWith(upstream *contact, now host.Instant) bool {
	if upstream == nil || upstream.Refused() || a.view().Node(upstream.id) == nil {
		return false
	}
	return now.Sub(a.chosenAt) < a.strain()
}

// upstreams lists the other voters, and those of them that seem to be up.
func (a *Agent) upstreams() (voters, up []partmap.NodeID) {
	for _, n := range a.view().Nodes {
		if n.Voter && n.ID != a.self.Node {
			if voters = append(voters, n.ID); !n.Down && (a.peers[n.ID] == nil || !a.peers[n.ID].Suspected()) {
				up = append(up, n.ID)
			}
		}
	}
	return voters, up
}

// chooseUpstream tries a voter at random, since the last one was of no use. A node with no map also tries any peer that
// has one, since all the voters may have lost theirs.
func (a *Agent) chooseUpstream(now host.Instant) {
	voters, up := a.upstreams()
	for _, p := range a.order {
		hasFirstMap := a.view().Index == 0 && p.last.MapIndex != 0
		if p.in.Connected() && (hasFirstMap || a.knowsNewerVoters(p, now)) {
			up = append(up, p.id)
		}
	}
	if len(up) == 0 {
		up = voters
	}
	up = a.apartFromUpstream(up)
	if a.upstreamAt, a.trustUntil = now, 0; len(up) == 0 {
		return
	}
	// Choosing the same one again would send it a heartbeat each time, and it may be silent only because it gets too many.
	if id := up[a.host.Random()%uint64(len(up))]; a.upstream == nil || a.upstream.id != id {
		if a.former, a.chosenAt = a.upstream, now; a.former != nil && a.former.Suspected() {
			a.former.leftAt = now
		}
		a.setUpstream(id, now)
	}
}

// apartFromUpstream leaves out the nodes in the upstream's zone, if there are others. The whole zone may be out of reach, and
// this node's map cannot say so until it has a new upstream.
func (a *Agent) apartFromUpstream(ids []partmap.NodeID) []partmap.NodeID {
	if a.upstream == nil {
		return ids
	}
	last := a.view().Node(a.upstream.id)
	apart := slices.DeleteFunc(slices.Clone(ids), func(id partmap.NodeID) bool {
		n := a.view().Node(id)
		return last != nil && n != nil && n.Zone == last.Zone
	})
	if len(apart) == 0 {
		return ids
	}
	return apart
}

// knowsNewerVoters reports whether a node that has dialled this one seems to have a newer map, in which the voters may
// all be different. The signs are that this node's map does not have the caller yet, or says that it is down or has no
// vote although it sends Raft messages.
func (a *Agent) knowsNewerVoters(p *contact, now host.Instant) bool {
	n := a.view().Node(p.id)
	if n == nil {
		return p.id > a.view().LastNode
	}
	return (!n.Voter || n.Down) && p.spokeRaftAt != 0 && now.Sub(p.spokeRaftAt) < a.Timing.Redial
}

// reviewUpstream spreads the subscribers evenly over the voters other than the controller. It is needed because all of
// a new cluster's nodes start with its first node. Each subscriber has its own fixed order of preference, so a change
// of voters moves few of them.
func (a *Agent) reviewUpstream(controller partmap.NodeID, now host.Instant) {
	if a.reviewed == a.view().Index || now.Sub(a.reviewedAt) < a.Timing.Resend {
		return
	}
	a.reviewed, a.reviewedAt = a.view().Index, now
	_, up := a.upstreams()
	unfit := func(id partmap.NodeID) bool {
		p := a.peers[id] // behind a cut link it is up by the map, and each visit would cost this node its maps for a while
		return id == controller || p != nil && p != a.upstream && p.leftAt != 0 && now.Sub(p.leftAt) < a.Timing.SilentVoter
	}
	if up = slices.DeleteFunc(up, unfit); len(up) == 0 {
		return
	}
	best := slices.MaxFunc(up, func(x, y partmap.NodeID) int { return cmp.Compare(liking(a.self.Node, x), liking(a.self.Node, y)) })
	if best != a.upstream.id {
		a.setUpstream(best, now)
		a.trustUntil = now.Add(a.Timing.Silence)
	}
}

func liking(subscriber, voter partmap.NodeID) uint64 {
	return xxhash.Sum64(binary.LittleEndian.AppendUint64(nil, uint64(subscriber)<<32|uint64(voter)))
}

func (a *Agent) setUpstream(id partmap.NodeID, now host.Instant) {
	a.upstream, a.beatAt, a.reviewedAt = a.contact(id), now, now
	a.upstream.askedAt, a.reported = 0, nil
	a.watchPeers(now)
	a.upstream.Watch(a.Timing.Silence, now)
}
