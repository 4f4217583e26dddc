package wayback

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"time"

	"github.com/cenkalti/backoff/v5"

	"example.com/baton/changes"
	"example.com/baton/internal/storage/record"
)

// admit comes before any of some events is applied. It fails unless they go on from what Redis has, and destroy no last copy.
func (f *follower) admit(ctx context.Context, events []changes.Event) error {
	if err := f.vetBranches(ctx, events); err != nil {
		return err
	}
	stands, anew, snapshots := map[int]uint64{}, map[int]bool{}, []int(nil)
	for i := range events {
		e := &events[i]
		_, seen := stands[e.Partition]
		switch {
		case e.Kind == changes.KindSnapshotBegin:
			anew[e.Partition], snapshots = true, append(snapshots, e.Partition)
		case e.Kind == changes.KindRollback:
			anew[e.Partition] = true
		case e.Kind != changes.KindChanges || e.Resume.NeedsSnapshot:
		case !seen && !anew[e.Partition] && f.fills[e.Partition] == 0:
			stands[e.Partition] = e.After
		}
		if err := f.vetChanges(e); err != nil {
			return err
		}
		f.noteCleared(e.Partition, e.Resume)
	}
	if err := f.requireNoPlaces(anew); err != nil {
		return err
	}
	if err := f.requirePlaces(stands); err != nil {
		return err
	}
	return f.beginFills(snapshots)
}

// A branch is one of a partition's history. Every loss starts a new one.
type branch struct {
	partition int
	id        changes.ID
}

const mostVetted = 1 << 16

// vetBranches asks the cluster whether it has lost anything, whenever a stream may have crossed a loss.
func (f *follower) vetBranches(ctx context.Context, events []changes.Event) error {
	if !slices.ContainsFunc(events, func(e changes.Event) bool {
		return e.Kind == changes.KindRollback || e.Kind == changes.KindSnapshotBegin || !f.vetted[branch{e.Partition, e.Branch}]
	}) {
		return nil
	}
	var branches []branch
	for _, e := range events {
		branches = append(branches, branch{e.Partition, e.Branch})
	}
	return f.vet(ctx, branches...)
}

func (f *follower) vet(ctx context.Context, branches ...branch) error {
	f.cluster.hangUp()
	if err := f.cluster.refresh(ctx, f.cluster.nodes.Status); err != nil {
		return err
	}
	if err := f.checkLineage(); err != nil {
		return backoff.Permanent(err)
	}
	if len(f.vetted) > mostVetted {
		clear(f.vetted)
	}
	for _, b := range branches {
		if f.cluster.status.Partition(b.partition).Epoch < uint32(record.BranchID(b.id).Epoch()) {
			return fmt.Errorf("the cluster's status is behind the stream of partition %d", b.partition)
		}
		f.vetted[b] = true
	}
	return nil
}

// checkLineage returns no ending for the seal to keep: this may be a restored copy, given by mistake, of a cluster that lives.
func (f *follower) checkLineage() error {
	err := f.seal.Lineage.Check(f.cluster.status, func(database int) bool { return slices.Contains(f.Databases, database) })
	if err != nil {
		return errors.New(ending(err.Error()).Error())
	}
	return nil
}

func (f *follower) vetChanges(e *changes.Event) error {
	if err := f.checkUnreplaced(e); err != nil {
		return err
	}
	for i := range e.Changes {
		if c := &e.Changes[i]; c.Op != changes.OpClear && f.seal.leavesOut(e.Database, c.Key) {
			return ending(fmt.Sprintf("the cluster now has a key %.200q, which would replace one that the import left out", c.Key))
		}
	}
	return nil
}

// Stored history may hold the deletions of an earlier release's `baton import --replace`. That first gave each key this
// deadline, in the year 9876, which a correction of the cluster's clock may have moved.
var replacementSign = time.UnixMilli(249_500_000_000_000)

func (f *follower) checkUnreplaced(e *changes.Event) error {
	sealedAt := f.seal.Start[e.Partition].Seq
	for i := range e.Changes {
		if c := &e.Changes[i]; c.Op == changes.OpTouch && !c.Last && time.UnixMilli(c.DeadlineMs).Sub(replacementSign).Abs() < 24*time.Hour && c.Seq > sealedAt {
			return ending("`baton import --replace` has deleted the cluster's keys")
		}
	}
	return nil
}
