package keeper

import (
	"cmp"
	"errors"
	"slices"
	"syscall"

	"example.com/baton/internal/platform/scheduler"
	"example.com/baton/internal/replica/partition"
	"example.com/baton/internal/storage/history"
)

// replayBytes is how much log a node may have to replay at boot. One with more data than that may have as much log as
// it has data. Snapshots then write about half a byte for each byte logged.
const replayBytes = 1 << 30

// Snapshot writes a copy's snapshot while it goes on working.
func (k *Keeper) Snapshot(c *partition.Copy) (err error) {
	k.evictReaders()
	nextBytes := c.SnapshotNeed().NextBytes
	defer k.useSpare(nextBytes)()
	k.Scheduler.Run(scheduler.Snapshot, func(j *scheduler.Job) { err = k.snapshot(c, nextBytes, j) })
	if errors.Is(err, history.ErrOldSnapshot) { // the next is whole
		c.ReadFailed(nil, err)
		return k.Snapshot(c)
	}
	return err
}

func (k *Keeper) snapshot(c *partition.Copy, nextBytes int64, j *scheduler.Job) (err error) {
	s, err := c.StartSnapshot()
	if err != nil {
		return err
	}
	var taken int64
	defer func() { k.writing.Add(-taken) }()
	defer func() { s.Close(err == nil) }()
	k.forgetOldReplies(c, s.Base())
	var w snapshotWriter
	old, groundBytes := k.groundFor(c, s, nextBytes)
	if old != nil {
		defer old.Close()
		w = k.createLayer(old, s, j)
	}
	layered := w != nil
	if !layered {
		w = k.createWhole(c, s.Base())
	}
	defer w.Discard()
	err = eachBlock(s, j, func(block []byte) error {
		w.Block(block)
		if !k.Loaded() {
			k.noteDiskWork()
		}
		k.writing.Add(int64(len(block)))
		taken += int64(len(block))
		return w.Err()
	})
	if err != nil {
		return err
	}
	if err := w.Finish(); err != nil {
		return err
	}
	if layered {
		s.SetFileBytes(groundBytes + w.Size())
	}
	if err := s.StartRename(); err != nil {
		return err
	}
	k.Log.Debug("took a snapshot", "partition", c.ID(), "seq", s.Base().Seq, "layer", layered, "bytes", w.Size())
	if err := w.Install(); err != nil || s.Base().Damaged || !c.Distrusted() && !c.Rewriting() {
		return err
	}
	return k.disk.Sync() // the copy is about to count as mended
}

// eachBlock writes a snapshot's keys, at a job's pace unless it is hurried.
func eachBlock(s *partition.Snapshotting, j *scheduler.Job, write func([]byte) error) (err error) {
	block := make([]byte, 0, history.SnapshotBlockBytes+history.SnapshotBlockBytes/8)
	for done, unbooked := false, 0; !done; {
		block, done, err = s.Next(block[:0])
		if err == nil && len(block) > 0 {
			err = write(block)
		}
		if err != nil {
			return err
		}
		unbooked += len(block)
		if !s.Holding() && !s.Hurried() {
			j.Step(unbooked)
			unbooked = 0
		}
	}
	return nil
}

func (k *Keeper) trySnapshot(c *partition.Copy) bool { return k.tookSnapshot(k.Snapshot(c)) }

// tookSnapshot notes how one has ended, and reports whether it was written.
func (k *Keeper) tookSnapshot(err error) bool {
	if err == nil || errors.Is(err, syscall.ENOSPC) {
		k.noSnapshots.Store(err != nil)
	}
	return !errors.Is(err, partition.ErrBusy) && !errors.Is(err, partition.ErrSpoiled) && !k.failed(err)
}

// takeSnapshots snapshots the copies that gain most, until a restart is quick enough.
// It returns the size of all the data.
func (k *Keeper) takeSnapshots() (dataBytes int64) {
	type candidate struct {
		*partition.Copy
		partition.Need
	}
	var candidates []candidate
	var replay int64
	for _, c := range k.Copies.All() {
		n := c.SnapshotNeed()
		spare := n.NextBytes
		if k.outOfSpace.Load() || k.diskIsFull() && k.mayLayer() {
			spare /= 16
		}
		shrunk := n.SnapshotBytes > n.NextBytes+spare+history.SnapshotBlockBytes // so that deletes free the disk too
		if replay, dataBytes = replay+n.ReplayBytes, dataBytes+n.DataBytes; n.Urgent || shrunk || k.holdsDueReply(c, n) || c.RefillAwaitsSnapshot() {
			k.trySnapshot(c)
		} else if n.ReplayBytes > 0 && !n.Sending {
			candidates = append(candidates, candidate{c, n})
		}
	}
	k.measureSnapshots()
	limit := max(dataBytes, min(replayBytes, k.HistoryBudget))
	if replay <= limit {
		return dataBytes
	}
	gain := func(c candidate) float64 {
		return float64(c.ReplayBytes) / float64(c.DataBytes+history.SnapshotBlockBytes)
	}
	slices.SortStableFunc(candidates, func(a, b candidate) int { return cmp.Compare(gain(b), gain(a)) })
	for _, c := range candidates {
		if replay > limit && !k.stopped.Load() && k.trySnapshot(c.Copy) {
			replay -= c.ReplayBytes
		}
	}
	return dataBytes
}
