package agent

import (
	"encoding/binary"
	"errors"
	"maps"
	"slices"
	"syscall"
	"time"

	"example.com/baton/internal/host"
	"example.com/baton/internal/partition"
	"example.com/baton/internal/partmap"
	"example.com/baton/internal/peer"
	"example.com/baton/internal/record"
)

const (
	// firstContactTime is the extra that a new peer gets, for connecting.
	firstContactTime = time.Second
	// redialTime is how long a silent peer keeps its connections.
	redialTime = 1500 * time.Millisecond
	// A peer is slow if its syncs take over slowSync, and slowFactor times this node's, for slowTime.
	slowSync, slowFactor, slowTime = 100 * time.Millisecond, 8, time.Second
)

// beat is a heartbeat. Each side sends one on its own timer, and each both asks for leases
// and answers the other's last request, so a pair of nodes needs only two messages a period.
type beat struct {
	_        struct{} `cbor:",toarray"`
	Asked    host.Instant
	Echo     host.Instant // the last Asked that the sender has heard
	EchoBoot partmap.BootID
	// Grants are the leases that answer it, each as | partition: 2 | epoch: 4 | has history: 1 |.
	Grants []byte
	Lease  time.Duration // of each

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

const grantBytes = 7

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
	for _, p := range a.order {
		switch {
		case a.beatDue(p, now):
			a.beatTo(p, b, now)
		case p.out.Connected() && now.Sub(p.usedAt) > idleTime:
			p.out.Close()
		}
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
	if p.lastAt != 0 && now.Sub(p.lastAt) < a.FailureTimeout {
		for _, c := range a.held {
			if g, ok := c.Grant(p.lastBy, p.lastAt); ok {
				b.Lease, b.Grants = g.For, binary.LittleEndian.AppendUint16(b.Grants, uint16(g.Partition))
				b.Grants = append(binary.LittleEndian.AppendUint32(b.Grants, uint32(g.Epoch)), 0)
				if g.HasHistory {
					b.Grants[len(b.Grants)-1] = 1
				}
			}
		}
	}
	p.askedAt = now
	a.send(p.id, &message{Beat: &b})
}

func (a *Agent) heardBeat(p *contact, b *beat, now host.Instant) {
	changed := b.Controller != p.last.Controller && p == a.upstream
	if p.lastBy != p.caller.Member {
		p.sent = 0
	}
	p.last, p.lastBy, p.lastAt = *b, p.caller.Member, now
	if b.EchoBoot == a.self.Boot {
		if b.Echo > p.echo {
			p.echo, p.heardAt, p.refused = b.Echo, now, false
			changed = changed || p.suspected
		}
		for g := b.Grants; len(g) >= grantBytes; g = g[grantBytes:] {
			grant := partition.Grant{
				Partition: record.PartitionID(binary.LittleEndian.Uint16(g)), Epoch: record.Epoch(binary.LittleEndian.Uint32(g[2:])),
				For: b.Lease, HasHistory: g[6] != 0,
			}
			if int(grant.Partition) < a.Copies.Partitions() {
				a.Copies.Peek(grant.Partition).Renew(p.lastBy, partition.Lease{Grant: grant, Asked: b.Echo}, now)
			}
		}
	}
	if b.SyncDelay < slowSync || b.SyncDelay < slowFactor*a.Journal.SyncDelay(now) {
		p.slowSince = 0
	} else if p.slowSince == 0 {
		p.slowSince = now
	}
	if b.Busy && p.shares {
		a.briskAt = now
	}
	a.feed(p, now) // before the answer is queued, since it sends again only when nothing is
	if b.Subscribed && !p.watched {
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
		} else if !was && !n.Down {
			a.Log.Warn("cannot reach a peer", "peer", n.Name, "silent_for", now.Sub(min(p.heardAt, now)), "refused", p.refused)
		}
		switch {
		case n.Down: // said already, and it may be back under that boot id before the next report
		case p.suspected:
			unreachable = append(unreachable, partmap.Member{Node: n.ID, Boot: n.Boot})
		case p.slowSince != 0 && now.Sub(p.slowSince) >= slowTime:
			slow = append(slow, p.lastBy)
		}
	}
	return unreachable, slow, next
}
