package backup

import (
	"context"
	"strings"

	"example.com/baton/internal/cli/objects"
)

// Marks name only older objects, so without its newest marks an archive would pass for a whole older one. Hence the
// witness: an empty object that is named after the newest whole mark. Each takes the place of the last, and only then
// is its mark reported. So no earlier state of the archive can be reached by deleting objects.

// witness makes a stored mark the newest that a restore insists on, unless there is a later one.
func witness(ctx context.Context, store objects.Store, mark markName) error {
	if err := objects.Write(ctx, store, mark.in(newestFolder), nil); err != nil {
		return err
	}
	var newest string
	for name, err := range store.List(ctx, newestFolder, "") {
		switch {
		case err != nil:
			return err
		case numberOf(newestFolder, name) == 0:
		case newest != "":
			if err := store.Delete(ctx, name); err != nil {
				return err
			}
		case !strings.HasSuffix(name, objects.Unfinished):
			newest = name
		}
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
