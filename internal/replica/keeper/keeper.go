// Package keeper looks after a node's folder. It loads the copies at boot. From then on it bounds the journal, the
// records that logs keep in memory, the time that a restart takes, and the history:
//
//   - A checkpoint writes every copy's new records to one segment, and frees their room in the
//     journal and in memory.
//   - A snapshot replaces the records that a restart would replay for one copy.
//   - A trim removes the oldest segment once the history is over its budget, or too old.
//
// All of it is done by two background threads, which hold a partition's lock only for moments.
package keeper

import (
	"cmp"
	"errors"
	"log/slog"
	"math"
	"sync/atomic"
	"syscall"
	"time"

	"example.com/baton/internal/cluster/partmap"
	"example.com/baton/internal/platform/host"
	"example.com/baton/internal/platform/rank"
	"example.com/baton/internal/platform/scheduler"
	"example.com/baton/internal/platform/stats"
	"example.com/baton/internal/replica/partition"
	"example.com/baton/internal/storage/history"
	"example.com/baton/internal/storage/journal"
	"example.com/baton/internal/storage/spare"
)

const (
	segmentBytes = 48 << 20
	// idleTailBytes is how much memory the logs of an idle node may keep.
	idleTailBytes = 4 << 20
	idleInterval  = time.Second
)

// Config is a keeper's settings.
type Config struct {
	Host host.Host
	// Pool is the one under Host's disk. If it is nil, Open puts one there, and the folder must then be read through Keeper.Host.
	Pool          *spare.Pool
	Env           *partition.Env // Open sets its Journal
	Scheduler     *scheduler.Scheduler
	JournalBytes  int64
	HistoryBudget int64
	// BudgetIsDefault says that the operator set no budget, so that named consumers outrank it.
	BudgetIsDefault bool
	// TailBudget, unless zero, is memory that the logs should stay well within. Checkpoints come sooner and go faster for its sake.
	TailBudget int64
	Threads    int // for loading
	// LoadLater lets Open leave the copies to Load.
	LoadLater bool
	// NowMs is the steady clock, or 0 while that is not set. Only a limit on age needs it.
	NowMs func() int64
	// Subscribed, unless nil, reports whether anybody subscribes to the node's messages or key events.
	Subscribed func() bool
	// Fail is told of an error after which the disk cannot be trusted.
	Fail func(error)
	Log  *slog.Logger
}

// Keeper is safe for concurrent use.
type Keeper struct {
	Config
	Copies  *partition.Table
	Journal *journal.Journal
	Shelf   *history.Shelf
	// Syncs is how long the journal's syncs take.
	Syncs stats.Histogram
	// Delays says when writes were held up, and by what.
	Delays Delays

	disk                 host.Disk
	checkpointer, upkeep host.Signal
	stopped              atomic.Bool
	checkpointed         atomic.Int64 // Journal.Written at the last checkpoint
	badJournal           atomic.Bool  // a scrub has found it damaged
	loading
	room
	trimming
	aging
	marking
	sparing
	orphans orphans
	tails   tails

	mu         rank.Mutex[rank.Leaf]
	removals   []removal
	badIndexes []history.Segment // found by the scrub, for the upkeep thread to mend
}

type removal struct {
	copy  *partition.Copy
	entry *partmap.Entry
}

// Start starts the journal and the background threads.
func (k *Keeper) Start() {
	k.measureSnapshots()
	k.measure()
	k.watchReserve()
	k.Host.Go(func() {
		err := k.Journal.Run(func(took time.Duration) {
			k.Scheduler.Journalled(k.Journal.Written())
			if took >= LeastDelay {
				now := k.Host.Now()
				k.Delays.Note(OwnDisk, now.Add(-took), now)
			}
			if k.Syncs.Observe(took); k.checkpointDue() {
				k.checkpointer.Notify()
			}
		})
		if err != nil {
			k.Fail(err)
		}
	})
	k.Host.Go(k.runCheckpoints)
	k.Host.Go(k.runUpkeep)
}

// Stop ends the threads, soon.
func (k *Keeper) Stop() {
	k.stopped.Store(true)
	k.Journal.Close()
	k.checkpointer.Notify()
	k.upkeep.Notify()
}

// failed stops the node for any error but a lack of room or of descriptors, and reports whether there was one.
func (k *Keeper) failed(err error) bool {
	if err != nil && !errors.Is(err, syscall.ENOSPC) && !host.OutOfDescriptors(err) {
		k.Fail(err)
	}
	return err != nil
}

func (k *Keeper) tailBudget() int64 { return cmp.Or(k.TailBudget, math.MaxInt64) }

func (k *Keeper) checkpointDue() bool {
	return k.Journal.Written()-k.checkpointed.Load() >= min(segmentBytes, k.HistoryBudget/4, k.tailBudget()/4) || k.Journal.Used() >= k.Journal.Size()/3 ||
		k.trimAwaitsCheckpoint()
}

// Overrun reports that large records have come in far faster than checkpoints free them, so that no more should be taken
// until the checkpoint that is due has ended.
func (k *Keeper) Overrun() bool {
	return k.Env.Burdened(2) && !k.outOfSpace.Load() && k.checkpointDue()
}

func (k *Keeper) runCheckpoints() {
	for written := int64(0); !k.stopped.Load(); {
		timedOut := !k.checkpointer.Wait(k.interval())
		quiet := timedOut && k.Journal.Written()-written < idleTailBytes/64
		if timedOut {
			written = k.Journal.Written()
		}
		if quiet {
			k.Journal.Witness()
		}
		if k.badJournal.Load() && !k.failed(k.Journal.Mend(k.checkpoint)) {
			k.badJournal.Store(false)
		}
		if k.checkpointForAge() || k.checkpointDue() || k.outOfSpace.Load() || quiet && k.Env.TailBytes() > idleTailBytes || k.Journal.Congested() && k.Journal.Used() > 0 {
			err := k.checkpointIfRoom()
			noRoom := errors.Is(err, errReserved) || errors.Is(err, syscall.ENOSPC) // after any other error the node is stopping
			if known := k.outOfSpace.Swap(noRoom); noRoom {
				if !known {
					k.Log.Error("cannot write history", "error", err)
				}
				k.upkeep.Notify()
				k.Host.Sleep(idleInterval / 4)
				k.checkpointer.Notify()
			}
			k.watchUnflushed()
			k.upkeep.Notify()
		}
		k.eraseJournal()
		k.probeQuota()
		k.measure()
		k.watchReserve()
	}
}

func (k *Keeper) checkpoint() error {
	if k.marksOwed.Load() {
		return errUnmarked
	}
	// Every entry before this position was in its copy's log before the flushes start.
	end, written := k.Journal.End(), k.Journal.Written()
	if err := k.carry(); err != nil {
		return err
	}
	for copies := k.Copies.All(); len(copies) > 0; {
		var err error
		if copies, err = k.flush(copies); err != nil {
			return err
		}
	}
	k.checkpointed.Store(written)
	if end == k.Journal.Start() {
		return nil
	}
	return k.Journal.Release(end)
}

// flush writes one segment, and returns the copies that have records left for another.
func (k *Keeper) flush(copies []*partition.Copy) (left []*partition.Copy, err error) {
	var drafts []history.Draft
	flushes, spans := make([]partition.Flush, len(copies)), k.nextSpans(copies)
	for i, c := range copies {
		if drafts, flushes[i] = c.StartFlush(drafts, spans[i]); flushes[i].Partial {
			left = append(left, c)
		}
	}
	var segment history.Segment
	var pieces []history.Piece
	if len(drafts) > 0 {
		if segment, pieces, err = k.writeSegment(drafts); err != nil {
			return nil, err
		}
		defer k.Shelf.Add(segment)
		k.Log.Debug("wrote a checkpoint", "segment", segment.Number, "bytes", segment.Bytes)
	}
	for _, f := range flushes {
		f.Finish(pieces[:f.Drafts])
		pieces = pieces[f.Drafts:]
	}
	return left, nil
}

// writeSegment takes its time, unless the journal or the memory is filling up.
func (k *Keeper) writeSegment(drafts []history.Draft) (segment history.Segment, pieces []history.Piece, err error) {
	defer k.useSpare(k.Env.TailBytes())()
	k.Scheduler.Run(scheduler.Checkpoint, func(j *scheduler.Job) {
		segment, pieces, err = k.Shelf.WritePaced(drafts, func(bytes int) {
			if !k.stopped.Load() && k.Journal.Used() <= k.Journal.Size()/2 && !k.Journal.Congested() && k.Env.TailBytes() <= k.tailBudget()/2 {
				j.Step(bytes)
			}
		})
	})
	return segment, pieces, err
}

// Remove has the upkeep thread remove a copy that entry e gives no part, unless the copy has a newer entry by then.
func (k *Keeper) Remove(c *partition.Copy, e *partmap.Entry) {
	k.mu.Lock()
	listed := false
	for i := range k.removals {
		if k.removals[i].copy == c {
			k.removals[i].entry, listed = e, true
		}
	}
	if !listed {
		k.removals = append(k.removals, removal{c, e})
	}
	k.mu.Unlock()
	k.upkeep.Notify()
}

func (k *Keeper) runUpkeep() {
	for !k.stopped.Load() {
		k.upkeep.Wait(k.interval())
		if !k.Loaded() {
			continue
		}
		k.tendOrphans()
		k.mu.Lock()
		removals := k.removals
		k.removals = nil
		k.mu.Unlock()
		for _, r := range removals {
			if s := r.copy.NewRemoval(r.entry); s != nil {
				if through, outdated := s.Outdated(); outdated {
					k.noteTrim(r.copy, through, Age)
				}
				in := k.Install(s)
				if in.Commit() == nil {
					k.Log.Debug("removed a copy", "partition", r.copy.ID())
				}
				in.Discard()
			}
		}
		if k.marksOwed.Load() {
			k.tookSnapshot(k.writeMarks())
		}
		k.rewriteIndexes()
		k.trim(k.takeSnapshots())
		k.freeOldSnapshots()
		k.tendSpare()
		k.measure()
	}
}
