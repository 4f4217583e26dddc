package agent

import (
	"errors"
	"maps"
	"slices"
	"syscall"
	"time"

	"example.com/baton/internal/control/partmap"
	"example.com/baton/internal/platform/host"
	"example.com/baton/internal/platform/peer"
	"example.com/baton/internal/replica/partition"
)

const (
	// firstContactTime is the extra that a new peer gets, for connecting.
	firstContactTime = time.Second
	// redialTime is how long a silent peer keeps its connections.
	redialTime = 1500 * time.Millisecond
	// A peer is slow if its syncs take over slowSync, and slowFactor times this node's, for slowTime.
	// An overloaded one is allowed two of its round trips more, since its syncs wait for a core too.
	slowSync, slowFactor, slowTime = 100 * time.Millisecond, 8, time.Second
)

// beat is a heartbeat. Each side sends one on its own timer, and each both asks for leases
// and answers the other's last request, so a pair of nodes needs only two messages a period.
type beat struct {
	_        struct{} `cbor:",toarray"`
	Asked    host.Instant
	Echo     host.Instant // the last Asked that the sender has heard
	EchoBoot partmap.BootID
	Held     time.Duration // since the sender heard it
	Grants   []byte        // the leases that answer it
	Lease    time.Duration // of each

	Watching   bool // the sender wants heartbeats back
	Subscribed bool // and changes to the map
	Busy       bool // it wants them at the full rate
	MapIndex   uint64
	Controller partmap.NodeID // the leader that the sender itself follows
	SyncDelay  time.Duration
	Full       partition.Limit
	WallMs     int64
	ClockMs    int64
}

type heartbeats struct {
	watched bool
	shares  bool // a partition with this node
	askedAt host.Instant
	last    beat
	lastBy  partmap.Member
	lastAt  host.Instant
	// heardAt is when the peer last echoed a newer heartbeat, which proves both directions.
	heardAt    host.Instant
	echo       host.Instant
	redialAt   host.Instant
	refused    bool // nothing listens at its address, or not that node
	suspected  bool
	slowSince  host.Instant
	complained string

	// The leases for its next heartbeat.
	grants []byte
	lease  time.Duration
	trips
}

func (a *Agent) watch(p *contact, grace time.Duration, now host.Instant) {
	if !p.watched && now.Sub(p.heardAt) > a.FailureTimeout/2 {
		p.heardAt, p.refused = now.Add(grace), false
	}
	p.watched = true
}

// watchPeers watches the nodes that share a partition with this one.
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
		if id != a.self.Node && a.view.Node(id) != nil {
			a.watch(a.contact(id), firstContactTime, now)
		}
	}
	for _, p := range a.order {
		p.shares = shared[p.id] && a.view.Node(p.id) != nil
		p.watched = p.watched && (p.shares || p == a.upstream)
	}
	a.Links.Retain(func(id partmap.NodeID) bool { return shared[id] })
}

func (a *Agent) newBeat(now host.Instant) beat {
	return beat{
		Asked: now, MapIndex: a.view.Index, Controller: a.group.Leader(), SyncDelay: a.Journal.SyncDelay(now),
		Full: a.Node.Full(), WallMs: a.host.Wall().UnixMilli(), ClockMs: a.Clock.NowMs(now),
	}
}

func (a *Agent) beat(now host.Instant) {
	b := a.newBeat(now)
	if b.Busy = a.setPace(now); b.SyncDelay > slowSync/2 {
		a.Journal.Probe()
	}
	a.setSlack(now)
	var due []*contact
	for _, p := range a.order {
		switch {
		case a.beatDue(p, now):
			due = append(due, p)
		case p.out.Connected() && now.Sub(p.usedAt) > idleTime:
			p.out.Close()
		}
	}
	a.grant(due, now)
	for _, p := range due {
		a.beatTo(p, b, now)
	}
	a.announce = false
	a.setClock(now)
}

func (a *Agent) beatTo(p *contact, b beat, now host.Instant) {
	if p.watched && now.Sub(max(p.heardAt, p.redialAt)) > redialTime {
		p.redialAt = now
		p.out.Close()
		a.Links.Reset(p.id)
	}
	if !p.out.Connected() && p.out.Queued() > 0 {
		p.out.Task.Post()
		return
	}
	b.Echo, b.EchoBoot, b.Watching, b.Subscribed = p.last.Asked, p.lastBy.Boot, p.watched, p == a.upstream
	b.Held, b.Grants, b.Lease = now.Sub(p.lastAt), p.grants, p.lease
	p.askedAt = now
	a.send(p.id, &message{Beat: &b})
}

func (a *Agent) heardBeat(p *contact, b *beat, now host.Instant) {
	changed := b.Controller != p.last.Controller && p == a.upstream
	if p.lastBy != p.caller.Member {
		p.sent = 0
	} else if b.Asked < p.last.Asked {
		return // overtaken on the other connection
	}
	p.last, p.lastBy, p.lastAt = *b, p.caller.Member, now
	if b.EchoBoot == a.self.Boot {
		if b.Echo > p.echo {
			a.timeTrip(p, b, now)
			p.echo, p.heardAt, p.refused = b.Echo, now, false
			changed = changed || p.suspected
		}
		a.renew(p, now)
	}
	if b.SyncDelay < slowSync+p.slack/4 || b.SyncDelay < slowFactor*a.Journal.SyncDelay(now) {
		p.slowSince = 0
	} else if p.slowSince == 0 {
		p.slowSince = now
	}
	if b.Busy && p.shares {
		a.briskAt = now
	}
	a.feed(p, now) // before the answer is queued, since it sends again only when nothing is
	if b.Subscribed && !p.watched {
		a.grant([]*contact{p}, now)
		a.beatTo(p, a.newBeat(now), now)
	}
	if changed {
		a.task.Post()
	}
}

// dialFailed spares a killed peer's failover the wait for silence.
func (a *Agent) dialFailed(p *contact) {
	err := p.out.Err
	if refused := errors.Is(err, peer.ErrRefused); refused && err.Error() != p.complained {
		p.complained = err.Error()
		a.Log.Warn("cannot connect to a peer", "peer", a.view.Name(p.id), "error", err)
	} else if !refused && !errors.Is(err, syscall.ECONNREFUSED) {
		return
	}
	if !p.refused {
		p.refused = true
		a.task.Post()
	}
}

// watchedNode returns p's node, if it is watched and in the map.
func (a *Agent) watchedNode(p *contact) *partmap.Node {
	if !p.watched {
		return nil
	}
	return a.view.Node(p.id)
}

// suspects lists the peers that this node cannot reach and those that are slow, and says when that may next change.
func (a *Agent) suspects(now host.Instant) (unreachable, slow []partmap.Member, next host.Instant) {
	next = host.Never
	doubt := a.doubtsItself(now)
	for _, p := range a.order {
		n := a.watchedNode(p)
		if n == nil {
			p.suspected = false
			continue
		}
		due := p.heardAt.Add(a.patience(p))
		was := p.suspected
		if p.suspected = p.refused || now >= due; !p.suspected {
			next = min(next, due)
		} else if p.suspectedAt = now; !was && !n.Down {
			a.Log.Warn("cannot reach a peer", "peer", n.Name, "silent_for", now.Sub(min(p.heardAt, now)), "refused", p.refused)
		}
		switch {
		case n.Down: // said already, and it may be back under that boot id before the next report
		case p.suspected && doubt && !p.refused && now.Sub(p.heardAt) < a.FailureTimeout+mostSlack:
		case p.suspected:
			unreachable = append(unreachable, partmap.Member{Node: n.ID, Boot: n.Boot})
		case p.slowSince != 0 && now.Sub(p.slowSince) >= slowTime:
			slow = append(slow, p.lastBy)
		}
	}
	return unreachable, slow, next
}
