package keeper

import (
	"cmp"
	"errors"
	"fmt"
	"slices"
	"sync/atomic"
	"syscall"
	"time"

	"example.com/baton/internal/platform/host"
	"example.com/baton/internal/platform/rank"
	"example.com/baton/internal/replica/partition"
	"example.com/baton/internal/storage/blockfile"
	"example.com/baton/internal/storage/frame"
	"example.com/baton/internal/storage/history"
	"example.com/baton/internal/storage/journal"
	"example.com/baton/internal/storage/record"
)

// loading is the keeper's state until every copy is loaded. No trim, snapshot or removal runs before then.
type loading struct {
	loadMu    rank.Mutex[rank.Connections]
	sources   []*source    // that no thread has taken yet
	reorderAt host.Instant // when to ask again which of them are missed
	loaded    atomic.Bool
	onDisk    atomic.Int64 // how many of Load's threads wait for the disk
	askedAt   atomic.Int64 // when Load last gave the disk work, or ended
}

// source is what the folder has of one copy.
type source struct {
	copy     *partition.Copy
	pieces   []history.Piece
	entries  []frame.Entry
	snapshot bool
	harm     harm
	rank     int // 0 if it is missed, and else 1
}

// harm is what damage to the files that all copies share has done to one of them.
type harm uint8

const (
	unharmed    harm = iota
	mayLack          // a segment is lost, which may have had its records
	lostJournal      // likewise the journal
	lostEntries      // some of its own in the journal
)

func (k *Keeper) findSources(inventory *history.Inventory, found *journal.Found, noJournal bool) (err error) {
	sources := make([]source, k.Copies.Partitions())
	of := func(p record.PartitionID) *source {
		if int(p) < len(sources) {
			return &sources[p]
		}
		err = fmt.Errorf("the folder holds partition %d, but its cluster has only %d", p, len(sources))
		return &source{}
	}
	for _, p := range inventory.Snapshots {
		of(p).snapshot = true
	}
	for _, p := range inventory.Pieces {
		of(p.Partition).pieces = append(of(p.Partition).pieces, p)
	}
	for _, e := range found.Entries {
		of(e.Partition).entries = append(of(e.Partition).entries, e)
	}
	for _, p := range found.Damaged {
		of(p).harm = lostEntries
	}
	for p, s := range sources {
		switch {
		case s.harm == lostEntries:
		case !s.snapshot && len(s.pieces)+len(s.entries) == 0:
			continue
		case noJournal:
			s.harm = lostJournal
		case len(inventory.Corrupt) > 0:
			s.harm = mayLack
		}
		s.copy = k.Copies.Get(record.PartitionID(p))
		s.copy.AwaitLoad(s.entries)
		if k.Journal != nil && k.journalIsNearlyFull() {
			s.copy.OweDueExpiries()
		}
		k.sources = append(k.sources, &s)
	}
	return err
}

// Loaded reports whether every copy is.
func (k *Keeper) Loaded() bool { return k.loaded.Load() }

// LoadHangs reports that Load has long waited for the disk and got nothing. The node should then fall silent, so that its
// copies are rebuilt. Replaying what has been read may take any time.
func (k *Keeper) LoadHangs() bool {
	const patience = 10 * time.Second
	return k.onDisk.Load() > 0 && k.Host.Now().Sub(host.Instant(k.askedAt.Load())) > patience
}

// awaitDisk counts a loading thread as waiting for the disk, until it calls done.
func (k *Keeper) awaitDisk() (done func()) {
	k.noteDiskWork()
	k.onDisk.Add(1)
	return func() { k.onDisk.Add(-1) }
}

func (k *Keeper) noteDiskWork() { k.askedAt.Store(int64(k.Host.Now())) }

// LoggedMs is the time of the newest record of the copies that are still to be loaded. Call it before Load.
func (k *Keeper) LoggedMs() (newestMs int64) {
	note := func(run record.Run) {
		for r := range run.All() {
			newestMs = max(newestMs, r.TimeMs())
		}
	}
	for _, s := range k.sources {
		if n := len(s.entries); n > 0 {
			note(s.entries[n-1].Run)
		} else if len(s.pieces) > 0 {
			p := slices.MaxFunc(s.pieces, func(a, b history.Piece) int {
				return cmp.Or(cmp.Compare(a.TimeMs, b.TimeMs), cmp.Compare(a.Last, b.Last))
			})
			if run, err := p.Read(k.disk, p.First, nil); err == nil { // Load deals with damage
				note(run)
			}
		}
	}
	return newestMs
}

// Load loads the copies that Open has left, and lets each take part as soon as it is. It may run before or after Start.
func (k *Keeper) Load() error {
	errs, done := make([]error, k.Threads), k.Host.NewSignal()
	var ended atomic.Int64
	for i := range errs {
		k.Host.Go(func() {
			for s := k.nextSource(); s != nil && errs[i] == nil; s = k.nextSource() {
				errs[i] = k.load(s)
			}
			if ended.Add(1) == int64(len(errs)) {
				done.Notify()
			}
		})
	}
	done.Wait(host.Forever)
	err := cmp.Or(errs...)
	k.noteDiskWork()
	k.loaded.Store(err == nil)
	k.upkeep.Notify()
	return err
}

// nextSource takes the first copy that its partition may be waiting for, or else the first of all. After a power cut
// all nodes thus go in the same order, and a partition's copies are ready together.
func (k *Keeper) nextSource() *source {
	k.loadMu.Lock()
	defer k.loadMu.Unlock()
	if len(k.sources) == 0 {
		return nil
	}
	const reorderEvery = 50 * time.Millisecond // asking all copies for each one would take quadratic time
	if k.Host.Now() >= k.reorderAt {
		for _, s := range k.sources {
			if s.rank = 1; s.copy.Missed() {
				s.rank = 0
			}
		}
		slices.SortFunc(k.sources, func(a, b *source) int { return cmp.Or(a.rank-b.rank, cmp.Compare(a.copy.ID(), b.copy.ID())) })
		k.reorderAt = k.Host.Now().Add(reorderEvery)
	}
	s := k.sources[0]
	k.sources[0], k.sources = nil, k.sources[1:]
	return s
}

// read loads a copy aside.
func (k *Keeper) read(s *source) (*partition.Copy, error) {
	c := partition.New(k.Env, s.copy.ID(), k.Host.Now())
	err := c.Load(readOnce{k.disk, k}, s.pieces, s.entries)
	if s.harm == lostEntries && (err == nil || errors.Is(err, blockfile.ErrCorrupt)) {
		err = blockfile.ReadError(journal.FileName, fmt.Errorf("%w: some of this partition's entries", blockfile.ErrCorrupt))
	}
	return c, err
}

func (k *Keeper) load(s *source) error {
	c, err := k.read(s)
	switch {
	case errors.Is(err, blockfile.ErrCorrupt):
		k.Env.Scrubber.Found(err)
		k.Log.Error("a copy is damaged, and will be refilled from its peers", "partition", c.ID(), "error", err)
		fallthrough
	case err == nil && s.harm == lostJournal:
		if err = k.salvage(c, s); err == nil {
			err = k.mark(c, s.copy)
		}
	case err == nil && s.harm == mayLack:
		c.Distrust()
		err = k.mark(c, s.copy)
	}
	if err != nil {
		return err
	}
	if i := slices.IndexFunc(k.bounds, func(b copyBounds) bool { return b.Partition == c.ID() }); i >= 0 {
		c.LoadBounds(k.bounds[i].Bounds)
	}
	s.copy.Adopt(c, k.Host.Now())
	return nil
}

// mark stores that a copy which was loaded aside is damaged. On a full disk its heir is owed that (marks.go).
func (k *Keeper) mark(damaged, heir *partition.Copy) error {
	defer k.awaitDisk()()
	err := k.Snapshot(damaged)
	if err == nil {
		err = k.disk.Sync()
	}
	if !errors.Is(err, syscall.ENOSPC) {
		return err
	}
	k.loadMu.Lock()
	defer k.loadMu.Unlock()
	k.unmarked = append(k.unmarked, heir)
	k.marksOwed.Store(true)
	return nil
}

// mayCarry reports whether each partition's entries in the journal may share one segment. Under a limit on age, its trim
// would otherwise take young history along.
func (k *Keeper) mayCarry(entries []frame.Entry) bool {
	if k.Env.HistoryAge == 0 {
		return true
	}
	spans := map[record.PartitionID]partition.Span{}
	for _, e := range entries {
		s := cmp.Or(spans[e.Partition], partition.Never)
		for r := range e.Run.All() {
			s = partition.Span{FromMs: min(s.FromMs, r.TimeMs()), ToMs: max(s.ToMs, r.TimeMs())}
			if s.ToMs-s.FromMs > k.Env.HistoryAge.Step().Milliseconds() {
				return false
			}
		}
		spans[e.Partition] = s
	}
	return true
}

// carry moves the journal's entries for the copies that are still to be loaded into a segment. Under a limit on age each
// copy gets its own, since none can tell the age of its records yet.
func (k *Keeper) carry() error {
	if k.Loaded() {
		return nil
	}
	var drafts []history.Draft
	for _, c := range k.Copies.All() {
		if drafts = c.StartCarry(drafts); k.Env.HistoryAge != 0 {
			if err := k.carryDrafts(drafts); err != nil {
				return err
			}
			drafts = nil
		}
	}
	return k.carryDrafts(drafts)
}

func (k *Keeper) carryDrafts(drafts []history.Draft) error {
	if len(drafts) == 0 {
		return nil
	}
	segment, pieces, err := k.writeSegment(drafts)
	if err != nil {
		return err
	}
	for len(pieces) > 0 {
		p, n := pieces[0].Partition, 1
		for n < len(pieces) && pieces[n].Partition == p {
			n++
		}
		k.Copies.Get(p).FinishCarry(pieces[:n])
		pieces = pieces[n:]
	}
	k.Shelf.Add(segment)
	k.Log.Debug("carried the journal of unloaded copies", "segment", segment.Number, "bytes", segment.Bytes)
	return nil
}

// readOnce is a disk whose files are opened as host.Once.
type readOnce struct {
	host.Disk
	keeper *Keeper
}

func (d readOnce) Open(name string, _ host.Mode) (host.File, error) {
	defer d.keeper.awaitDisk()()
	f, err := d.Disk.Open(name, host.Once)
	if err != nil {
		return nil, err
	}
	return yieldingFile{f, d.keeper}, nil
}

type yieldingFile struct {
	host.File
	keeper *Keeper
}

func (f yieldingFile) ReadAt(p []byte, offset int64) (int, error) {
	f.keeper.Host.Sleep(0) // so that workers and heartbeats do not wait for a thread that loads
	defer f.keeper.awaitDisk()()
	return f.File.ReadAt(p, offset)
}
