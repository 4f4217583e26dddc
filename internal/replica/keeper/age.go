package keeper

// How a deleted value leaves the disk.
//
// With Env.HistoryAge set, a value that was deleted, overwritten or expired that long ago is in none of the node's
// files. It can be in four places, and each is dealt with once three quarters of the age have passed. The last quarter
// is for the work to be done in.
//
//   - The journal, whose freed room keeps its bytes until the ring comes round. So checkpoints are taken by the clock
//     too, and the room that they free is zeroed.
//   - A segment, in the record that wrote, expired or returned it. A segment is trimmed when its oldest record is due,
//     whoever has yet to read it. So that this takes no young history along, a segment spans only a short time.
//   - A snapshot from before the delete. No trim may leave a copy without the records after its snapshot, so trimming
//     the delete's own record replaces that snapshot.
//   - A stored reply in a snapshot, which no later record need follow. Old replies are left out of snapshots, and a
//     snapshot is replaced when one in it is due.
//
// A copy that its partition has left behind never hears of the delete, and removes itself: see partition/age.go.
// Ages go by each partition's own time: see ages.go.
//
// The limit is off by default, since it costs consumers and restores their history, and rewrites all the data that
// changes more than once in each age. Turn it on where deleted data must really go. See journal/history-age.md.

import (
	"cmp"
	"slices"
	"sync/atomic"
	"time"

	"example.com/baton/internal/platform/host"
	"example.com/baton/internal/platform/scheduler"
	"example.com/baton/internal/replica/partition"
	"example.com/baton/internal/replica/upkeep"
	"example.com/baton/internal/storage/history"
)

// aging is the checkpoint thread's state.
type aging struct {
	checkpointAt host.Instant
	erasing      bool         // the journal has freed room that is yet to be zeroed
	unflushedMs  atomic.Int64 // the time of the oldest record that a checkpoint could not write, or 0; any thread reads it
}

// interval is how often the threads look for work.
func (k *Keeper) interval() time.Duration {
	return min(cmp.Or(k.Env.HistoryAge.Step()/2, idleInterval), idleInterval)
}

// checkpointForAge reports whether the clock calls for a checkpoint.
func (k *Keeper) checkpointForAge() bool {
	now := k.Host.Now()
	if k.Env.HistoryAge == 0 || now < k.checkpointAt {
		return false
	}
	k.checkpointAt, k.erasing = now.Add(k.Env.HistoryAge.Step()/2), true
	return true
}

// eraseJournal zeroes the journal's freed room, but gives way to a checkpoint.
func (k *Keeper) eraseJournal() {
	if !k.erasing {
		return
	}
	k.Scheduler.Run(scheduler.Checkpoint, func(j *scheduler.Job) {
		done, err := k.Journal.Erase(func(bytes int) bool {
			j.Step(bytes)
			return !k.stopped.Load() && !k.checkpointDue()
		})
		k.erasing = k.failed(err) || !done
	})
}

// OneSegment returns how many of some drafts, which are newest first, may share a segment.
func (k *Keeper) OneSegment(drafts []history.Draft) int {
	span := k.Env.HistoryAge.Step().Milliseconds()
	if span == 0 || len(drafts) == 0 {
		return len(drafts)
	}
	var newestMs int64 // a draft's own time is that of its first record
	for _, run := range drafts[0].Runs {
		for r := range run.All() {
			newestMs = r.TimeMs()
		}
	}
	n := 1
	for n < len(drafts) && newestMs-drafts[n].TimeMs <= span {
		n++
	}
	return n
}

// forgetOldReplies leaves out of a snapshot the replies that nobody can still be waiting for.
func (k *Keeper) forgetOldReplies(c *partition.Copy, base *history.Base) {
	if age := k.Env.HistoryAge; age != 0 {
		nowMs, _ := c.Present(k.Host.Now())
		for i := range base.Requesters {
			base.Requesters[i].Forget(nowMs - time.Duration(age/2).Milliseconds())
		}
	}
}

// holdsDueReply reports whether a copy's snapshot must be replaced for the sake of a reply in it.
func (k *Keeper) holdsDueReply(c *partition.Copy, n partition.Need) bool {
	return n.ReplyMs != 0 && k.Env.HistoryAge.Due(k.ageIn(c, n.ReplyMs))
}

// trimOld removes the segments that are due, and those whose age no copy is left to tell.
func (k *Keeper) trimOld() {
	if k.Env.HistoryAge == 0 {
		return
	}
	for _, segment := range k.Shelf.Segments() {
		age, wanted := k.ageOf(&segment)
		if (!wanted || k.Env.HistoryAge.Due(age)) && !k.stopped.Load() {
			k.remove(segment, Age, upkeep.Unread|upkeep.Unshipped|upkeep.Filling)
		}
	}
}

// overdue reports whether some history is past the limit, since its trim is slow or cannot be made.
func (k *Keeper) overdue() bool {
	limit := time.Duration(k.Env.HistoryAge)
	if limit == 0 {
		return false
	}
	if sinceMs := k.unflushedMs.Load(); sinceMs != 0 && upkeep.AgeAt(sinceMs, k.NowMs()) > limit {
		return true
	}
	return slices.ContainsFunc(k.Shelf.Segments(), func(s history.Segment) bool {
		age, _ := k.ageOf(&s)
		return age > limit
	})
}

// watchUnflushed follows each try at a checkpoint. On a full disk a delete may never reach a segment.
func (k *Keeper) watchUnflushed() {
	var sinceMs int64
	if k.Env.HistoryAge != 0 && k.outOfSpace.Load() {
		sinceMs = k.unflushedSince()
	}
	k.unflushedMs.Store(sinceMs)
}
