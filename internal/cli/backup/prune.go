package backup

import (
	"cmp"
	"context"
	"fmt"
	"time"

	"golang.org/x/sync/errgroup"

	"example.com/baton/internal/cli/objects"
)

func keepPruning(ctx context.Context, store objects.Store, cluster string, o ArchiveOptions, wake <-chan struct{}) {
	for ctx.Err() == nil {
		first, err := firstNeeded(ctx, store, cluster, o.Keep)
		if err == nil {
			err = cmp.Or(deleteBetween(ctx, store, 0, first, o.Parallel), pruneAbandoned(ctx, store, cluster, o.Parallel))
		}
		if err != nil && ctx.Err() == nil {
			o.Log.Warn("old objects cannot be deleted", "cause", err)
		}
		select {
		case <-ctx.Done():
		case <-wake:
		case <-time.After(min(o.Keep/4, time.Hour)):
		}
	}
}

// pruneAbandoned deletes the snapshots and early marks that a gap cut off before they had a whole mark. Those lie between
// the newest marks' From and the last whole mark before that.
//
// No later mark needs them. Whoever adds one sees the newest marks that were read here, and follows the highest From.
// A stalled process can still add a lower one, which confirm then withdraws.
func pruneAbandoned(ctx context.Context, store objects.Store, cluster string, parallel int) error {
	newest, err := newestMarks(ctx, store)
	if err != nil || len(newest) == 0 {
		return err
	}
	from, err := lowestFrom(ctx, store, cluster, newest[0].Number)
	if err != nil || from == 0 {
		return err
	}
	var whole int64
	for n, err := range listMarksIn(ctx, store, marksFolder, numbered(marksFolder, from-1)) {
		if err != nil {
			return err
		}
		if !n.Early {
			whole = n.Number
			break
		}
	}
	return deleteBetween(ctx, store, whole, from, parallel)
}

// firstNeeded returns the lowest number whose objects a kept moment needs. The period ends at the newest mark, and
// not at the present, so an archive that has stopped loses nothing.
func firstNeeded(ctx context.Context, store objects.Store, cluster string, keep time.Duration) (int64, error) {
	var newest, oldest markName
	for n, err := range listMarks(ctx, store) {
		if err != nil {
			return 0, err
		}
		if n.Early {
			continue
		}
		newest, oldest = cmp.Or(newest, n), n
		if newest.SteadyMs-n.SteadyMs >= keep.Milliseconds() {
			break
		}
	}
	return lowestFrom(ctx, store, cluster, oldest.Number)
}

// lowestFrom returns the first number that any mark of one number needs, or 0 if there is no such mark.
func lowestFrom(ctx context.Context, store objects.Store, cluster string, number int64) (first int64, _ error) {
	forks, err := readForks(ctx, store, number)
	for _, l := range forks {
		if l.Cluster.Cluster != cluster {
			return 0, fmt.Errorf("%s is of cluster %s", store.Path(l.Name.String()), l.Cluster.Cluster)
		}
		first = min(cmp.Or(first, l.From), l.From)
	}
	return first, err
}

// deleteBetween removes the objects whose numbers lie between two. The marks go first, so that none outlives what it lists.
func deleteBetween(ctx context.Context, store objects.Store, last, first int64, parallel int) error {
	if last+1 >= first {
		return nil
	}
	for _, folder := range []string{marksFolder, plansFolder, recordsFolder, snapshotsFolder} {
		group, ctx := errgroup.WithContext(ctx)
		group.SetLimit(parallel)
		for name, err := range store.List(ctx, folder, numbered(folder, first)) {
			n := numberOf(folder, name)
			if n != 0 && n <= last {
				break
			}
			group.Go(func() error {
				if err != nil || n == 0 || n >= first {
					return err
				}
				return store.Delete(ctx, name)
			})
		}
		if err := group.Wait(); err != nil {
			return err
		}
	}
	return nil
}
