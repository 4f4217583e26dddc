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
		if err := prune(ctx, store, cluster, o); err != nil && ctx.Err() == nil {
			o.Log.Warn("old objects cannot be deleted", "cause", err)
		}
		select {
		case <-ctx.Done():
		case <-wake:
		case <-time.After(min(o.Keep/4, time.Hour)):
		}
	}
}

// prune deletes the objects whose numbers lie below all that the kept moments and the running restores need.
// The marks go first, so that none outlives what it lists.
func prune(ctx context.Context, store objects.Store, cluster string, o ArchiveOptions) error {
	if err := pruneAbandoned(ctx, store, cluster, o.Parallel); err != nil {
		return err
	}
	newest, oldest, err := keptPeriod(ctx, store, o.Keep)
	if err != nil || len(oldest) == 0 {
		return err
	}
	first, err := lowestFrom(ctx, store, cluster, oldest)
	if err != nil {
		return err
	}
	nowMs := max(newest.DayMs, time.Now().UnixMilli()) // a store that a pin has filled gets no later mark
	for _, folder := range []string{marksFolder, plansFolder, recordsFolder, snapshotsFolder} {
		if first, err = lowerToPins(ctx, store, first, nowMs); err != nil {
			return err
		}
		if err := deleteBelow(ctx, store, folder, first, func(int64) bool { return false }, o.Parallel); err != nil {
			return err
		}
	}
	return nil
}

// keptPeriod returns the newest whole mark, and all the forks of the oldest that is kept. The period ends at the newest
// mark, and not at the present, so an archive that has stopped loses nothing.
//
// A listing that ends too soon would pass for a shorter archive. So this returns no forks unless it has seen what lies beyond them.
func keptPeriod(ctx context.Context, store objects.Store, keep time.Duration) (newest markName, oldest []markName, _ error) {
	var forks []markName
	var whole markName  // the last so far
	var last []markName // the forks at which the period ends, unless a late mark has a lower number
	oldEnough := false
	for n, err := range listMarks(ctx, store) {
		if err != nil {
			return newest, nil, err
		}
		if len(forks) > 0 && n.Number != forks[0].Number {
			if oldEnough && last == nil {
				last = oldest
			}
			forks = nil
		}
		if !n.Early {
			newest, whole = cmp.Or(newest, n), n
			if oldEnough = newest.SteadyMs-n.SteadyMs >= keep.Milliseconds(); !oldEnough {
				last = nil
			}
		}
		if forks = append(forks, n); n.Number == whole.Number {
			oldest = forks
		}
	}
	if last != nil || len(forks) == 0 || forks[0].Number != 1 {
		return newest, last, nil
	}
	return newest, oldest, nil
}

// lowestFrom returns the first number that any of the forks of one number needs. No later mark needs a lower one.
func lowestFrom(ctx context.Context, store objects.Store, cluster string, forks []markName) (first int64, _ error) {
	for _, n := range forks {
		l, err := readLink(ctx, store, n)
		if err != nil {
			return 0, err
		}
		if l.Cluster.Cluster != cluster {
			return 0, fmt.Errorf("%s is of cluster %s", store.Path(n.String()), l.Cluster.Cluster)
		}
		first = min(cmp.Or(first, l.From), l.From)
	}
	return first, nil
}

// deleteBelow deletes the objects with numbers below first, but for those that it keeps.
func deleteBelow(ctx context.Context, store objects.Store, folder string, first int64, keeps func(int64) bool, parallel int) error {
	group, ctx := errgroup.WithContext(ctx)
	group.SetLimit(parallel)
	for name, err := range store.List(ctx, folder, numbered(folder, first)) {
		group.Go(func() error {
			if n := numberOf(folder, name); err != nil || n == 0 || n >= first || keeps(n) {
				return err
			}
			return store.Delete(ctx, name)
		})
	}
	return group.Wait()
}
