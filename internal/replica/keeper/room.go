package keeper

// How a node shares out the last of its disk.
//
// Only a trim frees history, and a trim may first need snapshots, or a consumer's commit. So each step on the way to a
// full disk leaves room for the next:
//
//  1. Writes that add data stop while there is still room for the snapshots and for a whole journal. They wait if a
//     trim can make room, and else are refused.
//  2. A checkpoint does not take the snapshots' room. It waits for a trim, and the journal fills instead.
//  3. Once half of the journal is used, only deletes go on.
//  4. Its last quarter is for commits and role changes.
//
// A node whose reserve has gone all the same, as to another program, is starved. If the others have room, the
// controller gives them its roles.

import (
	"errors"
	"math"
	"sync/atomic"
	"syscall"
	"time"

	"example.com/baton/internal/platform/host"
	"example.com/baton/internal/replica/admit"
	"example.com/baton/internal/storage/blockfile"
)

const (
	probeInterval = 5 * time.Second
	// starveTime is how long the reserve must have been gone. Disks that fill together should not seem to be one alone.
	starveTime = 2 * time.Second
	// settleTime is enough for every active to hear that writes must wait, by a heartbeat and then a tick.
	settleTime = 300 * time.Millisecond
)

var errReserved = errors.New("the rest of the disk is kept for the snapshots that a trim needs")

// room is what the keeper knows of the disk's space.
type room struct {
	free          atomic.Int64
	unsnapshotted atomic.Int64 // the room that it would take to snapshot every copy
	snapshotBytes atomic.Int64 // about what the snapshots take
	nextBytes     atomic.Int64 // and what new ones would
	writing       atomic.Int64 // of the unsnapshotted room, what unfinished snapshots have taken
	installing    atomic.Int64 // what the snapshots of unfinished refills have taken
	kept          atomic.Int64 // about what replaced snapshots take, for their readers' sake
	outOfSpace    atomic.Bool  // the last checkpoint was not written
	noSnapshots   atomic.Bool  // one did not fit, so their room is gone already
	// quota is about the most that the snapshots, the history and the spare file can take, or 0 if no such limit has shown itself.
	// A file system does not count a quota, or a lack of inodes, in its free space.
	quota    atomic.Int64
	starved  atomic.Bool
	crowded  atomic.Bool                  // see Crowded
	refuseAt atomic.Pointer[host.Instant] // nil unless the disk seems full for good

	// These are the checkpoint thread's.
	probeAt  host.Instant
	starveAt host.Instant // unless the reserve is whole again by then
}

func (k *Keeper) journalIsNearlyFull() bool { return k.Journal.Used() > k.Journal.Size()*3/4 }

// Full says whether the disk or the history has no room for more data.
func (k *Keeper) Full() admit.Shortage {
	full := k.diskIsFull()
	staysFull := k.settle(full && !k.mayTrim() && !k.readersFillDisk())
	switch size := k.Journal.Size(); {
	case full && k.journalIsNearlyFull():
		return admit.CommitsOnly
	case full && k.Journal.Used() > size/2 && !staysFull:
		return admit.DeletesUntilTrim
	case full && k.Journal.Used() > size/2:
		return admit.DeletesOnly
	case staysFull:
		return admit.Disk
	case k.unread.Load():
		return admit.History
	case full:
		return admit.AwaitsTrim
	}
	return admit.None
}

// settle notes whether the disk seems full for good, and reports whether it has for settleTime. No one moment's figures
// can tell: the room of a trimmed segment is counted a little later, and writes that still get in may give a trim its cause.
func (k *Keeper) settle(seemsFull bool) bool {
	if !seemsFull {
		k.refuseAt.Store(nil)
		return false
	}
	now := k.Host.Now()
	if at := k.refuseAt.Load(); at != nil {
		return now >= *at
	}
	at := now.Add(settleTime)
	k.refuseAt.Store(&at)
	return false
}

func (k *Keeper) diskIsFull() bool {
	return k.outOfSpace.Load() || k.free.Load() < k.Journal.Size()+k.unsnapshotted.Load()
}

// Starved reports that the disk's reserve has gone, and that the disk has not been below its limit since.
func (k *Keeper) Starved() bool { return k.starved.Load() }

// watchReserve decides whether the node is starved. One that holds history for a consumer is not: it is meant to refuse
// writes, and outside the sets it would not hear of the commit that frees it.
func (k *Keeper) watchReserve() {
	holds := k.Env.HoldHistory && (k.unread.Load() || k.backlog.Load() == nil)
	gone := k.outOfSpace.Load() || k.free.Load() < k.unsnapshotted.Load()+k.Journal.Size()/4
	switch now := k.Host.Now(); {
	case !gone || holds:
		if k.starveAt = now.Add(starveTime); !k.diskIsFull() {
			k.starved.Store(false)
		}
	case now >= k.starveAt:
		k.starved.Store(true)
	}
}

// choked reports that writes wait for a checkpoint, and the checkpoint for a trim.
func (k *Keeper) choked() bool {
	return k.outOfSpace.Load() && k.Full() >= admit.DeletesOnly && k.free.Load() < max(k.Journal.Used(), k.Env.TailBytes())+k.unsnapshotted.Load()
}

// Free is the room that the node has left on its disk.
func (k *Keeper) Free() int64 { return k.free.Load() }

// RoomForCopies is how much of the disk the node's copies could take with their history, short of its limit.
func (k *Keeper) RoomForCopies() int64 {
	ours := k.Shelf.Bytes() + k.snapshotBytes.Load() + k.installing.Load() + k.kept.Load()
	return max(1, k.free.Load()+ours-k.Journal.Size()*3/2)
}

// HasRoomForOlder reports whether history may be fetched, without taking the room of a checkpoint or the snapshots.
func (k *Keeper) HasRoomForOlder() bool {
	free, err := k.space()
	return err != nil || !k.outOfSpace.Load() && free >= k.unsnapshotted.Load()+k.Journal.Used()+k.Journal.Size()*3/4
}

// RoomToKeep is how much older history may be fetched for a name, and not be trimmed again at the next checkpoint.
func (k *Keeper) RoomToKeep() (room int64) {
	defer func() { k.crowded.Store(room <= 0) }()
	switch {
	case !k.HasRoomForOlder():
		return 0
	case k.Env.HoldHistory:
		return math.MaxInt64
	}
	return k.most.Load() - k.Shelf.Bytes() - k.Journal.Size()/2
}

// Crowded reports that there was no such room when it was last asked for.
func (k *Keeper) Crowded() bool { return k.crowded.Load() }

// readersFillDisk reports that the disk would not be full without the replaced snapshots that are still being read.
func (k *Keeper) readersFillDisk() bool {
	kept := k.kept.Load()
	return kept > 0 && k.diskIsFull() && k.free.Load()+kept >= k.Journal.Size()+k.unsnapshotted.Load()
}

// freeOldSnapshots is the last resort before writes are refused, since a reader that must start again may never finish.
func (k *Keeper) freeOldSnapshots() {
	if k.measure(); !k.readersFillDisk() || k.mayTrim() {
		return
	}
	enough := k.Journal.Size() + k.unsnapshotted.Load()
	k.freeReplacedSnapshots(enough - k.free.Load())
	// Until the files are closed, their room counts neither as kept nor as free. Such a measure would stand until the next round.
	for began := k.Host.Now(); k.Host.Now().Sub(began) < idleInterval; k.Host.Sleep(longestRest) {
		if free, err := k.space(); err != nil || free >= enough {
			return
		}
	}
}

func (k *Keeper) freeReplacedSnapshots(lacking int64) {
	for _, c := range k.Copies.All() {
		for freed := int64(1); lacking > 0 && freed > 0; lacking -= freed {
			if freed = c.FreeOldSnapshot(); freed > 0 {
				k.Log.Warn("the disk needs the room of a replaced snapshot, so its readers must start again", "partition", c.ID())
			}
		}
	}
	k.Host.Sleep(longestRest) // files are closed on other threads
	k.failed(k.disk.Sync())   // some file systems count the blocks as free only then
}

func (k *Keeper) measure() {
	free, err := k.space()
	if err == nil && free < k.Journal.Size()+k.unsnapshotted.Load() { // the snapshots may have been written since
		k.measureSnapshots()
		free, err = k.space()
	}
	if err != nil {
		return
	}
	wasFull := k.diskIsFull()
	if k.free.Store(free); free >= k.Journal.Size()+k.unsnapshotted.Load() {
		k.noSnapshots.Store(false)
	} else if !wasFull { // writes wait for a trim from now on, so it must not wait for the next interval
		k.upkeep.Notify()
	}
}

// space counts the spare file as free, and what unfinished snapshots have taken, since the reserve for snapshots counts that too.
func (k *Keeper) space() (free int64, err error) {
	ours := k.writing.Load() + k.spareRoom()
	free, _, err = k.disk.Space()
	free += max(ours, k.writing.Load()+k.spareRoom())
	if quota := k.quota.Load(); quota != 0 {
		free = min(free, max(0, quota-k.Shelf.Bytes()-k.snapshotBytes.Load()))
	}
	return free, err
}

// measureSnapshots notes what the snapshots take, and what new ones would.
func (k *Keeper) measureSnapshots() {
	var taken, next, growth, largest, kept int64
	for _, c := range k.Copies.All() {
		n := c.SnapshotNeed()
		taken, growth, largest = taken+n.SnapshotBytes, growth+max(0, n.NextBytes-n.SnapshotBytes), max(largest, n.NextBytes)
		next, kept = next+n.NextBytes, kept+n.KeptBytes
	}
	k.kept.Store(kept)
	k.snapshotBytes.Store(taken)
	k.nextBytes.Store(next)
	reserve := growth + largest // a snapshot is written beside the one that it replaces
	if reserve < k.unsnapshotted.Load() && k.diskIsFull() {
		k.countTakenRoom() // first, or the disk would seem to have the room that the snapshots took
	}
	k.unsnapshotted.Store(reserve)
}

func (k *Keeper) countTakenRoom() {
	if free, err := k.space(); err == nil {
		k.free.Store(min(free, k.free.Load()))
	}
}

// checkpointIfRoom writes a checkpoint, unless that would leave a trim no room. It notes and returns why there was none.
func (k *Keeper) checkpointIfRoom() error {
	k.measureSnapshots()
	k.measure()
	if k.free.Load()+k.hiddenRoom()-k.Env.TailBytes() < k.unsnapshotted.Load() && k.Shelf.Bytes() > 0 && !k.noSnapshots.Load() {
		return errReserved
	}
	err := k.checkpoint()
	k.failed(err)
	if errors.Is(err, syscall.ENOSPC) || k.quota.Load() == 0 && k.Pool.Lodges() {
		k.noteQuota()
	}
	return err
}

// noteQuota follows a write that found no room. The probe tells a quota from a disk that was only full for a moment.
func (k *Keeper) noteQuota() {
	if k.measure(); k.free.Load()-k.spareRoom() >= k.Journal.Size() && !k.fits(k.Journal.Size()) {
		k.quota.Store(max(1, k.Shelf.Bytes()+k.snapshotBytes.Load()+k.spareRoom()))
		k.measure()
		k.Log.Warn("the disk shows free space but takes no more, so the folder's present size counts as its quota")
	}
}

// probeQuota forgets a quota that is in the way once the folder takes well over it, as a restart would. Its cause may
// have gone, as a lack of inodes does. If it has only been raised, it is learnt again.
func (k *Keeper) probeQuota() {
	free, step, now := k.free.Load(), k.Journal.Size(), k.Host.Now()
	if k.quota.Load() == 0 || free > 3*step+k.unsnapshotted.Load() || now < k.probeAt {
		return
	}
	if shown, _, err := k.disk.Space(); err == nil && shown > free+2*step && k.fits(free-k.spareRoom()+step) {
		k.quota.Store(0)
	} else {
		k.probeAt = now.Add(probeInterval)
	}
}

// fits reports whether the disk takes a file of some size.
func (k *Keeper) fits(bytes int64) bool {
	w := blockfile.Create(k.disk, "probe", blockfile.Label{Format: "batonprb"})
	defer w.Discard()
	return !k.failed(w.Finish(bytes))
}
