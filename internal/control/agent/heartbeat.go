package agent

import (
	"cmp"
	"time"

	"example.com/baton/internal/cluster/partmap"
	"example.com/baton/internal/cluster/timing"
	"example.com/baton/internal/control/detect"
	"example.com/baton/internal/platform/host"
	"example.com/baton/internal/replica/admit"
	"example.com/baton/internal/storage/clockfile"
)

// beat is a heartbeat. Each side sends one on its own timer. Each both asks for an echo and echoes the other's last, so
// a pair of nodes measures round trips with only two messages a period.
type beat struct {
	_        struct{} `cbor:",toarray"`
	Asked    host.Instant
	Echo     host.Instant // the last Asked that the sender has heard
	EchoBoot partmap.BootID
	Held     time.Duration // since the sender heard it

	Watching   bool          // the sender wants heartbeats back
	Subscribed bool          // and changes to the map
	Busy       bool          // it wants them at the full rate
	Challenge  bool          // and one at once
	Next       time.Duration // until the sender's next
	MapIndex   uint64
	Controller partmap.NodeID // the leader that the sender itself follows
	Vitals     detect.Vitals
	Full       admit.Shortage
	WallMs     int64
	ClockMs    int64 // 0 until its steady clock is set
	LoggedMs   int64 // until then, the time of its newest record
	ResumedMs  int64 // and what it would show by its last run's distance from the wall clock
}

// heartbeats is the state of the exchange with one peer.
type heartbeats struct {
	askedAt     host.Instant          // when it was last sent one
	last        beat                  // that it sent
	room        int64                 // that came with it
	reserve     int64                 // likewise
	lastRun     *lastRun              // likewise
	stopwatches []clockfile.Stopwatch // likewise, while this node's clock is not set
	lastBy      partmap.Member
	lastAt      host.Instant
	lastTrip    time.Duration // which is the most that it can have been on its way
	echo        host.Instant  // the newest Asked that it has echoed
	redialAt    host.Instant
	steady      []peerClock // of its runs, the latest last
	gap         gap
}

func (a *Agent) newBeat(now host.Instant) beat {
	b := beat{
		Asked: now, MapIndex: a.view().Index, Controller: a.group.Leader(), Busy: a.busy, Next: max(a.beatAt.Sub(now), 1),
		Vitals: a.detector.Measured(detect.Vitals{Sync: a.Node.DiskDelay(now), Commands: a.Node.Commands(), Written: uint64(a.Journal.Written())}, now),
		Full:   a.Node.Full(), WallMs: a.host.Wall().UnixMilli(), ClockMs: a.Clock.NowMs(now),
	}
	if b.ClockMs == 0 {
		b.LoggedMs, b.ResumedMs = a.loggedMs, b.WallMs+a.resumedAheadMs()
	}
	return b
}

func (a *Agent) beat(now host.Instant) {
	a.setPace(now)
	a.Pulse.Beat()
	a.measureLag(now)
	b := a.newBeat(now)
	a.saveTimes.note(a.detector.SaveTime())
	if b.Vitals.Sync > a.Timing.SlowDelay/2 {
		a.Journal.Probe()
	}
	for _, p := range a.order {
		if !p.Watched() && p.out.Stuck() { // beatTo sees to those that are watched
			p.out.Close()
		}
		switch {
		case a.beatDue(p, now):
			a.beatTo(p, b, now)
		case p.out.Connected() && now.Sub(p.usedAt) > a.idleLimit(p):
			p.out.Close()
		}
	}
	a.announce = false
	a.callForStopwatch(now)
	a.setClock(now)
	a.Clock.setMargin(a.Clock.Margin() - a.period/slewRatio) // as the clock catches up
	a.saveClock()
}

// idleLimit is how long an unused connection is kept. Voters keep theirs for longer, so that no election starts from nothing
// just after another.
func (a *Agent) idleLimit(p *contact) time.Duration {
	if a.votes(p.id) && a.votes(a.self.Node) {
		return timing.BySize(a.Timing.IdleConnection, a.voters)
	}
	return a.Timing.IdleConnection
}

func (a *Agent) votes(id partmap.NodeID) bool {
	n := a.told.Node(id)
	return n != nil && n.Voter
}

func (a *Agent) beatTo(p *contact, b beat, now host.Instant) {
	silence := min(p.Silence(now), now.Sub(p.redialAt))
	redial := timing.BySize(a.Timing.Redial, a.voters) // new connections only add to the queue that a live peer waits in
	if p.Watched() && (silence > max(redial, p.Leeway) || silence > a.Timing.Silence && (p.out.Stuck() || p.out.Connected() && p.in.Stuck())) {
		p.redialAt = now
		p.out.Close()
		a.Links.Reset(p.id)
	}
	if !p.out.Connected() && p.out.Queued() > 0 {
		p.out.Task.Post()
		return
	}
	b.Echo, b.EchoBoot, b.Watching, b.Subscribed = p.last.Asked, p.lastBy.Boot, p.Watched(), p == a.upstream
	b.Held, p.askedAt = now.Sub(p.lastAt), now
	m := &message{Beat: &b, Room: cmp.Or(a.Node.MemoryRoom(), 1), LastRun: a.lastRun(now), Bookings: a.Copies.Bookings().NewsFor(p.id, now)}
	if a.view().HasCaches() {
		m.Reserve = a.reserve(a.self.Node)
	}
	if p.lastRun != nil && now.Sub(p.lastAt) < a.Timing.Redial {
		m.Stopwatches = a.showStopwatches(now)
	}
	a.send(p.id, m)
}

// challenge sends p a heartbeat that it is to answer at once.
func (a *Agent) challenge(p *contact, now host.Instant) {
	b := a.newBeat(now)
	b.Challenge = true
	a.beatTo(p, b, now)
}

func (a *Agent) heardBeat(p *contact, m *message, now host.Instant) {
	b := m.Beat
	changed := b.Controller != p.last.Controller && p == a.upstream
	if p.lastBy != p.caller.Member {
		p.sent = 0
	} else if b.Asked < p.last.Asked {
		return // overtaken on the other connection
	}
	p.last, p.room, p.lastRun, p.lastBy, p.lastAt = *b, m.Room, m.LastRun, p.caller.Member, now
	p.lastTrip = max(now.Sub(b.Echo)-b.Held, 0)
	p.stopwatches, p.reserve = m.Stopwatches, m.Reserve
	a.readPeerClock(p)
	a.readStopwatch(p)
	if a.unsaved {
		a.saveClock()
	}
	a.Copies.Bookings().Hear(p.id, m.Bookings, a.Node.MemoryRoom(), now)
	heard := detect.Heartbeat{Next: b.Next, Vitals: b.Vitals}
	if b.EchoBoot == a.self.Boot && b.Echo > p.echo {
		heard.Asked, heard.Trip, p.echo = b.Echo, now.Sub(b.Echo)-b.Held, b.Echo
	}
	p.Heard(heard, now)
	if until := p.CongestedUntil(); until > now {
		a.Links.Congested(p.id, until)
	}
	changed = changed || p.Suspected()
	if b.Busy && p.Shares {
		a.briskAt = now
	}
	a.feed(p, now) // first, since feed repeats a lost update only while nothing is queued for p
	if b.Challenge || b.Subscribed && !p.Watched() {
		a.beatTo(p, a.newBeat(now), now)
	}
	a.lookForPause(p, now)
	if changed {
		a.task.Post()
	}
}
