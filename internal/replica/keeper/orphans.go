package keeper

import (
	"errors"
	"slices"
	"sync/atomic"

	"example.com/baton/internal/format"
	"example.com/baton/internal/platform/host"
	"example.com/baton/internal/platform/scheduler"
	"example.com/baton/internal/replica/partition"
	"example.com/baton/internal/storage/blockfile"
	"example.com/baton/internal/storage/history"
)

// orphans is the keeper's part in setting aside the copies that a forced recovery gave up (history.Orphan).
type orphans struct {
	waiting atomic.Pointer[[]*partition.Copy]
	files   atomic.Int64 // as last counted
	noRoom  atomic.Bool  // the last try to write one failed
	counted bool         // at least once; only the upkeep thread uses it
}

// SetAsideSoon gives the upkeep thread the present list of orphans.
func (k *Keeper) SetAsideSoon(copies []*partition.Copy) {
	if len(copies) == 0 {
		return
	}
	k.orphans.waiting.Store(new(slices.Clone(copies)))
	if !k.orphans.noRoom.Load() {
		k.upkeep.Notify()
	}
}

// Orphans counts the orphans' files in the folder, and reports whether there is an orphan that has no room for one.
func (k *Keeper) Orphans() (files int, noRoom bool) {
	return int(k.orphans.files.Load()), k.orphans.noRoom.Load()
}

func (k *Keeper) tendOrphans() {
	o := &k.orphans
	waiting, noRoom := o.waiting.Swap(nil), false
	for i := 0; waiting != nil && i < len(*waiting) && !k.stopped.Load(); i++ {
		c := (*waiting)[i]
		k.measure()
		if !c.OnlyTail() && c.SnapshotNeed().NextBytes > k.Free() { // trying would take the last of the disk from the other copies
			noRoom = true
			continue
		}
		err := k.SetAside(c, k.disk)
		if !errors.Is(err, partition.ErrBusy) && !errors.Is(err, partition.ErrSpoiled) {
			noRoom = k.failed(err) || noRoom
		}
	}
	o.noRoom.Store(noRoom)
	k.tendTails(waiting != nil)
	if o.counted && waiting == nil && o.files.Load() == 0 {
		return
	}
	if files, err := history.CountOrphans(k.disk); err == nil { // the operator may have taken some away
		o.files.Store(int64(files))
		o.counted = true
	}
}

// SetAside writes an orphan's file.
func (k *Keeper) SetAside(c *partition.Copy, into host.Disk) (err error) {
	k.Scheduler.Run(scheduler.Snapshot, func(j *scheduler.Job) { err = k.setAside(c, into, j) })
	return err
}

func (k *Keeper) setAside(c *partition.Copy, into host.Disk, j *scheduler.Job) (err error) {
	s, err := c.StartSettingAside()
	if err != nil {
		return err
	}
	defer func() { s.Finish(err == nil) }()
	s.Orphan.NotForEarlier = k.Env.HistoryAge != 0 && k.Env.FormatLevel() < format.Level5
	if s.Orphan.IsIn(into) {
		return into.Sync() // which a killed process may have left undone
	}
	w := history.CreateOrphan(into, k.Env.Owner(), &s.Orphan)
	defer w.Discard()
	if !s.Orphan.Tail {
		if err := eachBlock(s.Snapshotting, j, w.Keys); err != nil {
			return err
		}
	}
	for _, e := range s.Records {
		err := e.Load(k.disk, nil)
		if blockfile.Damaged(err) { // or trimmed just now; the keys have its effect
			continue
		}
		if err == nil {
			err = w.Records(e.First, e.Run)
		}
		if err != nil {
			return err
		}
		j.Step(len(e.Run))
	}
	if err := w.Commit(); err != nil {
		return err
	}
	log := k.Log.With("partition", c.ID(), "after", s.Orphan.Kept, "through", s.Orphan.Last.Seq, "file", s.Orphan.Name())
	if s.Orphan.Tail {
		log.Info("set aside changes that were under way when the partition stopped: baton orphans --tails reads them")
	} else {
		log.Warn("set aside a copy with changes that a recovery gave up: baton orphans reads it")
	}
	return nil
}
