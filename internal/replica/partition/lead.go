package partition

import (
	"cmp"
	"slices"
	"sync/atomic"
	"time"

	"example.com/baton/internal/control/partmap"
	"example.com/baton/internal/platform/host"
	"example.com/baton/internal/storage/frame"
	"example.com/baton/internal/storage/record"
)

// lead is the state of an active, for one epoch.
//
// It opens the epoch by outwaiting the leases that this copy granted and appending a branch
// record. It serves once that is saved. It may then make one proposal, to admit copies or to hand
// over, and from then on only a later epoch releases it from what the proposal implies.
type lead struct {
	entry  *partmap.Entry
	phase  phase
	branch record.Branch // its Index is 0 until the record is appended
	// calm changes whenever a complete frame may no longer mean a saved write, or those who
	// await frames must look at the copy again. Gates read it without the lock. It is never 0.
	calm atomic.Uint32
	// route is the journal, and the links of the followers that are carried.
	route frame.Route
	told  record.Index // the saved point in the last entry of a frame

	followers []*Follower // the other nodes of the set, and the pending ones
	// required must sync a record before it is saved, and grant the lease: the other
	// members, present or not, and the copies that are being admitted.
	required  []*Follower
	successor partmap.Member // set while handing over

	full    Limit
	writes  []record.Index // the last write to each of the partition's slots
	swept   record.Index   // the last write to any number of them
	watches map[string]*watch

	// room holds what the slices above point to in a usual cluster, so that one prefetch brings it all.
	room struct {
		writes              [16]record.Index
		followers, required [2]*Follower
		members             [2]Follower
	}

	began     host.Instant
	announced bool // the epoch's opening, or its failure to open, has been reported
	proposal  *Proposal

	slack time.Duration // as of the last Tick

	stalledAt    record.Index // the saved point at the last Tick
	stalledSince host.Instant
}

// Proposal is what an active asks of the controller.
type Proposal struct {
	Partition record.PartitionID
	Epoch     record.Epoch
	Admit     []partmap.Member
	Successor partmap.Member // naming one hands back every lease of this epoch
}

// Outlets returns this end of the link to a node. It is called with no lock held.
type Outlets func(partmap.NodeID) *Outlet

func (c *Copy) newLead(e *partmap.Entry, outlets Outlets, now host.Instant) *lead {
	l := &lead{entry: e, began: now, stalledSince: now, route: c.env.Journal.Route()}
	l.calm.Store(1)
	l.writes = append(l.room.writes[:0], make([]record.Index, partmap.Slots/c.env.Settings.Partitions)...)
	l.followers, l.required = l.room.followers[:0], l.room.required[:0]
	members := l.room.members[:0]
	for _, m := range e.Set {
		if m != e.Active {
			members = append(members, Follower{copy: c, lead: l, Member: m, outlet: outlets(m.Node), silentSince: now, inSet: true, required: true})
			f := &members[len(members)-1]
			l.followers, l.required = append(l.followers, f), append(l.required, f)
		}
	}
	for _, id := range e.Pending {
		l.followers = append(l.followers, &Follower{copy: c, lead: l, Member: partmap.Member{Node: id}, outlet: outlets(id), silentSince: now})
	}
	return l
}

// leads returns the lead if this copy is the active of that epoch.
func (c *Copy) leads(epoch record.Epoch) *lead {
	if c.seal != epoch {
		return nil
	}
	return c.lead
}

// openEpoch appends the branch record, once the leases that this copy granted have run out.
func (c *Copy) openEpoch(t *Tick, d *Duties) {
	l := c.lead
	restoring := c.env.Settings.RestoredEpoch != 0 && !t.Map.Formed
	if restoring && c.log.last.Index == 0 {
		l.began = t.Now // the epoch's deadline runs from when the snapshot has come
		return
	}
	if c.keysOwner == swap || t.NowMs == 0 {
		return
	}
	for _, f := range l.followers {
		if f.state == unopened {
			f.list()
		}
	}
	if t.Now < c.grantedUntil {
		d.Again = min(d.Again, c.grantedUntil)
		return
	}
	branch := record.Branch{
		ID: record.NewBranchID(c.seal, uint32(t.Random)), Index: c.log.last.Index + 1, Seq: c.log.last.Seq,
		Lossy: c.log.branchAt(c.log.last.Index).Epoch() < t.Map.LossEpoch(c.id), SkewMs: t.Map.SkewMs,
	}
	c.takeOver(t.NowMs, t.Now)
	c.becomeOpening(branch, c.timeMs(t.NowMs, t.Now))
}

// write appends a record on the active.
func (c *Copy) write(r record.Record) {
	l, calm := c.lead, uint32(0)
	carried := len(l.route) - 1
	if carried == len(l.required) {
		calm = l.calm.Load()
	}
	c.append(record.Run(r), l.route, calm)
	if l.told = c.log.saved; carried < len(l.followers) {
		for _, f := range l.followers {
			if f.state == live && f.queue == nil {
				f.list()
			}
		}
	}
	if calm == 0 || c.streamsWait || l.phase != serving {
		c.awaitFrames()
	}
}

// reroute follows a change in which followers are carried. Partitions with the same ones share frames.
func (c *Copy) reroute() {
	l := c.lead
	l.route = slices.Clip(c.env.Journal.Route())
	for _, f := range slices.SortedFunc(slices.Values(l.followers), func(a, b *Follower) int { return cmp.Compare(a.Node, b.Node) }) {
		if f.queue != nil {
			l.route = append(l.route, f.queue)
		}
	}
}

// disturb sends the gates that await frames back to the copy. What they have let pass is counted first.
func (c *Copy) disturb() {
	if c.lead == nil {
		return
	}
	c.lead.calm.Add(1)
	c.catchUp()
	for _, m := range c.log.marks {
		c.wake(m.frame)
	}
}

// commit saves what every required copy has synced in this epoch.
func (c *Copy) commit() {
	l, saved := c.lead, c.log.synced
	for _, f := range l.required {
		saved = min(saved, max(f.acked, f.level)) // one that is being admitted is proposed only once it is level
	}
	if l.phase == outwaiting || saved < l.branch.Index || saved <= c.log.saved || len(l.entry.Set) < c.env.minCopies() {
		return
	}
	c.save(saved)
	for _, s := range c.streams {
		s.list()
	}
	c.streamsWait = false
	if l.phase == opening {
		c.becomeServing()
		c.wake(c.env.Attention)
	}
	if l.phase == handingOver && saved == c.log.last.Index {
		c.wake(c.env.Attention)
	}
}

// admit starts to require a copy that is nearly level, and proposes it once it holds
// the whole log as of that moment.
func (c *Copy) admit(t *Tick) {
	const nearlyLevel = 512 // records
	l := c.lead
	var level []partmap.Member
	waiting := false
	for _, f := range l.followers {
		switch present := f.state == live && t.Map.Live(f.Member) && f.answers(t); {
		case f.inSet:
		case f.required && (!present || t.Now.Sub(f.requiredAt) > c.env.FailureTimeout+t.Slack && f.acked < f.level):
			c.unrequire(f)
		case !f.required && present && f.acked >= l.branch.Index && f.acked+nearlyLevel >= c.log.saved && !c.awaitsHistoryOf(f, t.Map):
			f.required, f.requiredAt, f.level, l.required = true, t.Now, c.log.last.Index, append(l.required, f)
			fallthrough
		case f.required:
			if waiting = waiting || f.acked < f.level; f.acked >= f.level {
				level = append(level, f.Member)
			}
		}
	}
	if len(level) > 0 && !waiting {
		l.proposal = &Proposal{Partition: c.id, Epoch: c.seal, Admit: level}
	}
}

// unrequire gives up on a copy that has not been proposed.
func (c *Copy) unrequire(f *Follower) {
	l := c.lead
	f.required, l.required = false, slices.DeleteFunc(l.required, func(r *Follower) bool { return r == f })
	c.commit()
	c.wakeWaiters()
}

// handOver parks new commands and, once the tail is saved, proposes the successor.
func (c *Copy) handOver(t *Tick, d *Duties) {
	l := c.lead
	if l.phase != handingOver {
		to, ok := t.Map.Successor(c.id)
		f := c.followerAt(to.Node, c.seal)
		if !ok || t.HandOvers == 0 || !c.serving() || f == nil || len(l.required) != len(l.entry.Set)-1 {
			return
		}
		if slices.ContainsFunc(l.required, func(f *Follower) bool { return !f.answers(t) }) {
			return
		}
		if self := t.Map.Node(c.env.Self.Node); !self.Stopping && !f.hasHistory {
			return
		}
		t.HandOvers--
		d.HandOvers = append(d.HandOvers, Proposal{Partition: c.id, Epoch: c.seal, Successor: to})
		c.becomeHandingOver(to, t.Now)
	}
	if c.log.saved == c.log.last.Index {
		l.proposal = &Proposal{Partition: c.id, Epoch: c.seal, Successor: l.successor}
	}
}
