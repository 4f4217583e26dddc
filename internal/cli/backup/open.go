package backup

import (
	"context"
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path"
	"slices"

	"golang.org/x/sync/errgroup"

	"example.com/baton/internal/cli/objects"
	"example.com/baton/internal/storage/history"
)

// A Backup is one moment of a cluster, from a backup or an archive, all of which has been read and checked.
type Backup struct {
	// Manifest describes each partition as of that moment.
	*Manifest
	// EarliestMs and LatestMs are the times of an archive's oldest and newest marks. They are 0 for a backup.
	EarliestMs, LatestMs int64

	snapshots *Manifest
	states    map[int]*state
	scratch   string // a folder for the overlays
	unpin     func() // or nil
	restoring bool   // a cluster has been made for it, and is not whole yet
	restored  bool
	unpinned  error // why snapshots that the archive has since renewed could not be pinned
}

// state is what a partition has besides its snapshot's keys.
type state struct {
	base    history.Base
	changes *overlay // nil if no record follows the snapshot
	anew    bool     // the changes go back to the log's start, and any snapshot may be of a database that was given up
}

// Open reads all that is needed to restore dest. That is a backup, or an archive as of a moment or else its newest
// mark. Its error names an object that is damaged or missing.
func Open(ctx context.Context, dest string, at *Moment, parallel int, progress *Progress) (*Backup, error) {
	return open(ctx, dest, at, nil, parallel, progress)
}

// OpenToRestore is Open, and also keeps an archive's pruner from taking the moment away until some nodes have it.
func OpenToRestore(ctx context.Context, dest string, at *Moment, nodes []string, parallel int, progress *Progress) (*Backup, error) {
	return open(ctx, dest, at, nodes, parallel, progress)
}

func open(ctx context.Context, dest string, at *Moment, nodes []string, parallel int, progress *Progress) (*Backup, error) {
	store, err := objects.Open(dest)
	if err != nil {
		return nil, err
	}
	b := &Backup{states: map[int]*state{}}
	b.snapshots, err = readManifest(ctx, store, manifestName)
	switch {
	case errors.Is(err, fs.ErrNotExist):
		err = b.findMark(ctx, store, at, nodes, parallel)
	case err == nil && at != nil:
		err = errors.New("--at needs --from, the addresses of the cluster that has the history since the backup")
	case err == nil:
		b.Manifest = b.snapshots.clone()
	}
	if err == nil {
		err = b.check(ctx, parallel, progress)
	}
	if err != nil {
		b.Close()
		return nil, err
	}
	return b, nil
}

// Close removes its temporary files, and its pin unless a restore was cut short.
func (b *Backup) Close() {
	_ = os.RemoveAll(b.scratch)
	if b.unpin != nil && !b.restoring {
		b.unpin()
	}
}

func (b *Backup) findMark(ctx context.Context, store objects.Store, at *Moment, nodes []string, parallel int) error {
	c, err := listChain(ctx, store)
	if err != nil {
		return err
	}
	kept := c.kept(ctx)
	if len(kept) == 0 {
		return fmt.Errorf("%s is missing and there is no mark, so that holds no finished backup or archive", store.Path(manifestName))
	}
	b.EarliestMs, b.LatestMs = kept[len(kept)-1].DayMs, slices.MinFunc(kept, laterFirst).DayMs
	name, err := c.choose(kept, at)
	if err == nil {
		err = c.checkFollowed(ctx, kept, name, at)
	}
	if err != nil {
		return err
	}
	l, err := readLink(ctx, store, name)
	if err != nil {
		return err
	}
	if len(nodes) > 0 {
		if err := b.pin(ctx, store, l, nodes); err != nil && !c.isNewestSet(ctx, kept[0], l) {
			b.unpinned = err
		}
	}
	if b.snapshots, err = readManifest(ctx, store, l.Snapshots); err != nil {
		return err
	}
	if b.snapshots.Prefix != path.Dir(l.Snapshots)+"/" {
		return fmt.Errorf("%s is that of other snapshots", store.Path(l.Snapshots))
	}
	b.Manifest, l.Cluster.store = &l.Cluster, store
	b.Files, b.AtMs, b.Stretch = make([]File, len(b.snapshots.Files)), name.DayMs, &l.Stretch
	b.Stretch.Bundles, err = c.bundles(ctx, l, parallel)
	return err
}

// check makes each partition as a restore will, and describes it.
func (b *Backup) check(ctx context.Context, parallel int, progress *Progress) error {
	b.snapshotBytes = b.snapshots.Total().Bytes
	progress.Partitions.Store(int64(b.Partitions()))
	if err := b.gather(ctx, parallel, progress); err != nil {
		return err
	}
	if b.unpinned != nil {
		if err := b.copySnapshots(ctx, parallel); err != nil {
			return fmt.Errorf("the snapshots can be neither pinned (%w) nor copied: %w", b.unpinned, err)
		}
	}
	return inParallel(ctx, parallel, b.partitions(), func(ctx context.Context, _, p int) error {
		defer progress.Done.Add(1)
		base := &b.states[p].base
		f := File{Epoch: base.Branches.At(base.Index).Epoch(), Seq: base.Seq}
		memory, err := b.keys(ctx, p, func(block []byte) error {
			progress.Bytes.Add(int64(len(block)))
			f.Bytes += int64(len(block))
			return f.noteKeys(block)
		})
		f.Memory = memory
		*b.file(p) = f
		return err
	})
}

// gather sorts the bundles' records by partition, and makes sure that they lead from the snapshots to the mark.
func (b *Backup) gather(ctx context.Context, parallel int, progress *Progress) error {
	for _, p := range b.partitions() {
		b.states[p] = new(state)
	}
	err := inParallel(ctx, parallel, b.partitions(), func(ctx context.Context, _, p int) (err error) {
		b.states[p].base, err = b.snapshots.base(ctx, p)
		return err
	})
	if err != nil || b.Stretch == nil {
		return err
	}
	if b.scratch, err = os.MkdirTemp("", "baton-restore-"); err != nil {
		return err
	}
	for some := range slices.Chunk(b.Stretch.Bundles, parallel) {
		pieces := make([][]piece, len(some))
		err := inParallel(ctx, parallel, some, func(ctx context.Context, i int, stored bundle) (err error) {
			pieces[i], err = stored.read(ctx, b.store)
			progress.Bytes.Add(stored.Bytes)
			return err
		})
		if err != nil {
			return err
		}
		for i, stored := range some {
			if err := b.apply(pieces[i]); err != nil {
				return fmt.Errorf("%s: %w", b.store.Path(stored.Name), err)
			}
		}
	}
	for p, s := range b.states {
		if at, to := placeOf(&s.base), b.Stretch.To[p]; at != to {
			return fmt.Errorf("partition %d's records end at %d in branch %s, and its mark is at %d in %s", p, at.Index, at.Branch, to.Index, to.Branch)
		}
	}
	return nil
}

func (b *Backup) apply(pieces []piece) (err error) {
	for _, next := range pieces {
		s := b.states[next.Partition]
		if s == nil { // a database that a recovery has given up
			continue
		}
		if next.After == 0 {
			*s = state{anew: true}
		}
		if s.changes == nil {
			if s.changes, err = newOverlay(b.scratch); err != nil {
				return err
			}
		}
		if err := next.applyTo(&s.base, s.changes); err != nil {
			return err
		}
	}
	return nil
}

// baseOf returns the zero Base for a database that was first used after the backup.
func (b *Backup) baseOf(p int) history.Base {
	if s := b.states[p]; s != nil {
		return s.base
	}
	return history.Base{}
}

// keys visits the blocks of a partition's keys, which can be trusted only once it has returned nil.
// It returns about how much memory they take.
func (b *Backup) keys(ctx context.Context, p int, visit func([]byte) error) (memory int64, err error) {
	old, s := noBlocks, b.states[p]
	if b.snapshots.has(p) && s != nil && !s.anew {
		old = func(add func([]byte) error) error { return b.snapshots.readKeys(ctx, p, add) }
		old = b.snapshots.file(p).measure(old, &memory)
	}
	if s == nil || s.changes == nil {
		err = old(visit)
		return memory, err
	}
	growth, err := s.changes.layOver(old, visit)
	return s.changes.memoryAfter(memory, growth), err
}

// snapshot returns the blocks of a partition as of the moment.
func (b *Backup) snapshot(ctx context.Context, p int) blocks {
	return func(add func([]byte) error) error {
		if err := addBase(&b.states[p].base, add); err != nil {
			return err
		}
		_, err := b.keys(ctx, p, add)
		return err
	}
}

// inParallel stops at the first error.
func inParallel[T any](ctx context.Context, parallel int, items []T, do func(ctx context.Context, i int, item T) error) error {
	group, ctx := errgroup.WithContext(ctx)
	group.SetLimit(parallel)
	for i, item := range items {
		group.Go(func() error {
			if ctx.Err() != nil {
				return ctx.Err()
			}
			return do(ctx, i, item)
		})
	}
	return group.Wait()
}
