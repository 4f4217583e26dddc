package keeper

import (
	"errors"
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

// SetAsideSoon takes the present list of orphans. The upkeep thread gets the whole ones.
func (k *Keeper) SetAsideSoon(copies []*partition.Copy) {
	var whole, tails []*partition.Copy
	for _, c := range copies {
		if c.OnlyTail() {
			tails = append(tails, c)
		} else {
			whole = append(whole, c)
		}
	}
	if k.writeTails(tails); len(whole) == 0 {
		return
	}
	k.orphans.waiting.Store(new(whole))
	if !k.orphans.noRoom.Load() {
		k.upkeep.Notify()
	}
}

// Orphans counts the files of orphans and of tails in the folder, and reports whether one more has no room.
func (k *Keeper) Orphans() (orphans, tails int, noRoom bool) {
	return int(k.orphans.files.Load()), int(k.tails.count.Load()), k.orphans.noRoom.Load() || k.tails.noRoom.Load()
}

func (k *Keeper) tendOrphans() {
	o := &k.orphans
	waiting, noRoom := o.waiting.Swap(nil), false
	for i := 0; waiting != nil && i < len(*waiting) && !k.stopped.Load(); i++ {
		c := (*waiting)[i]
		k.measure()
		if c.SnapshotNeed().NextBytes > k.Free() { // trying would take the last of the disk from the other copies
			noRoom = true
			continue
		}
		err := k.SetAside(c, k.disk)
		if !errors.Is(err, partition.ErrBusy) && !errors.Is(err, partition.ErrSpoiled) {
			noRoom = k.failed(err) || noRoom
		}
	}
	o.noRoom.Store(noRoom)
	k.tendTails()
	if o.counted && waiting == nil && o.files.Load() == 0 {
		return
	}
	if files, err := history.CountOrphans(k.disk); err == nil { // the operator may have taken some away
		o.files.Store(int64(files))
		o.counted = true
	}
}

// SetAside writes a whole orphan's file.
func (k *Keeper) SetAside(c *partition.Copy, into host.Disk) (err error) {
	k.Scheduler.Run(scheduler.Snapshot, func(j *scheduler.Job) {
		var s *partition.SettingAside
		if s, err = c.StartSettingAside(); err != nil {
			return
		}
		err = k.setAside(&s.Orphan, into, func(w *history.OrphanWriter) error {
			if err := eachBlock(s.Keys, j, w.Keys); err != nil {
				return err
			}
			return k.addRecords(w, s.Records, j.Step)
		})
		s.Finish(err == nil)
	})
	return err
}

func (k *Keeper) addRecords(w *history.OrphanWriter, records []partition.Extent, step func(bytes int)) error {
	for _, e := range records {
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
		step(len(e.Run))
	}
	return nil
}

// setAside is the one place that keeps what a node is about to erase.
func (k *Keeper) setAside(o *history.Orphan, into host.Disk, fill func(*history.OrphanWriter) error) error {
	o.NotForEarlier = k.Env.HistoryAge != 0 && k.Env.FormatLevel() < format.Level5
	if o.IsIn(into) {
		return into.Sync() // which a killed process may have left undone
	}
	w := history.CreateOrphan(into, k.Env.Owner(), o)
	defer w.Discard()
	if err := fill(w); err != nil {
		return err
	}
	if err := w.Commit(); err != nil {
		return err
	}
	log := k.Log.With("partition", o.Partition, "after", o.Kept, "through", o.Last.Seq, "file", o.Name())
	switch {
	case o.Salvaged:
		log.Info("set aside the changes beyond the damage, until the partition is known to have them")
	case o.Tail:
		log.Warn("set aside changes that the partition goes on without: baton orphans --tails reads them")
	default:
		log.Warn("set aside a copy with changes that a recovery gave up: baton orphans reads it")
	}
	return nil
}
