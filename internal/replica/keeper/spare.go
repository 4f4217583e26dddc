package keeper

// A deleted value leaves the disk only once a checkpoint and new snapshots have been written, and another program may
// have taken the room for those. So with a limit on age, that room is held in a pool, which lends it without ever
// freeing it (package spare). The snapshots' part counts as free. Most of the checkpoint's does not, or it would hide
// that another program has taken all the rest.
//
// With no limit on age there is only a small file of zeros, which does not count as free. It is removed for the
// snapshots of empty copies, without which a disk that has no byte left could not be rid of its data.

import (
	"errors"
	"io/fs"
	"math"
	"sync"
	"sync/atomic"
	"time"

	"example.com/baton/internal/platform/host"
)

const (
	spareName = "spare"
	// spareShare is the part of the journal's size, one in so many, that is held for a checkpoint and counts as free.
	spareShare = 16
)

type sparing struct {
	spare   atomic.Int64 // the file's size
	writers atomic.Int32 // that may need its room, or -1 while it grows
	renewAt host.Instant // the upkeep thread's
}

// findSpare counts the file of an earlier run.
func (k *Keeper) findSpare() {
	if f, err := k.disk.Open(spareName, host.ReadOnly); err == nil {
		size, _ := f.Size() // if that fails, it is counted once it has been grown
		k.spare.Store(size)
		_ = f.Close()
	}
}

// spareRoom is the held room that counts as free.
func (k *Keeper) spareRoom() int64 {
	if k.Env.HistoryAge == 0 {
		return 0
	}
	counted := k.JournalBytes / spareShare
	return k.spare.Load() + max(0, counted+min(k.Pool.Free()-k.JournalBytes, k.unsnapshotted.Load()+counted))
}

// hiddenRoom is the held room that does not count as free, but that a checkpoint can have.
func (k *Keeper) hiddenRoom() int64 {
	if k.Env.HistoryAge == 0 {
		return 0
	}
	return k.spare.Load() + k.Pool.Free() - k.spareRoom()
}

// useSpare comes before a write of about so many bytes of data. Call done after it.
func (k *Keeper) useSpare(bytes int64) (done func()) {
	for n := k.writers.Load(); n < 0 || !k.writers.CompareAndSwap(n, n+1); n = k.writers.Load() {
		if n < 0 {
			k.Host.Sleep(time.Millisecond)
		}
	}
	if k.spare.Load() > 0 && (k.Env.HistoryAge != 0 || bytes == 0) {
		if free, err := k.space(); err == nil && free-k.spareRoom()-k.writing.Load() < bytes+k.JournalBytes/2 {
			k.dropSpare()
		}
	}
	return sync.OnceFunc(func() { k.writers.Add(-1) })
}

func (k *Keeper) dropSpare() {
	if k.spare.Swap(0) == 0 {
		return
	}
	if err := k.disk.Remove(spareName); !errors.Is(err, fs.ErrNotExist) {
		k.failed(err)
	}
}

// tendSpare holds the room that is needed, as far as there is any. It is for the upkeep thread.
func (k *Keeper) tendSpare() {
	var poolBytes int64
	if now := k.Host.Now(); k.Env.HistoryAge == 0 {
		k.sizeSpare(min(int64(k.Copies.Partitions())*host.BlockBytes, k.JournalBytes/spareShare) &^ (host.BlockBytes - 1))
	} else {
		k.dropSpare()
		poolBytes = k.unsnapshotted.Load() + k.JournalBytes
		// No scrub reads the room, so this is what rids it of another file's bytes, if damage has put them there.
		if now >= k.renewAt {
			k.renewAt = now.Add(k.Env.HistoryAge.Step())
			k.failed(k.Pool.Distrust())
		}
	}
	k.evictReaders()
	k.failed(k.Pool.Hold(poolBytes, k.JournalBytes/spareShare))
	k.failed(k.Pool.MoveOut(k.JournalBytes / 4))
	k.failed(k.Pool.Wipe())
}

// evictReaders takes replaced snapshots from their readers if the pool needs their room. Their bytes are in a file there.
func (k *Keeper) evictReaders() {
	if k.Pool.AwaitsReaders() {
		k.freeReplacedSnapshots(math.MaxInt64)
	}
}

// sizeSpare brings the file to a size.
func (k *Keeper) sizeSpare(need int64) {
	if !k.writers.CompareAndSwap(0, -1) {
		return
	}
	defer k.writers.Store(0)
	// It must stay well within the reserve, or it would hide that another program has taken all the rest.
	if k.spare.Load() > need {
		k.dropSpare()
	}
	held := k.spare.Load()
	if held >= need {
		return
	}
	free, err := k.space()
	free += held - k.spareRoom()
	size := min(need, free-free/64) &^ (host.BlockBytes - 1) // the file system needs a little for itself
	if err != nil || size <= held {
		return
	}
	f, err := k.disk.Open(spareName, host.Buffered)
	if k.failed(err) {
		return
	}
	k.failed(f.Allocate(size))
	if size, err = f.Size(); !k.failed(errors.Join(err, f.Close())) {
		k.spare.Store(size)
	}
}
