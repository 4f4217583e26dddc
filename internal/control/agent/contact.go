package agent

import (
	"cmp"
	"errors"
	"slices"
	"syscall"
	"time"

	"example.com/baton/internal/cluster/partmap"
	"example.com/baton/internal/cluster/peer"
	"example.com/baton/internal/control/controller"
	"example.com/baton/internal/control/detect"
	"example.com/baton/internal/platform/host"
	"example.com/baton/internal/platform/loop"
)

const (
	// maxQueuedBytes bounds what waits for a peer. Every message is repeated or can be done without.
	maxQueuedBytes = 8 << 20
	// complaintInterval keeps a peer that repeats a bad message from flooding the log.
	complaintInterval = 10 * time.Second
)

// contact is this node's dealings with one other. Each side sends on the connection that it dialled, except for some
// heartbeats: see beatsBack.
type contact struct {
	id     partmap.NodeID
	out    peer.Outbound
	usedAt host.Instant
	in     peer.Link
	inTask *loop.Task
	serial uint64
	caller peer.Identity // who last dialled this node under that id

	garbledAt   host.Instant // when a message of its was last logged as undecodable
	spokeRaftAt host.Instant
	leftAt      host.Instant       // when it was last given up as an upstream, for its silence
	report      *controller.Report // its last report that this node relayed to the present controller

	complained string // why it last refused a connection
	logged     bool   // the log has been told that it is suspected

	*detect.Peer
	heartbeats
	subscription
	lapses
	carrier
	heldCall heldCall
	pulse    peerPulse
}

func (a *Agent) contact(id partmap.NodeID) *contact {
	p := a.peers[id]
	if p == nil {
		p = &contact{id: id, Peer: a.detector.Add()}
		p.out = peer.Outbound{Endpoint: a.Endpoint, Loop: a.Loop, Task: a.Loop.NewTask(func() { a.flush(p) }), To: id, Purpose: peer.Control, Silence: a.Timing.Redial}
		p.inTask = a.Loop.NewTask(func() { a.exchange(p, &p.in) })
		i, _ := slices.BinarySearchFunc(a.order, id, func(p *contact, id partmap.NodeID) int { return cmp.Compare(p.id, id) })
		a.peers[id], a.order = p, slices.Insert(slices.Clone(a.order), i, p)
	}
	return p
}

func (a *Agent) send(to partmap.NodeID, m *message) {
	if to == a.self.Node {
		a.Loop.Do(func() { _ = a.handle(nil, a.self, m, a.host.Now()) })
		return
	}
	m.Stamped = a.stamped()
	p := a.contact(to)
	link, task := &p.out.Link, p.out.Task
	if m.Beat != nil && a.beatsBack(p) {
		link, task = &p.in, p.inTask
	}
	p.usedAt = a.ranAt
	a.queue(link, m)
	task.Post()
}

func (a *Agent) queue(link *peer.Link, m *message) {
	if link.Queued() < maxQueuedBytes {
		a.tellClaims(link)
		a.tellPulse(link)
		link.Frame(func(b []byte) []byte { return append(b, a.encoder.encode(m)...) })
	}
}

// beatsBack reports whether heartbeats to p go on the connection that p dialled. With both directions on one
// connection, each heartbeat carries TCP's acknowledgement of the last, which halves the packets. Of two nodes that
// watch each other, the one with the higher id does this, until it suspects the other.
func (a *Agent) beatsBack(p *contact) bool {
	return p.in.Connected() && p.out.Connected() && p.lastBy == p.caller.Member && p.last.Watching &&
		(!p.Watched() || p.id < a.self.Node && !p.Suspected())
}

// flushAll sends what is queued, without waiting for the end of the loop's round.
func (a *Agent) flushAll() {
	for _, p := range a.order {
		if p.out.Queued() > 0 && p.out.Flush() != nil {
			p.out.Task.Post() // which finds the error again
		}
	}
}

func (a *Agent) flush(p *contact) {
	if a.exchange(p, &p.out.Link); p.out.Connected() && a.Endpoint.Book.Replaced(&p.out.Remote) {
		p.out.Close()
	}
	if p.out.Connected() || p.out.Queued() == 0 && !p.Watched() {
		return
	}
	addr := p.caller.PeerAddr
	if n := a.view().Node(p.id); n != nil && (!n.Down || !p.in.Connected()) {
		addr = n.PeerAddr
	}
	p.out.Connect(addr, a.host.Now())
	if p.out.Err != nil {
		a.dialFailed(p)
	}
}

// dialFailed has a peer suspected at once if its address refuses connections, as a killed node's does.
func (a *Agent) dialFailed(p *contact) {
	err := p.out.Err
	if refused := errors.Is(err, peer.ErrRefused); refused && err.Error() != p.complained {
		p.complained = err.Error()
		a.Log.Warn("cannot connect to a peer", "peer", a.view().Name(p.id), "error", err)
	} else if !refused && !errors.Is(err, syscall.ECONNREFUSED) {
		return
	}
	if !p.Refused() {
		p.Refuse()
		a.task.Post()
	}
}

// Accept takes a control connection, in place of any that its node dialled before, so that
// nothing is heard from an earlier boot after a later one. A later connection has a higher serial.
func (a *Agent) Accept(c *peer.Conn, serial uint64) {
	c.LimitSilence(a.Timing.Redial)
	a.Loop.Do(func() {
		p := a.contact(c.Remote.Member.Node)
		if serial < p.serial {
			_ = c.Close()
			return
		}
		if p.in.Close(); p.out.Connected() && p.out.Remote.Member != c.Remote.Member {
			p.out.Close() // that one is to its earlier boot
		}
		p.serial, p.caller = serial, c.Remote
		p.out.Hurry()
		if err := p.in.Attach(p.inTask, c); err != nil {
			a.Log.Warn("cannot take a control connection", "peer", c.Remote.Name, "error", err)
		}
	})
}

// exchange reads and writes one of p's connections.
func (a *Agent) exchange(p *contact, link *peer.Link) {
	var now host.Instant
	err := link.Receive(func(payload []byte) error {
		if a.Endpoint.Book.Replaced(&link.Remote) {
			return errReplaced
		}
		if link.Remote.Member != p.caller.Member {
			return nil // it is from another run of the peer than the one that dialled last, which is the latest
		}
		if now == 0 {
			now = a.host.Now() // after the frame came, as leases and candidacies need
		}
		m, err := decodeMessage(payload)
		if err == nil {
			err = a.handle(p, p.caller.Member, &m, now)
		}
		if err != nil && (p.garbledAt == 0 || now.Sub(p.garbledAt) >= complaintInterval) {
			p.garbledAt = now
			a.Log.Warn("cannot decode a control message, so closing its connection", "peer", p.caller.Name, "bytes", len(payload), "error", err)
		}
		return err
	})
	if err != nil || link.Flush() != nil {
		link.Close()
		a.group.LostContact(p.id)
	}
}

// handle takes a message from p, or with nil from this node.
func (a *Agent) handle(p *contact, from partmap.Member, m *message, now host.Instant) error {
	a.Node.Stamp(max(m.Stamped, a.view().Level()))
	if p != nil {
		a.noteHeard(p.id, now)
	}
	switch {
	case m.Claims != nil:
		a.Endpoint.Book.Learn(m.Claims...)
	case m.Pulse != nil:
		a.heardPulseNote(p, m.Pulse)
	case a.Node.Stuck():
	case m.Beat != nil:
		a.heardBeat(p, m, now)
	case m.Consensus != nil && m.Consensus.Canvass != nil && !a.Endpoint.Book.Saved(from.Node):
		// Answering a canvass promises never to hear the process that the asker replaced, so its claim must be on disk
		// first. The canvass will be repeated.
	case m.Consensus != nil:
		if p != nil {
			p.spokeRaftAt = now
		}
		return a.step(from.Node, m.Consensus, now)
	case m.Detour != nil:
		return a.heardDetour(from, m.Detour, now)
	case m.Report != nil:
		a.heardReport(p, from, m.Report, now)
	case m.Relayed != nil:
		for _, s := range m.Relayed {
			a.giveReport(from.Node, s, now)
		}
	case m.Probe != nil:
		a.heardProbe(from.Node, m.Probe)
	case m.CacheSize != nil:
		a.heardCacheSize(m.CacheSize, now)
	case m.PermitAsk != nil:
		a.heardPermitAsk(from.Node, m.PermitAsk)
	case m.Grant != nil:
		a.heardGrant(from.Node, m.Grant, now)
	case m.Stopwatch != nil:
		a.heardStopwatchCall(from.Node, m.Stopwatch, now)
	case m.Update != nil:
		return a.takeUpdate(m.Update, p.last.Controller != 0)
	case m.Request != nil:
		a.serve(from.Node, m.Request)
	case m.Response != nil:
		a.heardResponse(m.Response)
	}
	return nil
}
