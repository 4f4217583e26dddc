package agent

import (
	"slices"
	"time"

	"example.com/baton/internal/control/consensus"
	"example.com/baton/internal/control/partmap"
	"example.com/baton/internal/platform/host"
	"example.com/baton/internal/platform/peer"
	"example.com/baton/internal/storage/blockfile"
	"example.com/baton/internal/storage/record"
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

// subscription is what an upstream has sent a subscriber.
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
		// Every join and new voter is a map. Until the layout, subscribers take them in batches.
		if m.LaidOut() || m.Index > p.sent+keptDeltas/4 {
			a.feed(p, now)
		}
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
