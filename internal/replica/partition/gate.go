package partition

import (
	"example.com/baton/internal/platform/host"
	"example.com/baton/internal/platform/loop"
	"example.com/baton/internal/storage/frame"
	"example.com/baton/internal/storage/record"
)

// Gate holds a reply back until nothing unsaved or stale can escape through it.
//
// A write passes once its record is saved. A read passes once the last write to its slot is
// saved, and a lease is known to have outlasted the moment at which it was read. A record is
// named by index and branch, so the failover log settles its fate after any number of role changes.
type Gate struct {
	copy   *Copy
	lead   *lead        // that the command ran under
	frame  *frame.Frame // if set, the record is saved once that is complete, unless the active's calm has changed
	index  record.Index
	branch record.BranchID
	saved  bool
	wrote  bool
	copies uint8  // in the set that a write ran under
	slot   uint16 // counted from the partition's first

	calm       uint32
	tenure     uint32
	leaseUntil host.Instant // as it stood at the read
	readBy     host.Instant // 0 once the lease is known to have held
}

type waiter struct {
	index record.Index
	waker loop.Waker
}

func (c *Copy) writeGate() Gate {
	l := c.lead
	g := Gate{copy: c, lead: l, index: c.log.last.Index, branch: l.branch.ID, wrote: true, copies: uint8(len(l.entry.Set))}
	g.await(c.log.marks[len(c.log.marks)-1])
	return g
}

func (c *Copy) readGate(index record.Index) Gate {
	l := c.lead
	g := Gate{copy: c, lead: l, index: index, branch: l.branch.ID, tenure: c.tenure, leaseUntil: l.leaseUntil(), readBy: host.Never}
	if g.saved = index <= c.log.saved; !g.saved {
		g.await(c.log.markOf(index))
	}
	return g
}

// await lets the gate wait on a frame, with no deadline. Once the lease is lost, nothing would end that wait.
func (g *Gate) await(m mark) {
	if m.calm != 0 && g.lead.phase == serving {
		g.frame, g.calm = m.frame, m.calm
	}
}

// pollFrame settles the gate's record without the copy's lock, as is usual, and reports whether w will be posted.
// Each time the frame is looked at before the calm, since whoever ends the calm then looks at the frames.
func (g *Gate) pollFrame(w loop.Waker) (waits bool) {
	waits = !g.frame.Progress().Settled() && g.frame.Await(w)
	complete := g.frame.Progress().Complete()
	calm := g.lead.calm.Load() == g.calm
	if g.saved = complete && calm; g.saved || !waits || !calm {
		g.frame = nil
	}
	return g.frame != nil
}

// Partition returns the partition that the reply came from.
func (g *Gate) Partition() record.PartitionID { return g.copy.id }

// Slot returns the hash slot that a MOVED in place of the reply should name.
func (g *Gate) Slot() int {
	first, _ := g.copy.env.Settings.SlotsOf(g.copy.id)
	return first + int(g.slot)
}

// Copies is how many copies hold a write whose gate has opened.
func (g *Gate) Copies() int { return int(g.copies) }

// Wrote reports whether the command logged anything.
func (g *Gate) Wrote() bool { return g.wrote }

// Stamp checks the lease against a reading of the clock taken after the command ran.
// One reading can serve a whole batch.
func (g *Gate) Stamp(now host.Instant) {
	if g.readBy == host.Never {
		if g.readBy = now; now < g.leaseUntil {
			g.readBy = 0
		}
	}
}

// VouchFor opens the gate of a command that ran before g's write, which is saved, if both ran in one epoch.
// It needs no lease: the log that the command saw was not abandoned, and g's write came next on it.
func (g *Gate) VouchFor(earlier *Gate) {
	if earlier.lead == g.lead {
		earlier.saved, earlier.readBy = true, 0
	}
}

// Poll says whether a stamped gate has opened. If the reply is to wait, w is posted later.
func (g *Gate) Poll(w loop.Waker, now host.Instant) Verdict {
	if !g.saved && g.frame != nil && g.pollFrame(w) {
		return Verdict{Outcome: Wait, Until: host.Never}
	}
	if g.saved && g.readBy == 0 {
		return Verdict{}
	}
	c := g.copy
	c.lock()
	defer c.unlock()
	if g.readBy != 0 && g.tenure == c.tenure && c.lead != nil && c.lead.opened() && g.readBy < c.lead.leaseUntil() {
		g.readBy = 0
	}
	lost, forgotten := false, false
	if !g.saved {
		// The branch is 0 if it has been pruned, or if the copy has been removed.
		branch := c.log.branchAt(min(g.index, c.log.saved))
		g.saved = c.log.saved >= g.index && branch == g.branch || c.former.saved >= g.index && c.former.branches.At(g.index) == g.branch
		g.copies = min(g.copies, uint8(len(c.entry.Set)))
		lost = branch > g.branch || c.log.saved >= g.index && branch != 0 && branch < g.branch
		forgotten = !g.saved && c.log.saved >= g.index && branch == 0 // so no wait would tell
	}
	until := c.patienceEnds()
	if c.lead == nil {
		until = c.deposedAt.Add(ParkTime)
	}
	switch {
	case g.saved && g.readBy == 0:
		return Verdict{}
	case !g.wrote && (lost || now >= until || g.tenure != c.tenure):
		return c.refusal()
	case lost:
		return Verdict{Outcome: Lost, Active: c.refusal().Active}
	case now >= until || forgotten && g.wrote:
		return Verdict{Outcome: Unknown}
	default:
		c.waiters = append(c.waiters, waiter{g.index, w})
		if c.awaitFrames(); g.readBy != 0 && c.lead != nil && c.lead.opened() {
			c.awaitLease(g.readBy, now)
		}
		return Verdict{Outcome: Wait, Until: until}
	}
}
