package partition

import (
	"slices"
	"sort"

	"example.com/baton/internal/cluster/partmap"
	"example.com/baton/internal/replica/log"
	"example.com/baton/internal/replica/upkeep"
	"example.com/baton/internal/storage/history"
	"example.com/baton/internal/storage/record"
)

// This file has a copy vetted before its log is cut, replaced or removed (upkeep.Vetting), and sets orphans aside.

// mayDiscard reports whether the log's changes may go. If not, it has the copy vetted.
func (c *Copy) mayDiscard(m *partmap.Map) bool {
	if again := c.vetting.Discard(&c.log); again {
		c.askForTick()
	}
	return !c.unvetted(m)
}

// restarts reports whether a new branch would have only this node's disk's word that it lacks no saved record.
func (c *Copy) restarts() bool { return c.loadedBranch != 0 && c.loadedBranch == c.log.Branch.ID }

func (c *Copy) unvetted(m *partmap.Map) bool {
	return c.vetting.Lacks(&c.log, c.vetting.Due(m, c.id))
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
	recovery upkeep.Recovery
	standby  bool // so the active's epoch has no branch
}

func (c *Copy) tickVetting(t *Tick, d *Duties) {
	e, r := t.Map.Entries[c.id], c.vetting.Due(t.Map, c.id)
	orphanedBy, _ := c.vetting.Orphan()
	switch {
	case !c.unvetted(t.Map):
		c.vetting.Pass(r)
		if f := c.follow; f != nil && f.state == unopened && c.mayFollow(f.epoch) {
			f.list()
		}
	case orphanedBy == r:
		d.Orphans = append(d.Orphans, c)
	case c.void():
		c.vetting.Fail(r)
		d.Orphans = append(d.Orphans, c)
	case c.lead != nil && c.lead.entry.Index == e.Index:
		c.vetting.Pass(r)
	case c.lead == nil && t.Map.Live(e.Active):
		d.Vettings = append(d.Vettings, Vetting{c, e.Active.Node, e.Epoch, r, t.Map.Reign.Mirrors()})
	}
}

// Compare takes the active's failover log.
func (v Vetting) Compare(active record.FailoverLog) {
	if len(active) == 0 || !v.standby && active[len(active)-1].ID.Epoch() < v.epoch {
		return // it has yet to begin its epoch, and may have another log by then
	}
	c := v.Copy
	c.lock()
	defer c.unlock()
	if v.standby {
		c.vetting.CompareOnStandby(&c.log, active, v.recovery)
	} else {
		c.vetting.Compare(&c.log, active, v.recovery)
	}
	c.askForTick()
}

// OrphanedBy reports whether the copy of a stopped node has changes that an active's log lacks. If so it is an orphan.
func (c *Copy) OrphanedBy(active record.FailoverLog, everRecovered bool) bool {
	c.lock()
	defer c.unlock()
	return c.vetting.OrphanedBy(&c.log, active, everRecovered)
}

// OnlyTail reports whether all that the copy has to set aside is its tail.
func (c *Copy) OnlyTail() bool {
	c.lock()
	defer c.unlock()
	return c.vetting.OnlyTail()
}

// abandon is how an active drops changes that were, or may have been, acknowledged: once a tail has those after keep.
// It reports whether they are gone.
func (c *Copy) abandon(keep record.Index, t *Tick) bool {
	kept, _ := c.log.At(min(keep, c.log.Last.Index))
	if kept.Seq < c.log.Last.Seq && !c.vetting.Abandon(&c.log, t.Map, c.id, kept.Seq) {
		c.lead.began = t.Now // the epoch's deadline runs from when the file is written
		return false
	}
	c.cut(kept.Index)
	return true
}

// SettingAside is an orphan that is being written to a file: a snapshot, and the records that go with it.
type SettingAside struct {
	Keys    *Snapshotting // nil for a tail
	Orphan  history.Orphan
	Records []Extent
	// PastMark says that it is a promotion's tail. The operator has given those changes up, and wants service at once.
	PastMark bool
	copy     *Copy
	recovery upkeep.Recovery
}

// StartSettingAside fixes what a whole orphan's file will hold. End it with Finish.
func (c *Copy) StartSettingAside() (*SettingAside, error) {
	ticket := &Ticket{copy: c}
	if !ticket.lockWhen(func() bool { c.apply(); return c.maySnapshot() }) {
		return nil, ErrBusy
	}
	defer ticket.unlock(false)
	s, l := c.newSettingAside(false), &c.log
	if s == nil {
		return nil, ErrSpoiled
	}
	s.Keys = c.startSnapshot(ticket)
	s.Orphan.Base = s.Keys.base
	next := c.keys.Applied() + 1
	if applied, _ := l.At(c.keys.Applied()); max(s.Orphan.Kept, l.Floor().Seq) < applied.Seq {
		next, _ = l.Seek(max(s.Orphan.Kept, l.Floor().Seq))
	}
	s.readFrom(next)
	return s, nil
}

// StartTail is StartSettingAside for a tail, which waits for nothing.
func (c *Copy) StartTail() (*SettingAside, error) {
	c.lock()
	defer c.unlock()
	s, l := c.newSettingAside(true), &c.log
	if s == nil {
		return nil, ErrSpoiled
	}
	m := c.env.view.Load()
	s.PastMark = c.lead != nil && m != nil && m.Reign.Forks(l.Branch.ID.Epoch())
	next := firstAfter(l, s.Orphan.Kept)
	_, s.Orphan.Base.TimeMs = l.At(min(next, l.Last.Index))
	if s.readFrom(next); s.PastMark {
		for _, e := range s.Records { // all in memory, since none is saved
			s.Orphan.NoteFinished(e.Run, m.Reign.MarkOf)
		}
	}
	return s, nil
}

// newSettingAside returns nil if the copy has been set aside, or vetted otherwise, since it was listed.
func (c *Copy) newSettingAside(tail bool) *SettingAside {
	orphanedBy, setAside := c.vetting.Orphan()
	if setAside || c.vetting.OnlyTail() != tail {
		return nil
	}
	s := &SettingAside{Orphan: c.describeOrphan(), copy: c, recovery: orphanedBy}
	s.Orphan.Tail = tail
	s.Orphan.Kept, s.Orphan.Unsure = c.vetting.Kept()
	return s
}

func (c *Copy) describeOrphan() history.Orphan {
	l, settings := &c.log, &c.env.Settings
	return history.Orphan{
		Cluster: uint64(settings.Cluster), History: uint64(settings.History), Partitions: settings.Partitions, Partition: c.id,
		Last: l.Last, LastMs: l.TimeMs, Branches: slices.Clone(l.Branches),
	}
}

func (s *SettingAside) readFrom(next record.Index) {
	for l := &s.copy.log; next <= l.Last.Index; {
		e := l.Read(next, l.Last.Index, log.MaxChunkBytes)
		s.Records, next = append(s.Records, e), e.Last+1
	}
}

// firstAfter returns the first record in memory that has a later change.
func firstAfter(l *log.Log, seq record.Seq) record.Index {
	first := l.Base.Index + 1
	return first + record.Index(sort.Search(int(l.Last.Index-l.Base.Index), func(k int) bool {
		p, _ := l.At(first + record.Index(k))
		return p.Seq > seq
	}))
}

// Finish ends it. If the file is durable, the copy is then free to be cut, refilled or removed.
func (s *SettingAside) Finish(durable bool) {
	if s.Keys != nil {
		s.Keys.Close(false)
	}
	c := s.copy
	c.lock()
	defer c.unlock()
	if durable {
		c.vetting.SetAside(&c.log, s.recovery)
		c.askForTick()
	}
}
