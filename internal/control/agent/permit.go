package agent

import (
	"slices"
	"time"

	"example.com/baton/internal/cluster/partmap"
	"example.com/baton/internal/cluster/timing"
	"example.com/baton/internal/platform/host"
	"example.com/baton/internal/replica/partition"
)

// permitting keeps up the node's permit, without which it serves nothing (partition.Permit).
//
// A forced recovery replaces a whole set, so no member is left to seal the old active out. If that set is only cut off,
// no message can stop it: it has to stop by itself. So the controller first commits a fence (partmap/fence.go), and
// then waits until the permits of all who lack that map have run out.
//
// A permit runs from a moment at which no fence that the node's map lacks was being outwaited. There are two ways to learn of one:
//
//   - Half the voters say that their logs have no later fence. One of them would have been in the majority that
//     committed it. A change of voters is a fence too, so the node asks the right ones. An excused voter counts as a silent one,
//     since it may be part of the majority that starts a new line. For restarted voters, see words.go.
//   - Another node holds the question until it has learnt of a later such moment for its own map, and then confirms
//     it. Passing on the time that it has left would be quicker, but wrong if its clock had stood still.
//
// The controller goes the first way, and the others get their permits as they get their maps. That takes two messages
// a second for each node. When those stop coming, other voters ask in its place (polls.go), so the permits outlast any
// election, and need no controller. Tying them to one would stop every partition whenever there was none.
type permitting struct {
	permit        *partition.Permit
	grants        map[grantor]grant // the newest from each
	confirmedAt   host.Instant      // the latest such moment
	waiting       []heldAsk         // oldest first
	askedPermitAt host.Instant
	polled        bool         // that question went to the voters
	polledAt      host.Instant // when this node was last asked for its word
	held          heldFence
	lapsed        bool // as the log was last told
}

// permitAsk asks a node for grants.
type permitAsk struct {
	_     struct{} `cbor:",toarray"`
	Boot  partmap.BootID
	Asked host.Instant
	Poll  bool // it wants a voter's word, and unless it is urgent nothing else
	// Urgent says that its permit is running out, or that of a node which waits for it.
	Urgent bool
}

type heldAsk struct {
	permitAsk
	from    partmap.NodeID
	heardAt host.Instant
}

// grant answers a permitAsk. It counts for a node whose map is in that line, and has that fence.
type grant struct {
	_           struct{} `cbor:",toarray"`
	For         permitAsk
	Line, Fence uint64
	Kind        grantKind
	// The rest is for a word.
	Weight weight
	Held   time.Duration // for how long this boot has known that the fence is committed
}

type grantKind uint8

const (
	word         grantKind = iota // the sender's Raft log has no later fence
	confirmation                  // no later fence was being outwaited when the question came
)

type grantor struct {
	node partmap.NodeID
	kind grantKind
}

func (g *grant) covers(m *partmap.Map) bool {
	return g.For.Asked != 0 && g.Line == m.Line && g.Fence <= m.Index
}

// limitPermit ends the permit's being unlimited. Call it before the first report: any fence against this run comes after that.
func (a *Agent) limitPermit(now host.Instant) {
	if a.permit.Until() == host.Never {
		a.permit.Set(now.Add(timing.PermitTime))
	}
}

// keepPermit renews the permit when that is due. It runs with each heartbeat.
func (a *Agent) keepPermit(now host.Instant) {
	a.limitPermit(now)
	a.held.note(a.told, a.host.Now())
	a.countGrants(now)
	// A node that the map does not have up is the active of nothing, so a thousand that start together do not poll.
	left := a.permit.Until().Sub(now)
	short := left < timing.PermitTime/2 && a.told.Live(a.self)
	awaited := slices.ContainsFunc(a.waiting, func(h heldAsk) bool { return h.Urgent })
	q := permitAsk{Boot: a.self.Boot, Asked: now, Poll: a.polls(left, short, awaited, now)}
	q.Urgent = short || awaited && !q.Poll
	interval := timing.PermitTime / 10
	witnessing := a.driver.leads() && a.driver.controller.AwaitsWitnesses()
	if short || awaited || witnessing {
		interval = timing.BySize(interval/10, a.voters)
	}
	if a.askedPermitAt != 0 && now.Sub(a.askedPermitAt) < interval || a.told.Index == 0 {
		return
	}
	behind := a.group.LeaderLagsBehind(a.askedPermitAt)
	a.askedPermitAt, a.polled = now, q.Poll
	if a.driver.leads() && !witnessing && left > timing.PermitTime*85/100 { // the last poll was enough
		a.pollQuietly(&q)
		return
	}
	for _, id := range a.grantors(q.Poll, short) {
		if !behind || q.Poll || id != a.group.Leader() {
			a.askForPermit(id, &q)
		}
	}
}

// askForPermit reports whether it sent the question. They do not pile up for a node that is out of reach.
func (a *Agent) askForPermit(id partmap.NodeID, q *permitAsk) bool {
	if p := a.peers[id]; p != nil && !p.out.Connected() && p.out.Queued() > 0 {
		p.out.Task.Post() // which dials again
		return false
	}
	a.send(id, &message{PermitAsk: q})
	return true
}

// pollQuietly asks just enough voters.
func (a *Agent) pollQuietly(q *permitAsk) {
	ask, wanted := &message{PermitAsk: q}, halfOf(a.told.Electorate())-1
	a.send(a.self.Node, ask)
	for _, p := range a.order {
		if wanted > 0 && a.sendsRaftBeats(p) {
			a.queue(&p.out.Link, ask)
			wanted--
		}
	}
}

// grantors lists the nodes to ask for a permit.
func (a *Agent) grantors(poll, short bool) (ids []partmap.NodeID) {
	if poll {
		return a.told.Voters()
	}
	for _, p := range a.order {
		if short && p.Watched() || p == a.upstream || p.id == a.group.Leader() {
			ids = append(ids, p.id)
		}
	}
	return ids
}

func (a *Agent) heardPermitAsk(from partmap.NodeID, q *permitAsk) {
	if !q.Poll || q.Urgent {
		a.waiting = append(a.waiting, heldAsk{*q, from, a.host.Now()}) // a time after it came
	}
	if q.Poll {
		a.giveWord(from, q)
		a.askPoller(from, a.host.Now())
	}
}

func (a *Agent) heardGrant(from partmap.NodeID, g *grant, now host.Instant) {
	by := grantor{from, g.Kind}
	if g.For.Boot != a.self.Boot || g.For.Asked < a.grants[by].For.Asked {
		return
	}
	a.grants[by] = *g
	if g.Held > 0 && a.driver.leads() {
		a.driver.controller.Witness(from, g.Fence, a.host.Now().Add(-g.Held), g.For.Asked)
	}
	if !a.permit.Covers(now) {
		a.countGrants(now)
	}
}

// confirmWaiting answers the questions that came before the last confirmed moment, and forgets those too old to be of use.
func (a *Agent) confirmWaiting(now host.Instant) {
	for ; len(a.waiting) > 0; a.waiting = a.waiting[1:] {
		switch h := a.waiting[0]; {
		case now.Sub(h.heardAt) > timing.PermitTime/2:
		case h.heardAt < a.confirmedAt:
			a.confirm(h)
		default:
			return
		}
	}
}

func (a *Agent) confirm(h heldAsk) {
	m := &message{Grant: &grant{For: h.permitAsk, Line: a.told.Line, Fence: a.told.Fence, Kind: confirmation}}
	if p := a.peers[h.from]; p != nil && !h.Urgent && a.sendsRaftBeats(p) {
		a.queue(&p.out.Link, m)
	} else {
		a.send(h.from, m)
	}
}

// sendsRaftBeats reports that what is queued for a peer will soon leave with a Raft heartbeat, and so cost no packet.
func (a *Agent) sendsRaftBeats(p *contact) bool {
	n := a.told.Node(p.id)
	return a.driver.leads() && n != nil && n.Voter && !n.Down && p.out.Connected()
}

// countGrants extends the permit as far as the grants allow, by the map that the copies have been given.
func (a *Agent) countGrants(now host.Instant) {
	lacked := !a.permit.Covers(now)
	if at := lastConfirmed(a.told, a.grants, a.unbroken()); at > a.confirmedAt {
		a.confirmedAt = at
		a.permit.Set(max(a.permit.Until(), at.Add(timing.PermitTime)))
	}
	a.confirmWaiting(now)
	lapsed := !a.permit.Covers(now)
	switch {
	case lapsed && !a.lapsed:
		a.Log.Warn("this node serves nothing until it hears from half the voters, since they may give it up")
	case !lapsed && a.lapsed:
		a.Log.Info("this node has heard from the voters, and may serve again")
	}
	if lapsed != a.lapsed || lapsed != lacked {
		a.holdings.allDue = true
		a.Post()
	}
	a.lapsed = lapsed
}
