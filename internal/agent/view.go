package agent

import (
	"slices"
	"time"

	"example.com/baton/internal/blockfile"
	"example.com/baton/internal/consensus"
	"example.com/baton/internal/host"
	"example.com/baton/internal/partmap"
	"example.com/baton/internal/peer"
	"example.com/baton/internal/record"
)

const (
	keptDeltas = 256
	// resendTime is how long a subscriber may stay behind before what it was sent counts as lost.
	resendTime = time.Second
)

// update brings a subscriber's map up to date: whole, or by deltas.
type update struct {
	Map    []byte             `cbor:",omitempty"`
	Deltas []*consensus.Delta `cbor:",omitempty"`
}

// subscription is how a node that follows no Raft leader gets the map: from one voter, its upstream.
type subscription struct {
	sent   uint64
	sentAt host.Instant
}

// setMap takes a map from Raft or from the upstream. Both give only committed ones.
func (a *Agent) setMap(m *partmap.Map, d *consensus.Delta) {
	if a.Observe != nil {
		a.Observe(m, d)
	}
	if m.Index <= a.view.Index {
		return
	}
	if d == nil || d.Base != a.view.Index {
		a.deltas = nil
	} else {
		a.deltas = append(a.deltas[max(0, len(a.deltas)+1-keptDeltas):], d)
	}
	a.view, a.encoded = m, nil
	a.task.Post()
}

func (a *Agent) heardUpdate(u *update) error {
	if u.Map != nil {
		m := &partmap.Map{}
		if err := blockfile.Decode(u.Map, m); err != nil {
			return err
		}
		a.setMap(m, nil)
	}
	for _, d := range u.Deltas {
		if d.Base == a.view.Index {
			a.setMap(d.Apply(a.view), d)
		}
	}
	return nil
}

func (a *Agent) feed(p *contact, now host.Instant) {
	if !p.last.Subscribed || now.Sub(p.lastAt) > redialTime {
		return
	}
	if p.sent < p.last.MapIndex || now.Sub(p.sentAt) > resendTime && p.out.Queued() == 0 {
		p.sent = p.last.MapIndex
	}
	if p.sent >= a.view.Index {
		return
	}
	u := &update{}
	if i := slices.IndexFunc(a.deltas, func(d *consensus.Delta) bool { return d.Base == p.sent }); i >= 0 {
		u.Deltas = a.deltas[i:]
	} else {
		if a.encoded == nil {
			a.encoded = peer.Encode(a.view)
		}
		u.Map = a.encoded
	}
	p.sent, p.sentAt = a.view.Index, now
	a.send(p.id, &message{Update: u})
}

// subscribe keeps an upstream while this node follows no leader, and returns the controller.
func (a *Agent) subscribe(leader partmap.NodeID, now host.Instant) partmap.NodeID {
	if leader != 0 {
		a.leaderAt = now
	}
	old := a.upstream
	if a.leaderAt != 0 && now.Sub(a.leaderAt) < a.FailureTimeout { // an election is quicker
		if a.upstream = nil; old != nil {
			a.watchPeers(now)
		}
		return leader
	}
	if old != nil && !old.suspected && a.view.Node(old.id) != nil {
		if c := old.last.Controller; c != 0 && c != a.self.Node && now.Sub(old.lastAt) < a.FailureTimeout {
			a.upstreamAt = now
			return c
		}
		if now.Sub(a.upstreamAt) < resendTime {
			return 0
		}
	}
	if now.Sub(a.upstreamAt) >= a.interval {
		a.chooseUpstream(now)
	}
	return 0
}

func (a *Agent) chooseUpstream(now host.Instant) {
	var voters, up []partmap.NodeID
	for _, n := range a.view.Nodes {
		if n.Voter && n.ID != a.self.Node {
			if voters = append(voters, n.ID); !n.Down && (a.peers[n.ID] == nil || !a.peers[n.ID].suspected) {
				up = append(up, n.ID)
			}
		}
	}
	for _, p := range a.order { // a caller that the map does not know has a newer one, whose voters may all be new
		if a.view.Node(p.id) == nil && p.id > a.view.LastNode && p.in.Connected() {
			up = append(up, p.id)
		}
	}
	if len(up) == 0 {
		up = voters
	}
	if a.upstreamAt = now; len(up) > 0 {
		a.upstream, a.beatAt = a.contact(up[a.host.Random()%uint64(len(up))]), now
		a.watchPeers(now)
		a.watch(a.upstream, a.FailureTimeout, now)
	}
}

// tellCopies publishes a new map, and gives the copies their entries.
func (a *Agent) tellCopies(now host.Instant) {
	m, old := a.view, a.told
	if m.Node(a.self.Node) == nil && m.LastNode >= a.self.Node {
		a.Node.Fail(ErrRemoved)
	}
	for _, p := range a.order {
		was, is := old.Node(p.id), m.Node(p.id)
		back := was != nil && is != nil && !is.Down && (was.Down || was.Boot != is.Boot)
		if back && p.suspected {
			p.heardAt, p.refused = now.Add(a.FailureTimeout), false // look again before saying otherwise
			p.out.Hurry()
		}
		if back && (p.suspected || was.Boot != is.Boot) { // after a power cut, nothing tells an idle link that its other end is gone
			a.Links.Reset(p.id)
		}
		a.feed(p, now)
	}
	a.Map.Store(m)
	epochs, plans := m.Diff(old)
	a.Copies.SetMap(m, epochs, a.Links.Outlet, now)
	for _, p := range epochs {
		if m.Entries[p].Holds(a.self.Node) {
			a.hold(a.Copies.Get(p))
			a.relevant = m.Index
		}
	}
	a.own = slices.DeleteFunc(slices.Concat(a.own, epochs, plans), func(p record.PartitionID) bool {
		return !m.Entries[p].Holds(a.self.Node) && !slices.Contains(m.Plan[p], a.self.Node)
	})
	slices.Sort(a.own)
	a.own = slices.Clone(slices.Compact(a.own))
	a.told = m
	a.watchPeers(now)
	a.Node.MapChanged(m)
	a.attention.Store(true)
}
