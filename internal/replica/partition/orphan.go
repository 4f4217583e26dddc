package partition

import (
	"slices"

	"example.com/baton/internal/cluster/partmap"
	"example.com/baton/internal/replica/log"
	"example.com/baton/internal/storage/history"
	"example.com/baton/internal/storage/record"
)

// vetting keeps a recovery from erasing anything.
//
// A log is cut or replaced only after its copy has told an active its Position, and is removed only when a Tick says so.
// Neither happens until the copy has been vetted against the partition's last forced recovery: its log is compared with
// the active's, and if it has changes that the recovery gave up, it is an orphan, and is first set aside as a file.
//
// A recovery from two old disks gives changes up too, as does a restore that loads a partition anew, and no map tells of
// those. So a copy is vetted once more before it discards saved changes that the active is not known to have.
//
// None of this is stored. A node that restarts vets its copies again.
type vetting struct {
	vetted, orphanedBy recovery
	keptSeq            record.Seq      // the last change of an orphan that the cluster is known to have too
	keptUnsure         bool            // it may have later ones
	toldPosition       record.Epoch    // the last epoch in which it did
	discarding         record.BranchID // the log's branch when it was last to be discarded
}

// recovery is what a copy is vetted against: the last forced recovery that a map knows, and any unforced one after a
// branch. It is zero if there is no cause to ask.
type recovery struct {
	line  uint64
	epoch record.Epoch
	after record.BranchID
}

func (c *Copy) recoveryIn(m *partmap.Map) recovery {
	return recovery{m.Line, m.ForcedEpoch(c.id), c.discarding}
}

// mayDiscard reports whether the log's saved changes may go. If not, it has the copy vetted.
func (c *Copy) mayDiscard(m *partmap.Map) bool {
	if c.log.SavedPoint().Seq > 0 && c.discarding != c.log.Branch.ID {
		c.discarding = c.log.Branch.ID
		c.askForTick()
	}
	return !c.unvetted(m)
}

func (c *Copy) unvetted(m *partmap.Map) bool {
	return c.log.Last.Seq > 0 && c.recoveryIn(m) != c.vetted
}

// mayBeGivenUp is unvetted, and also true while the node's map may lack a recovery. A map that has this boot has all
// those from before it, and a later one outwaits the permit.
func (c *Copy) mayBeGivenUp() bool {
	if c.env.view.Load() == nil || c.log.Last.Seq == 0 {
		return false
	}
	now := c.env.Host.Now()
	lapsed := !c.env.Permit.Covers(now) // first, since a permit comes after its map
	m := c.env.view.Load()
	return lapsed || !m.Live(c.env.Self) || c.unvetted(m)
}

// mayFollow reports whether the active of an epoch may cut or replace the log.
func (c *Copy) mayFollow(epoch record.Epoch) bool {
	m := c.env.view.Load()
	if c.log.Last.Seq == 0 || m == nil {
		return true
	}
	if c.unvetted(m) {
		return false
	}
	// The map must be new enough to tell. But a failover waits for no map: a forced recovery follows an epoch with no
	// active, so the one after an epoch in which this process had a part cannot be one.
	e := m.Entries[c.id]
	tookPart := c.toldPosition
	if !e.Fenced() && slices.Contains(e.Set, c.env.Self) {
		tookPart = max(tookPart, e.Epoch)
	}
	return epoch <= e.Epoch || tookPart != 0 && epoch <= tookPart+1
}

func (c *Copy) removeIfVetted(t *Tick, d *Duties) {
	if !c.unvetted(t.Map) {
		d.Remove = append(d.Remove, c)
	}
}

// Vetting asks the node to fetch an active's failover log, and to give it to Compare.
type Vetting struct {
	Copy     *Copy
	Active   partmap.NodeID
	epoch    record.Epoch
	recovery recovery
}

func (c *Copy) tickVetting(t *Tick, d *Duties) {
	e, r := t.Map.Entries[c.id], c.recoveryIn(t.Map)
	switch {
	case !c.unvetted(t.Map):
		c.vetted = r
		if f := c.follow; f != nil && f.state == unopened && c.mayFollow(f.epoch) {
			f.list()
		}
	case c.orphanedBy == r:
		d.Orphans = append(d.Orphans, c)
	case c.void():
		c.orphanedBy, c.keptSeq, c.keptUnsure = r, 0, false
		d.Orphans = append(d.Orphans, c)
	case c.lead != nil && c.lead.entry.Index == e.Index:
		c.vetted = r
	case c.lead == nil && t.Map.Live(e.Active):
		d.Vettings = append(d.Vettings, Vetting{c, e.Active.Node, e.Epoch, r})
	}
}

// Compare takes the active's failover log.
func (v Vetting) Compare(active record.FailoverLog) {
	if len(active) == 0 || active[len(active)-1].ID.Epoch() < v.epoch {
		return // it has yet to begin its epoch, and may have another log by then
	}
	c := v.Copy
	c.lock()
	defer c.unlock()
	shared, kept, unsure := c.agreedWith(active)
	followed := shared.Epoch() >= v.recovery.epoch || c.sharesLastRecovery(active) || unsure && c.leadsTo(active)
	if unsure && !c.savedBefore(active[0]) || !unsure && (kept < c.log.SavedPoint().Seq || active.LastLoss() > shared) {
		followed = false // the logs show a loss, whatever the map says
	}
	if followed || kept >= c.log.Last.Seq {
		c.vetted = v.recovery
	} else {
		c.orphanedBy, c.keptSeq, c.keptUnsure = v.recovery, kept, unsure
	}
	c.askForTick()
}

// agreedWith returns the newest branch and the last change that the log is known to share with one that goes on. It is
// unsure if they may have parted in a branch that has been pruned.
func (c *Copy) agreedWith(active record.FailoverLog) (_ record.BranchID, _ record.Seq, unsure bool) {
	branch, end := record.Agree(c.log.Branches, c.log.Last, active, c.log.Last)
	return branch, end.Seq, branch == 0 && record.MayShare(c.log.Branches, active)
}

func (c *Copy) sharesLastRecovery(active record.FailoverLog) bool {
	last := c.log.Branches.LastRecovery()
	return last != 0 && last == active.LastRecovery()
}

// leadsTo reports whether the active's oldest branch came after this log with no loss in between, and so began with all
// its saved changes. An earlier release cuts its list to toldBranches, which can hide a loss.
func (c *Copy) leadsTo(active record.FailoverLog) bool {
	own := c.log.Branches
	return len(active) != toldBranches && own[len(own)-1].ID < active[0].ID && own.LastLoss() == active[:1].LastLoss() &&
		c.savedBefore(active[0])
}

// savedBefore reports whether a branch can have begun with all of the log's saved changes.
func (c *Copy) savedBefore(b record.Branch) bool {
	saved := c.log.SavedPoint()
	return c.log.BranchAt(saved.Index) < b.ID && saved.Seq <= b.Seq
}

// OrphanedBy reports whether the copy of a stopped node has changes that an active's log lacks. If so it is an orphan.
// Where the logs no longer show that, it is none unless the partition has been recovered without it.
func (c *Copy) OrphanedBy(active record.FailoverLog, everRecovered bool) bool {
	c.lock()
	defer c.unlock()
	_, c.keptSeq, c.keptUnsure = c.agreedWith(active)
	neverRecovered := !everRecovered && c.log.Branches.LastLoss() == 0
	if c.keptUnsure && c.savedBefore(active[0]) && (c.sharesLastRecovery(active) || c.leadsTo(active) || neverRecovered) {
		return false
	}
	return c.keptSeq < c.log.Last.Seq
}

// SettingAside is an orphan that is being written to a file: a snapshot, and the records that go with it.
type SettingAside struct {
	*Snapshotting
	Orphan   history.Orphan
	Records  []Extent
	recovery recovery
}

// StartSettingAside fixes what an orphan's file will hold. End it with Finish.
func (c *Copy) StartSettingAside() (*SettingAside, error) {
	ticket := &Ticket{copy: c}
	if !ticket.lockWhen(func() bool { c.apply(); return c.maySnapshot() }) {
		return nil, ErrBusy
	}
	defer ticket.unlock(false)
	if c.orphanedBy != (recovery{}) && c.orphanedBy == c.vetted {
		return nil, ErrSpoiled // it has been set aside since it was listed
	}
	l, settings := &c.log, &c.env.Settings
	s := &SettingAside{Snapshotting: c.startSnapshot(ticket), recovery: c.orphanedBy}
	s.Orphan = history.Orphan{
		Cluster: uint64(settings.Cluster), History: uint64(settings.History), Partitions: settings.Partitions, Partition: c.id,
		Kept: c.keptSeq, Unsure: c.keptUnsure, Last: l.Last, LastMs: l.TimeMs, Branches: slices.Clone(l.Branches), Base: s.base,
	}
	next := c.applied + 1
	if applied, _ := l.At(c.applied); max(c.keptSeq, l.Floor().Seq) < applied.Seq {
		next, _ = l.Seek(max(c.keptSeq, l.Floor().Seq))
	}
	for next <= l.Last.Index {
		e := l.Read(next, l.Last.Index, log.MaxChunkBytes)
		s.Records, next = append(s.Records, e), e.Last+1
	}
	return s, nil
}

// Finish ends it. If the file is durable, the copy is then free to be refilled or removed.
func (s *SettingAside) Finish(durable bool) {
	s.Close(false)
	c := s.copy
	c.lock()
	defer c.unlock()
	if durable {
		c.vetted, c.discarding = s.recovery, c.log.Branch.ID
		c.vetted.after = c.discarding // the file has all that discarding would lose
		c.askForTick()
	}
}
