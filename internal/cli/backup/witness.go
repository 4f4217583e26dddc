package backup

import (
	"context"
	"errors"
	"path"
	"slices"

	"golang.org/x/sync/errgroup"

	"example.com/baton/internal/cli/objects"
)

// Marks name only older objects, so without its newest marks an archive would pass for a whole older one. Hence the
// witness: an empty object that is named after the newest whole mark. Each takes the place of the last, and only then
// is its mark reported. So no earlier state of the archive can be reached by deleting objects.

var errOutrun = errors.New("another process has stored a newer mark")

// witness makes a stored mark the newest that a restore insists on. If there is a newer one it fails, so that
// nobody reports a mark which a restore would pass over. last is the one that this process witnessed before, if any.
func witness(ctx context.Context, store objects.Store, mark, last markName) error {
	if err := objects.Write(ctx, store, mark.in(newestFolder), nil); err != nil {
		return err
	}
	names, err := listWitnesses(ctx, store, mark, last)
	if err != nil {
		return err
	}
	var newest markName
	for _, name := range names {
		n, finished := parseMarkName(newestFolder, name)
		if finished && newerFirst(n, newest) < 0 { // the forks of one number are listed oldest first
			n, name, newest = newest, newest.in(newestFolder), n
		}
		if n.Number != 0 && (finished || n.Number < newest.Number) {
			if err := store.Delete(ctx, name); err != nil {
				return err
			}
		}
	}
	if newest != mark {
		return errOutrun
	}
	return nil
}

// listWitnesses keeps to the folder of a mark's thousand, if that must have them all. A bucket with versioning has a
// marker for each witness that was ever deleted, and a listing passes over every one under its prefix.
func listWitnesses(ctx context.Context, store objects.Store, mark, last markName) ([]string, error) {
	thousand := func(n markName) string { return path.Dir(n.in(newestFolder)) + "/" }
	if last.Number == 0 || thousand(last) != thousand(mark) {
		return listPrefix(ctx, store, newestFolder)
	}
	var near []string
	var forks []markName
	var both errgroup.Group
	both.Go(func() (err error) { near, err = listPrefix(ctx, store, thousand(mark)); return err })
	both.Go(func() (err error) { forks, err = newestMarks(ctx, store); return err })
	if err := both.Wait(); err != nil {
		return nil, err
	}
	// The last one left no older witness, and a newer one needs a newer mark, and goes on to delete the last.
	if slices.Contains(near, last.in(newestFolder)) && len(forks) > 0 && thousand(forks[0]) == thousand(mark) {
		return near, nil
	}
	return listPrefix(ctx, store, newestFolder)
}

// witnessed returns the zero name if there is no witness.
func witnessed(ctx context.Context, store objects.Store) (markName, error) {
	const tries = 3 // since a listing of a folder can pass the next witness before it comes, and the last after it has gone
	for range tries {
		for n, err := range listMarksIn(ctx, store, newestFolder, "") {
			return n, err
		}
	}
	return markName{}, nil
}
