package keeper

// A deleted value leaves the disk only once a checkpoint and new snapshots have been written, and another program may
// have taken the room for those. So with a limit on age, that room is held in a file of zeros. It counts as free. The
// file is removed for a write that may need its room, and is made again afterwards.
//
// With no limit on age the file is small, and does not count as free. It is only for the snapshots of empty copies,
// without which a disk that has no byte left could not be rid of its data.

import (
	"errors"
	"io/fs"
	"sync"
	"sync/atomic"
	"time"

	"example.com/baton/internal/platform/host"
)

const (
	spareName = "spare"
	// spareShare is the part of the journal's size, one in so many, that is held for a checkpoint.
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

// spareRoom is the part of the file that counts as free.
func (k *Keeper) spareRoom() int64 {
	if k.Env.HistoryAge == 0 {
		return 0
	}
	return k.spare.Load()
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

// tendSpare brings the file to the size that is needed, as far as there is room. It is for the upkeep thread.
func (k *Keeper) tendSpare() {
	if !k.writers.CompareAndSwap(0, -1) {
		return
	}
	defer k.writers.Store(0)
	need, slack := min(int64(k.Copies.Partitions())*host.BlockBytes, k.JournalBytes/spareShare)&^(host.BlockBytes-1), int64(0)
	if k.Env.HistoryAge != 0 {
		slack = k.JournalBytes / spareShare
		need = k.unsnapshotted.Load() + slack
	}
	// It must stay well within the reserve, or it would hide that another program has taken all the rest.
	if k.spare.Load() > need+2*slack {
		k.dropSpare()
	}
	// No scrub reads it, so this is what rids it of another file's bytes, if damage has put them there.
	if now := k.Host.Now(); k.Env.HistoryAge != 0 && now >= k.renewAt && !k.diskIsFull() {
		k.renewAt = now.Add(k.Env.HistoryAge.Step())
		k.dropSpare()
	}
	held := k.spare.Load()
	if held >= need {
		return
	}
	free, err := k.space()
	free += held - k.spareRoom()
	size := min(need+slack, free-free/64) &^ (host.BlockBytes - 1) // the file system needs a little for itself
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
