package keeper

import (
	"errors"
	"io/fs"
	"slices"
	"sync/atomic"
	"syscall"

	"example.com/baton/internal/platform/host"
	"example.com/baton/internal/replica/clock"
	"example.com/baton/internal/replica/partition"
	"example.com/baton/internal/replica/upkeep"
	"example.com/baton/internal/storage/history"
	"example.com/baton/internal/storage/record"
)

// tailWriters is how many tails are written at a time, so that they share their syncs. A promotion can leave one in
// every partition, and each serves only once it has its file.
const tailWriters = 16

// tails is the keeper's part in those (history.Orphan).
type tails struct {
	writers atomic.Int64
	noRoom  atomic.Bool  // the last ones were not all written
	count   atomic.Int64 // of those that an operator should read
	listed  atomic.Bool  // none has been written since the folder was

	files []tail // the upkeep thread's
}

type tail struct {
	name      string
	partition record.PartitionID
	firstMs   int64
	unread    bool // so neither of those is known
	foreign   bool // somebody has put it here
	salvaged  bool
}

// writeTails does so on threads of their own, unless those are still at work. The upkeep thread may be in a long snapshot.
func (k *Keeper) writeTails(copies []*partition.Copy) {
	t, writers := &k.tails, min(len(copies), tailWriters)
	if len(copies) == 0 || !t.writers.CompareAndSwap(0, int64(writers)) {
		return
	}
	var noRoom atomic.Bool
	for first := range writers {
		k.Host.Go(func() {
			defer t.writers.Add(-1)
			for i := first; i < len(copies) && !noRoom.Load() && !k.stopped.Load(); i += writers {
				if err := k.SetTailAside(copies[i]); !errors.Is(err, partition.ErrSpoiled) && k.failed(err) {
					noRoom.Store(true)
				}
			}
			if t.noRoom.Store(noRoom.Load()); noRoom.Load() {
				k.Host.Sleep(idleInterval)
				t.noRoom.Store(false) // unless the next try finds the same
			}
		})
	}
}

// SetTailAside writes a tail's file.
func (k *Keeper) SetTailAside(c *partition.Copy) error {
	s, err := c.StartTail()
	if err != nil {
		return err
	}
	err = k.setAside(&s.Orphan, k.disk, func(w *history.OrphanWriter) error { return k.addRecords(w, s.Records, func(int) {}) })
	if s.PastMark && errors.Is(err, syscall.ENOSPC) {
		k.Log.Error("the disk has no room to set aside the changes past the mark", "partition", c.ID(), "after", s.Orphan.Kept, "through", s.Orphan.Last.Seq)
		err = nil
	}
	s.Finish(err == nil)
	k.tails.listed.Store(false)
	return err
}

// tendTails counts them, and removes those that are too old for a limit on age, or have turned out to be needless.
func (k *Keeper) tendTails() {
	t := &k.tails
	if listed := t.listed.Swap(true); (!listed || len(t.files) > 0) && k.failed(k.listTails()) { // the operator may have taken some away
		t.listed.Store(false)
	}
	count, removed := 0, false
	for _, f := range t.files {
		switch {
		case k.tailIsDue(f) || f.salvaged && k.settleSalvage(f):
			err := k.disk.Remove(f.name)
			removed = errors.Is(err, fs.ErrNotExist) || !k.failed(err) || removed
		case !f.salvaged:
			count++
		}
	}
	if t.count.Store(int64(count)); removed {
		k.failed(k.disk.Sync())
	}
}

func (k *Keeper) tailIsDue(f tail) bool {
	if k.Env.HistoryAge == 0 || f.foreign || f.unread {
		return k.Env.HistoryAge != 0 && f.unread
	}
	nowMs, dating := k.Copies.Get(f.partition).Present(k.Host.Now())
	if dating == clock.Vacant { // the copy has been removed
		nowMs = k.NowMs()
	}
	return k.Env.HistoryAge.Due(upkeep.AgeAt(f.firstMs, nowMs))
}

// listTails reads only the files that are new to it.
func (k *Keeper) listTails() error {
	names, err := k.disk.List()
	if err != nil {
		return err
	}
	known := map[string]tail{}
	for _, f := range k.tails.files {
		known[f.name] = f
	}
	var files []tail
	for _, name := range slices.DeleteFunc(names, func(name string) bool { return !history.IsTail(name) }) {
		f, found := known[name]
		if !found {
			err = history.ReadOrphan(k.disk, name, func(r *history.OrphanReader) {
				own := r.Cluster == uint64(k.Env.Settings.Cluster)
				f = tail{partition: r.Partition, firstMs: r.Base.TimeMs, foreign: !own, salvaged: own && r.Salvaged}
			})
			if host.OutOfDescriptors(err) {
				return err
			}
			f.name, f.unread = name, err != nil
		}
		files = append(files, f)
	}
	k.tails.files = files
	return nil
}
