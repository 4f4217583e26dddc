package backup

import (
	"context"
	"strings"

	"example.com/baton/internal/cli/objects"
)

// pruneAbandoned deletes the snapshots and early marks that gaps have cut off since the newest whole mark.
//
// A step that begins now follows the newest marks, so only a stalled one can still add a mark that needs any. That either
// follows the whole mark, whose next number is therefore spared, or takes up a set. In that case its manifest was stored
// before the step began. That set is spared, and so are all marks and records from it on.
func pruneAbandoned(ctx context.Context, store objects.Store, cluster string, parallel int) error {
	forks, err := newestMarks(ctx, store)
	if err != nil || len(forks) == 0 || !forks[0].Early {
		return err
	}
	first, err := lowestFrom(ctx, store, cluster, forks)
	if err != nil {
		return err
	}
	spared, err := afterNewestWhole(ctx, store)
	if err != nil || spared == 0 {
		return err
	}
	whole, firstNeeded := map[int64]bool{}, first
	for name, err := range store.List(ctx, snapshotsFolder, numbered(snapshotsFolder, first)) {
		n := numberOf(snapshotsFolder, name)
		if err != nil {
			return err
		} else if n != 0 && n <= spared {
			break
		}
		if n != 0 && strings.Contains(name, "/"+manifestName) {
			whole[n], firstNeeded = true, min(firstNeeded, n-1)
		}
	}
	for _, folder := range []string{marksFolder, plansFolder, recordsFolder, snapshotsFolder} {
		end, keeps := firstNeeded, func(n int64) bool { return n <= spared || whole[n] }
		if folder == plansFolder || folder == snapshotsFolder { // a set has the number of the mark after it
			end = first + 1
		}
		if err := deleteBelow(ctx, store, folder, end, keeps, parallel); err != nil {
			return err
		}
	}
	return nil
}

// afterNewestWhole returns the number that follows that mark's, or 1 if there is none. It is 0 if the listing ends too soon.
func afterNewestWhole(ctx context.Context, store objects.Store) (number int64, _ error) {
	for n, err := range listMarks(ctx, store) {
		if err != nil || !n.Early {
			return n.Number + 1, err
		}
		if n.Number == 1 {
			number = 1
		}
	}
	return number, nil
}
