package backup

import (
	"context"
	"errors"

	"example.com/baton/internal/cli/objects"
)

// Marks name only older objects, so without its newest marks an archive would pass for a whole older one. Hence the
// witness: an empty object that is named after the newest whole mark. Each takes the place of the last, and only then
// is its mark reported. So no earlier state of the archive can be reached by deleting objects.

var errOutrun = errors.New("another process has stored a newer mark")

// witness makes a stored mark the newest that a restore insists on. If there is a newer one it fails, so that
// nobody reports a mark which a restore would pass over.
func witness(ctx context.Context, store objects.Store, mark markName) error {
	if err := objects.Write(ctx, store, mark.in(newestFolder), nil); err != nil {
		return err
	}
	var newest markName
	for name, err := range store.List(ctx, newestFolder, "") {
		if err != nil {
			return err
		}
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
