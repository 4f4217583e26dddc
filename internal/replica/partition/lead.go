package partition

import (
	"slices"
	"sync/atomic"
	"time"

	"example.com/baton/internal/control/partmap"
	"example.com/baton/internal/platform/host"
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
	// saved is how far this epoch has saved the log, for gates to read without the lock.
	saved atomic.Uint64

	followers []*Follower // the other nodes of the set, and the pending ones
	// required must sync a record before it is saved, and grant the lease: the other
	// members, present or not, and the copies that are being admitted.
	required   []*Follower
	leaseUntil host.Instant
	successor  partmap.Member // set while handing over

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

	keys, expiring int // as last counted; they cannot be while data is out on loan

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

// Outlets returns the list through which the link to a node pulls. It is called with no lock held.
type Outlets func(partmap.NodeID) *Ready[*Follower]

func (c *Copy) newLead(e *partmap.Entry, outlets Outlets, now host.Instant) *lead {
	l := &lead{entry: e, began: now, stalledSince: now}
	l.writes = append(l.room.writes[:0], make([]record.Index, partmap.Slots/c.env.Settings.Partitions)...)
	l.followers, l.required = l.room.followers[:0], l.room.required[:0]
	members := l.room.members[:0]
	for _, m := range e.Set {
		if m != e.Active {
			members = append(members, Follower{copy: c, lead: l, Member: m, outlet: outlets(m.Node), inSet: true, required: true})
			f := &members[len(members)-1]
			l.followers, l.required = append(l.followers, f), append(l.required, f)
		}
	}
	for _, id := range e.Pending {
		l.followers = append(l.followers, &Follower{copy: c, lead: l, Member: partmap.Member{Node: id}, outlet: outlets(id)})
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
		Lossy: restoring || l.entry.Cause == partmap.ForcedRecovery,
	}
	c.clock.takeOver(t.NowMs, t.Now)
	c.becomeOpening(branch, c.timeMs(t.NowMs, t.Now))
}

// write appends a record on the active.
func (c *Copy) write(r record.Record) {
	c.append(record.Run(r))
	for _, f := range c.lead.followers {
		if f.state == live {
			f.list()
		}
	}
	if len(c.lead.required) == 0 {
		c.awaitSync() // since no acknowledgement will come
	}
}

// commit saves what every required copy has synced in this epoch.
func (c *Copy) commit() {
	l, acked := c.lead, c.log.last.Index
	for _, f := range l.required {
		acked = min(acked, f.acked)
	}
	saved := min(acked, c.synced())
	if saved < acked {
		c.awaitSync()
	}
	if l.phase == outwaiting || saved < l.branch.Index || saved <= c.log.saved || len(l.entry.Set) < c.env.Settings.MinCopies {
		return
	}
	l.saved.Store(uint64(saved))
	c.save(saved)
	for _, s := range c.streams {
		s.list()
	}
	if l.phase == opening {
		c.becomeServing()
		c.wake(c.env.Attention)
	}
	if l.phase == handingOver && saved == c.log.last.Index {
		c.wake(c.env.Attention)
	}
}

func (l *lead) renew() {
	l.leaseUntil = host.Never
	for _, f := range l.required {
		l.leaseUntil = min(l.leaseUntil, f.leaseUntil)
	}
}

// Renew takes a lease that a follower granted, unless the copy is Pinned.
func (c *Copy) Renew(from partmap.Member, lease Lease, now host.Instant) {
	if !c.mu.LockSoon() {
		return
	}
	defer c.unlock()
	if f := c.followerAt(from.Node, lease.Epoch); f != nil && f.Member == from {
		f.hasHistory = lease.HasHistory
		c.renew(f, lease.Asked, lease.For, now)
	}
}

func (c *Copy) renew(f *Follower, asked host.Instant, granted time.Duration, now host.Instant) {
	l := c.lead
	f.leaseUntil = max(f.leaseUntil, asked.Add(min(granted, c.env.Lease)))
	// Under overload a lease may run out on its way. It still vouches for what was read before its end.
	if l.renew(); now.Sub(l.leaseUntil) >= l.slack {
		return
	}
	if l.phase == leaseLost {
		c.becomeServing()
	}
	if c.leaseWanted {
		c.leaseWanted = false
		c.wakeAll()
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
		switch present := f.state == live && t.Map.Live(f.Member) && t.Now.Sub(f.leaseUntil) < t.Slack; {
		case f.inSet:
		case f.required && (!present || t.Now.Sub(f.requiredAt) > c.env.FailureTimeout+t.Slack && f.acked < f.level):
			c.unrequire(f)
		case !f.required && present && f.acked >= l.branch.Index && f.acked+nearlyLevel >= c.log.saved && !c.awaitsHistoryOf(f, t.Map):
			f.required, f.requiredAt, f.level, l.required = true, t.Now, c.log.last.Index, append(l.required, f)
			l.renew()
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
	l.renew()
	c.commit()
	c.wakeAll()
}

// handOver parks new commands and, once the tail is saved, proposes the successor.
func (c *Copy) handOver(t *Tick, d *Duties) {
	l := c.lead
	if l.phase != handingOver {
		to, ok := t.Map.Successor(c.id)
		f := c.followerAt(to.Node, c.seal)
		if !ok || t.HandOvers == 0 || !c.serving() || f == nil || l.leaseUntil <= t.Now || len(l.required) != len(l.entry.Set)-1 {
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
