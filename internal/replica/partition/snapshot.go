package partition

import (
	"cmp"
	"errors"
	"slices"
	"sync/atomic"

	"example.com/baton/internal/cluster/partmap"
	"example.com/baton/internal/platform/host"
	"example.com/baton/internal/replica/keys"
	"example.com/baton/internal/replica/upkeep"
	"example.com/baton/internal/storage/history"
	"example.com/baton/internal/storage/record"
	"example.com/baton/internal/storage/store"
)

// Why a step of a snapshot or a swap is refused.
var (
	ErrBusy    = errors.New("the copy is busy") // with another snapshot, or with records that do not get saved
	ErrSpoiled = errors.New("the copy has been rolled back or replaced")
)

// Need is how much a copy would gain from a snapshot.
type Need struct {
	ReplayBytes, DataBytes   int64
	SnapshotBytes, NextBytes int64 // about what its snapshot takes on disk, and what a new one would
	KeptBytes                int64 // of replaced snapshots that readers have open
	Urgent                   bool
	Sending                  bool  // a new one would revoke a fresh snapshot
	ReplyMs                  int64 // the time of the oldest reply or posted message in the present snapshot that may show a value, or 0
}

// SnapshotNeed returns the copy's Need.
func (c *Copy) SnapshotNeed() Need {
	c.lock()
	defer c.unlock()
	f := &c.files
	if c.keys.Store == nil {
		return Need{Urgent: f.Rewrite}
	}
	urgent := f.Rewrite || slices.ContainsFunc(c.streams, (*Stream).awaitsSnapshot)
	sizes, staleMs := c.lookAtKeys(), earlierMs(c.tables.Outbox.StaleMs(f.Mail, f.Base.Index), c.tables.Book.StaleMs(f.Ledger, f.Base.Index))
	return Need{
		ReplayBytes: f.ReplayBytes, DataBytes: sizes.Bytes, SnapshotBytes: f.SnapshotBytes, NextBytes: sizes.FileBytes,
		KeptBytes: f.Readers.KeptBytes(), Urgent: urgent, Sending: c.care.snapshotting != nil, ReplyMs: earlierMs(f.ReplyMs, staleMs),
	}
}

// earlierMs takes 0 for no time.
func earlierMs(aMs, bMs int64) int64 { return min(cmp.Or(aMs, bMs), cmp.Or(bMs, aMs)) }

// SnapshotIsCurrent reports whether a new snapshot would hold no later record than the present one.
func (c *Copy) SnapshotIsCurrent() bool {
	c.lock()
	defer c.unlock()
	return c.files.Base.Index >= c.snapshotPoint()
}

// Distrusted reports whether the copy's files say that it is damaged, so that a recovery would not trust it.
func (c *Copy) Distrusted() bool {
	c.lock()
	defer c.unlock()
	return c.files.Base.Damaged
}

// Snapshotting is a snapshot being taken, a little at a time, while the copy works.
type Snapshotting struct {
	copy        *Copy
	ticket      *Ticket
	base        history.Base
	keys        *store.Snapshot
	changed     *store.Changed
	replayBytes int64
	fileBytes   int64
	holding     bool
	spoiled     bool
	renaming    bool
	revocable   bool // see fresh.go

	hurried, holdsWrites atomic.Bool // see pinned.go; set under the lock
	heavySince           host.Instant
}

// ReadyForSnapshot reports whether StartSnapshot would not have to wait.
func (c *Copy) ReadyForSnapshot() bool {
	c.lock()
	defer c.unlock()
	c.apply()
	return !c.keys.Lent() && c.maySnapshot()
}

// StartSnapshot fixes, in its turn, the state that a snapshot will hold. End it with Close.
func (c *Copy) StartSnapshot() (*Snapshotting, error) {
	ticket := &Ticket{copy: c}
	if !ticket.lockWhen(func() bool { c.apply(); return c.maySnapshot() }) {
		return nil, ErrBusy
	}
	if c.unfit() {
		ticket.unlock(false)
		return nil, ErrSpoiled
	}
	changed, mayBeLayer := c.keys.Made().TakeChanged(), c.files.StartSnapshot() // first, so that the next layer has what this leaves out
	s := c.startSnapshotAt(ticket, c.snapshotPoint())
	if mayBeLayer {
		s.changed = changed
	}
	ticket.unlock(false)
	return s, nil
}

// snapshotPoint is the last record that a snapshot for the file would hold. It leaves out a tail that may never be saved.
func (c *Copy) snapshotPoint() record.Index {
	if c.serving() {
		return max(c.keys.Applied(), c.log.Saved)
	}
	return c.log.Saved
}

func (c *Copy) startSnapshot(ticket *Ticket) *Snapshotting {
	return c.startSnapshotAt(ticket, c.keys.Applied())
}

// startSnapshotAt may let go of the lock, as withKeysAt does.
func (c *Copy) startSnapshotAt(ticket *Ticket, at record.Index) *Snapshotting {
	c.revokeFresh()
	s := &Snapshotting{copy: c, ticket: ticket, base: c.baseAt(at), replayBytes: c.files.ReplayBytes}
	c.care.snapshotting = s
	c.withKeysAt(at, func(keys *store.Store) { s.keys, s.fileBytes = keys.Snapshot(), keys.SnapshotBytes() })
	return s
}

func (c *Copy) baseAt(i record.Index) history.Base {
	b := history.Base{Generation: c.files.Base.Generation, Damaged: c.files.Damaged}
	b.Point, b.TimeMs = c.log.At(i)
	c.tables.StoreIn(&b)
	b.Branches = slices.Clone(c.log.Branches[:c.log.Branches.Find(i)+1])
	return b
}

// Base is what the snapshot says besides the keys.
func (s *Snapshotting) Base() *history.Base { return &s.base }

// Changed returns the keys that may differ from the copy's present snapshot, or nil if this one must be whole.
func (s *Snapshotting) Changed() *store.Changed { return s.changed }

// OpenOld opens that snapshot.
func (s *Snapshotting) OpenOld(disk host.Disk) (*history.Snapshot, error) {
	return s.copy.openOwnSnapshot(disk)
}

// OnlyChanged has Next give only those keys. Call it first.
func (s *Snapshotting) OnlyChanged() {
	s.ticket.lock()
	defer s.ticket.unlock(false)
	s.keys.Only(s.changed)
}

// SetFileBytes says what the snapshot's files take, if that is more than its keys do.
func (s *Snapshotting) SetFileBytes(bytes int64) { s.fileBytes = max(s.fileBytes, bytes) }

// Next appends the next block of keys. If it had to wait for them, it keeps them for about as long
// again, or a snapshot would get one block for each long command. Call it again at once while Holding.
func (s *Snapshotting) Next(buf []byte) (out []byte, done bool, err error) {
	s.ticket.lock()
	if s.spoiled {
		s.ticket.unlock(false)
		return buf, false, ErrSpoiled
	}
	if out, done = s.keys.Next(buf, history.SnapshotBlockBytes); done {
		s.keys.Close() // the file's sync may take long
	}
	s.copy.weighSnapshot()
	s.holding = !done && s.ticket.mayKeep()
	s.ticket.unlock(s.holding)
	return out, done, nil
}

// Holding reports whether commands are waiting for the snapshot's next step.
func (s *Snapshotting) Holding() bool { return s.holding }

// StartRename takes the right to install the snapshot, once all that it holds is saved.
func (s *Snapshotting) StartRename() error {
	c := s.copy
	c.lock()
	ready := c.await(ParkTime, func() bool { return s.spoiled || c.log.Saved >= s.base.Index && !c.files.Renaming })
	defer c.unlock()
	switch {
	case s.spoiled:
		return ErrSpoiled
	case !ready:
		return ErrBusy
	}
	c.files.Renaming, s.renaming = true, true
	return nil
}

// Close ends the snapshot.
func (s *Snapshotting) Close(installed bool) {
	c := s.copy
	s.ticket.lock()
	defer s.ticket.unlock(false)
	c.wakeWaiters()
	f := &c.files
	if s.renaming {
		f.Renaming = false
	}
	if c.care.snapshotting == s {
		s.keys.Close()
		c.weighSnapshot()
		c.care.snapshotting = nil
	}
	if installed {
		f.Install(&s.base, s.fileBytes, s.replayBytes)
		c.historyMoved()
	}
}

// Swap replaces a whole copy by one that was built aside: a refill, a restore, or nothing.
type Swap struct {
	copy *Copy
	Base history.Base
	Keys *store.Store
	// allowed is asked under the lock, when the copy is about to be replaced.
	allowed   func() bool
	discarded func() // may be nil
	oldBytes  int64
}

func (c *Copy) newSwap(base history.Base, allowed func() bool) *Swap {
	c.lock()
	base.Generation, base.Damaged = c.files.Base.Generation+1, (c.files.Damaged || c.unfit()) && base.Index > 0
	oldBytes := c.lookAtKeys().Bytes
	c.unlock()
	return &Swap{copy: c, Base: base, Keys: c.env.newStore(c.id), allowed: allowed, oldBytes: oldBytes}
}

// NewRefill returns a swap for the snapshot of the active that f follows.
func (f *Intake) NewRefill(base history.Base) *Swap {
	s := f.copy.newSwap(base, nil)
	f.TakeRefill(s)
	return s
}

// TakeRefill lets a refill replace the copy for as long as f is current. Its active must have asked for one.
func (f *Intake) TakeRefill(s *Swap) { s.allowed = func() bool { return f.copy.follow == f } }

// NewRestore returns a swap for a backup's snapshot, on an active that is waiting for one.
func (c *Copy) NewRestore(base history.Base) *Swap {
	return c.newSwap(base, func() bool { return c.lead != nil && c.log.Last.Index == 0 })
}

// AwaitsRestore says whether this is the active, and if so whether it is still empty.
func (c *Copy) AwaitsRestore() (empty bool, v Verdict) {
	c.lock()
	defer c.unlock()
	if c.lead == nil {
		return false, c.refusal()
	}
	return c.log.Last.Index == 0, Verdict{}
}

// NewRemoval returns a swap for an empty copy, which Tick asked for under entry e,
// or nil if the copy is empty already.
func (c *Copy) NewRemoval(e *partmap.Entry) *Swap {
	c.lock()
	empty := c.log.Last.Index == 0 && !c.files.Damaged
	c.unlock()
	if empty {
		return nil
	}
	return c.newSwap(history.Base{}, func() bool {
		return c.entry.Epoch == e.Epoch && c.joined < e.Epoch || c.void() && c.follow == nil
	})
}

// Partition returns the partition whose copy is replaced.
func (s *Swap) Partition() record.PartitionID { return s.copy.id }

// DoubledBytes is the memory that it takes to have both the old keys and the new.
func (s *Swap) DoubledBytes() int64 { return min(s.oldBytes, s.Keys.Bytes()) }

// FreeNew empties Keys.
func (s *Swap) FreeNew() {
	s.Keys.Free()
	s.Keys = s.copy.env.newStore(s.copy.id)
}

// FreeOld frees the copy's keys ahead of Finish. Until then it goes on reporting their size, which keeps its room in the plan.
func (s *Swap) FreeOld() {
	c := s.copy
	c.lock()
	c.spoilSnapshot()
	old := c.keys.Store
	c.unlock()
	if old != nil {
		old.Free()
	}
}

// Start stops the copy, so that its snapshot file can be replaced.
func (s *Swap) Start() error {
	c, f := s.copy, &s.copy.files
	ticket := &Ticket{copy: c}
	if !ticket.lockWhen(func() bool { return !f.Renaming }) {
		return ErrBusy
	}
	defer ticket.unlock(false)
	if !s.allowed() || f.Base.Generation+1 != s.Base.Generation {
		return ErrEpochChanged
	}
	f.Renaming = true
	c.lendKeys(keys.Swap)
	return nil
}

// Finish puts the new copy in place, once its snapshot is durable.
func (s *Swap) Finish() {
	c := s.copy
	c.lock()
	defer c.unlock()
	c.replace(&s.Base, s.Keys)
	s.Keys, c.keepsLogIn = nil, c.seal
	c.endSwap()
}

func (c *Copy) endSwap() {
	c.takeKeysBack(keys.Swap)
	if c.follow != nil && c.follow.state == unopened {
		c.follow.list()
	}
	c.wakeAll()
	c.askForTick()
}

// Discard frees the keys, unless they have been swapped in.
func (s *Swap) Discard() {
	if s.Keys != nil {
		s.Keys.Close()
	}
	if s.discarded != nil {
		s.discarded()
	}
}

func (c *Copy) spoilSnapshot() {
	if s := c.care.snapshotting; s != nil {
		s.spoiled = true
		s.keys.Close()
	}
}

func (c *Copy) replace(base *history.Base, data *store.Store) {
	c.spoilSnapshot()
	if c.log.Saved > 0 {
		c.former.branches, c.former.saved = slices.Clone(c.log.Branches), c.log.Saved
	}
	c.log.Reset(base)
	c.keys.Replace(&c.log, data)
	c.tables.Reset(base)
	c.sizes = keys.Sizes{Bytes: data.Bytes(), FileBytes: data.SnapshotBytes(), Stale: true}
	c.files.Replace(base, data.SnapshotBytes())
	c.care, c.retention = care{}, upkeep.Retention{}
}
