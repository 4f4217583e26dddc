package partition

import (
	"slices"

	"example.com/baton/internal/control/partmap"
	"example.com/baton/internal/platform/host"
	"example.com/baton/internal/storage/record"
)

// liveRecords is how far behind a copy that is not a member may be, and still catch up on the link.
const liveRecords = 4096

type followerState uint8

const (
	unopened followerState = iota // Open is still to be sent
	asked                         // a Position is awaited
	starting                      // start is still to be sent
	filling                       // it is fetching by itself, and will send a Position
	live
)

// Follower is the active's stream to one other copy: a position in the log, bound to an
// epoch. Unlike a consumer's stream it reads past the saved point.
type Follower struct {
	partmap.Member // a pending copy's boot is zero until it answers
	copy           *Copy
	lead           *lead
	outlet         *Ready[*Follower]
	listed         bool

	state      followerState
	start      Kind
	askedAt    host.Instant // when Open was sent; 0 once the lease that it asked for is counted
	next       record.Index
	told       record.Index // the saved point that it was last sent
	acked      record.Index
	leaseUntil host.Instant
	hasHistory bool

	inSet      bool
	required   bool
	requiredAt host.Instant
	level      record.Index // the end of the log at that moment
}

func (f *Follower) list() { f.outlet.add(f.copy, f, &f.listed) }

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

// Pull appends what is to be sent to this follower, and lists it again if there is more.
func (f *Follower) Pull(out []byte, now host.Instant) []byte {
	c := f.copy
	c.lock()
	if f.listed = false; c.lead != f.lead {
		c.unlock()
		return out
	}
	if f.state == live && f.next <= c.log.base.Index {
		f.state, f.start = starting, Fill // it has fallen out of the memory tail
	}
	m := Message{Partition: c.id, Epoch: c.seal}
	switch f.state {
	case unopened:
		m.Kind, f.state, f.askedAt = Open, asked, now
	case starting:
		m.Kind, m.Index, f.state = f.start, f.next-1, filling
		if f.start == Start {
			f.state = live
			f.list()
		}
	case live:
		e := c.log.read(f.next, c.log.last.Index, maxChunkBytes)
		if !e.Empty() || f.told < c.log.saved {
			m.Kind, m.Index, m.Saved, m.Body, f.told = Append, f.next, c.log.saved, e.Run, c.log.saved
		}
		if f.next = max(f.next, e.Last+1); f.next <= c.log.last.Index {
			f.list()
		}
	}
	c.unlock()
	if m.Kind == 0 {
		return out
	}
	return m.append(out)
}

// Unlink tells the active that its link to a node broke, so that the conversation starts again.
func (c *Copy) Unlink(node partmap.NodeID) {
	c.lock()
	defer c.unlock()
	if f := c.followerAt(node, c.seal); f != nil && f.state != unopened {
		f.state = unopened
		f.list()
	}
}

// FromFollower takes a Position or an Ack.
func (c *Copy) FromFollower(from partmap.Member, m *Message, now host.Instant) {
	c.lock()
	defer c.unlock()
	f := c.followerAt(from.Node, m.Epoch)
	switch {
	case f == nil:
	case m.Kind == Position && (f.state == asked || f.state == filling):
		c.negotiate(c.identify(f, from), m, now)
	case m.Kind == Ack && f.state == live && f.Member == from:
		if m.Index >= f.next {
			panic(c.broken("node %d acknowledged record %d, but was sent only %d", from.Node, m.Index, f.next-1))
		}
		reached := !f.inSet && f.lead.proposal == nil && f.acked < max(f.level, f.lead.branch.Index)
		f.acked = max(f.acked, m.Index)
		if c.commit(); reached && f.acked >= max(f.level, f.lead.branch.Index) {
			c.wake(c.env.Attention)
		}
	}
}

// identify returns the follower for the process that answered. If a node has restarted, what
// its earlier boot acknowledged says nothing of the new one, and the earlier one stays required.
func (c *Copy) identify(f *Follower, from partmap.Member) *Follower {
	if f.Member == from {
		return f
	}
	l := f.lead
	fresh := &Follower{copy: c, lead: l, Member: from, outlet: f.outlet, askedAt: f.askedAt}
	l.followers[slices.Index(l.followers, f)], f.state = fresh, asked
	if f.required && l.proposal == nil && !f.inSet {
		c.unrequire(f)
	}
	return fresh
}

// negotiate decides how much of its log a follower keeps, and how it gets the rest.
func (c *Copy) negotiate(f *Follower, m *Message, now host.Instant) {
	lease, branches := decodePosition(m.Body)
	_, keep := record.Agree(c.log.branches, c.log.last, branches, record.Point{Index: m.Index})
	f.state, f.start, f.next, f.told = starting, Start, keep.Index+1, 0
	switch {
	case keep.Index < m.Saved, keep.Index < c.log.floor().Index, keep.Index == 0 && c.files.base.Index > 0:
		f.start = Refill
	case keep.Index < c.log.base.Index, !f.required && keep.Index+liveRecords < c.log.last.Index:
		f.start = Fill
	}
	f.list()
	if f.askedAt != 0 {
		c.renew(f, f.askedAt, lease, now)
		f.askedAt = 0
	}
}

// Leads reports whether this copy is still the active of an epoch.
func (c *Copy) Leads(epoch record.Epoch) bool {
	c.lock()
	defer c.unlock()
	return c.leads(epoch) != nil
}

// Stretch is an extent for a copy that fetches records by itself.
type Stretch struct {
	Extent
	Saved    record.Index    // set by ReadLog
	Seq      record.Seq      // set by ReadOlder: of the last change before it
	Previous record.BranchID // set by ReadOlder: of the record before it
}

// ReadLog returns records for a copy that is being filled, or none once the link can take over.
func (c *Copy) ReadLog(epoch record.Epoch, from record.Index) (s Stretch, err error) {
	c.lock()
	defer c.unlock()
	switch {
	case c.leads(epoch) == nil:
		return s, ErrEpochChanged
	case from <= c.log.floor().Index:
		return s, ErrTrimmed
	case from > c.log.base.Index && from+liveRecords/8 > c.log.last.Index:
		return s, nil
	}
	return Stretch{Extent: c.log.read(from, c.log.last.Index, maxChunkBytes), Saved: c.log.saved}, nil
}
