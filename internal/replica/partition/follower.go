package partition

import (
	"cmp"
	"slices"

	"example.com/baton/internal/cluster/partmap"
	"example.com/baton/internal/platform/host"
	"example.com/baton/internal/replica/files"
	"example.com/baton/internal/replica/log"
	"example.com/baton/internal/storage/frame"
	"example.com/baton/internal/storage/record"
)

// liveRecords is how far behind a copy that is not a member may be, and still catch up on the link.
const liveRecords = 4096

type followerState uint8

const (
	unopened followerState = iota // Open is still to be sent
	asked                         // a Position is awaited
	offering                      // an Offer is still to be sent, in place of Open
	offered                       // it is being sent records, and an Accept or a Position is awaited
	starting                      // start is still to be sent
	filling                       // it is fetching by itself, and will send a Position
	live                          // it is being sent records
	left                          // it has sealed at a later epoch
)

// Follower is what the active knows of one other copy, a replica or a pending one, in one epoch. It is a position in
// the log, like a consumer's stream, but it is sent unsaved records too.
//
// It gets records in one of two ways. At first its link pulls them from the log, as messages for this partition alone.
// Once a member has been sent them all, it is carried: its link joins the route of the active's frames, and it needs no
// work of its own any more.
type Follower struct {
	// What every command needs comes first.
	outlet *Outlet
	queue  *frame.Queue // its link's, while it is carried
	acked  record.Index
	// silentSince is 0 while the link's answers count as this copy's leases and acknowledgements: from its Position
	// until it leaves or the link breaks. Otherwise it is when they stopped counting.
	silentSince host.Instant
	lastLease   host.Instant // the end of its lease when they stopped
	level       record.Index // the end of the log when it became required, if it is no member
	state       followerState
	start       Kind
	listed      bool // to be pulled
	awaitsLease bool // it is on its outlet's list of lessees
	history     stock
	hasBacklog  bool
	onlyFollows bool // as of the last Tick
	inSet       bool
	required    bool
	accepted    bool // the offer
	savesSlowly bool // by the map, as of the last Tick, if it is no member

	partmap.Member // a pending copy's boot is zero until it answers
	copy           *Copy
	lead           *lead
	next           record.Index // the next record to pull
	told           record.Index // the saved point that it was last sent in a message
	requiredAt     host.Instant
	pausesUntil    host.Instant // see outruns
	supplied       Supplied     // the furthest that a fill has come
}

func (f *Follower) list() { f.outlet.ready.add(f.copy, f, &f.listed) }

func (f *Follower) obsolete() bool {
	f.copy.lock()
	defer f.copy.unlock()
	return f.copy.lead != f.lead
}

func (c *Copy) followerAt(node partmap.NodeID, epoch record.Epoch) *Follower {
	if l := c.leads(epoch); l != nil {
		for _, f := range l.followers {
			if f.Node == node {
				return f
			}
		}
	}
	return nil
}

// window is how much its link may send ahead of its answers while it catches up.
func (f *Follower) window() int {
	if f.savesSlowly {
		return SlowBatches * catchUpBytes
	}
	return catchUpBytes
}

// pull appends what is to be sent to this follower, and lists it again if there is more.
func (f *Follower) pull(out []byte, now host.Instant) []byte {
	c := f.copy
	c.lock()
	o, catchesUp := f.outlet, c.lead == f.lead && f.state == live && !f.required
	if catchesUp && o.catchingUp >= f.window() {
		c.unlock()
		o.held = append(o.held, f) // it stays listed
		return out
	}
	m := f.nextMessage(now)
	goesOn, offers := m.Kind == Start && !f.listed || m.Kind == Offer, f.state == offered
	c.unlock()
	if m.Kind == Start || m.Kind == Append {
		p := pull{follower: f, index: m.last, offered: offers}
		if catchesUp {
			p.bytes = len(m.Body)
		}
		o.pulls, o.catchingUp = append(o.pulls, p), o.catchingUp+p.bytes
	}
	switch {
	case m.Kind == 0:
		return out
	case goesOn:
		return f.pull(m.Append(out), now)
	}
	return m.Append(out)
}

func (f *Follower) nextMessage(now host.Instant) (m Message) {
	c := f.copy
	if f.listed = false; c.lead != f.lead {
		return m
	}
	if f.state == live && f.queue == nil && f.next <= c.log.Base.Index {
		f.state, f.start = starting, Fill // the records that it needs are no longer in memory
	}
	m.Partition, m.Epoch = c.id, c.seal
	switch f.state {
	case unopened:
		m.Kind, m.Index, f.state = Open, record.Index(f.lead.entry.Index), asked
	case offering:
		f.makeOffer(&m, now)
	case starting:
		m.Kind, m.Index, f.state = f.start, f.next-1, filling
		m.Body = c.encodeClocks(now)
		if f.start == Start {
			if f.state, m.last = live, m.Index; !f.required { // the epoch waits for a member, so its records go in the same packet
				f.list()
			}
		}
	case live, offered:
		if f.told < c.log.Saved {
			m.Kind = Saved
		}
		if m.Saved, f.told = c.log.Saved, c.log.Saved; f.queue != nil || f.onlyFollows && f.hasBacklog {
			break
		}
		if e := c.log.Read(f.next, c.log.Last.Index, log.MaxChunkBytes); !e.Empty() {
			m.Kind, m.Index, m.Body, m.last, f.next = Append, f.next, e.Run, e.Last, e.Last+1
		}
		if f.next <= c.log.Last.Index {
			f.list()
		} else if f.state == live && f.inSet && len(f.lead.route) < frame.MaxRoute {
			f.queue = f.outlet.queue
			c.reroute()
		}
	}
	return m
}

// synced says that the follower has synced records that were pulled for it.
func (f *Follower) synced(index record.Index, offered bool) {
	c := f.copy
	c.lock()
	defer c.unlock()
	if c.lead != f.lead || f.silentSince != 0 || offered && !f.accepted {
		return
	}
	goal := max(f.level, f.lead.branch.Index)
	if !f.inSet && f.lead.proposal == nil && f.acked < goal && index >= goal {
		c.askForTick()
	}
	if !f.inSet && index > f.acked {
		f.noteAdvance()
	}
	f.acked = max(f.acked, index)
	c.commit()
}

// silence stops counting the link's answers as this follower's. It keeps the lease that it had, and is no longer
// carried.
func (c *Copy) silence(f *Follower, to followerState, now host.Instant) {
	c.disturb()
	if f.silentSince == 0 {
		f.lastLease, f.silentSince = f.leaseUntil(), min(now, f.unansweredSince())
	}
	f.state, f.queue = to, nil
	c.reroute()
}

// unlink tells the active that its link to a node broke, so that the conversation starts again.
func (c *Copy) unlink(node partmap.NodeID, now host.Instant) {
	c.lock()
	defer c.unlock()
	if f := c.followerAt(node, c.seal); f != nil && f.state != unopened {
		c.silence(f, unopened, now)
		f.list()
	}
}

func (c *Copy) fromFollower(from partmap.Member, m *Message, now host.Instant) {
	c.lock()
	defer c.unlock()
	f := c.followerAt(from.Node, m.Epoch)
	switch {
	case f == nil:
	case m.Kind == Position && (f.state == asked || f.state == offered || f.state == filling):
		c.negotiate(c.identify(f, from), m)
	case m.Kind == Accept && f.state == offered && f.Member == from:
		f.heardAccept(m.Index)
	case m.Kind == History && f.Member == from:
		if f.history = stock(m.Index); f.history != lacking {
			c.askForTick()
		}
	case m.Kind == Backlog && f.Member == from:
		f.heardBacklog(backlog(m.Index), now)
	case m.Kind == Leave:
		c.silence(f, left, now)
	}
}

// identify returns the follower for the process that answered. If a node has restarted, what
// its earlier boot acknowledged says nothing of the new one, and the earlier one stays required.
func (c *Copy) identify(f *Follower, from partmap.Member) *Follower {
	if f.Member == from {
		return f
	}
	l := f.lead
	fresh := &Follower{copy: c, lead: l, Member: from, outlet: f.outlet}
	l.followers[slices.Index(l.followers, f)], f.state = fresh, asked
	if f.required && l.proposal == nil && !f.inSet {
		c.unrequire(f)
	}
	return fresh
}

// negotiate decides how much of its log a follower keeps, and how it gets the rest.
func (c *Copy) negotiate(f *Follower, m *Message) {
	theirs := decodeBranches(m.Body)
	shared, keep := record.Agree(c.log.Branches, c.log.Last, theirs, record.Point{Index: m.Index})
	f.state, f.start, f.next, f.told, f.silentSince, f.history = starting, Start, keep.Index+1, 0, 0, lacking
	f.hasBacklog = false
	switch {
	case keep.Index < m.Saved, keep.Index < c.log.Floor().Index, keep.Index == 0 && c.hasSnapshotToSend():
		f.start = Refill
	case keep.Index < m.Index && c.log.Branches.RestartedWithout(theirs, shared):
		f.start = Fill // which, unlike a Start, it can put off until it has set its tail aside
	case keep.Index < c.log.Base.Index, !f.required && keep.Index+liveRecords < c.log.Last.Index:
		f.start = Fill
	}
	f.list()
	if f.lead.opened() {
		f.outlet.lessees.add(c, f, &f.awaitsLease)
	}
}

// Leads reports whether this copy is still the active of an epoch.
func (c *Copy) Leads(epoch record.Epoch) bool {
	c.lock()
	defer c.unlock()
	return c.leads(epoch) != nil
}

// Extent is consecutive records of the log.
type Extent = log.Extent

// ReadLog returns records for a copy that is being filled, or none once the link can take over.
func (c *Copy) ReadLog(epoch record.Epoch, from record.Index) (s files.Stretch, err error) {
	c.lock()
	defer c.unlock()
	switch {
	case c.leads(epoch) == nil:
		return s, ErrEpochChanged
	case from <= c.log.Floor().Index:
		return s, ErrTrimmed
	case from > c.log.Base.Index && from+liveRecords/8 > c.log.Last.Index:
		c.lead.fillsEnd = min(cmp.Or(c.lead.fillsEnd, from), from)
		return s, nil
	}
	return files.Stretch{Extent: c.log.Read(from, c.log.Last.Index, log.MaxChunkBytes), Saved: c.log.Saved}, nil
}

// evictable returns the last record that a checkpoint may free. The link sends only from memory, and takes over a round
// trip after a fill has ended. So one checkpoint spares those records, or the copy would need another fill, and another.
func (c *Copy) evictable() record.Index {
	const mostSpared = 1 << 20
	if c.lead == nil || c.lead.fillsEnd == 0 {
		return c.keys.Applied()
	}
	end := c.lead.fillsEnd
	c.lead.fillsEnd = 0
	if c.log.ChunkBytes > mostSpared || c.log.LargeBytes > 0 {
		return c.keys.Applied()
	}
	return min(c.keys.Applied(), end-1)
}
