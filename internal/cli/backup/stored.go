package backup

import (
	"context"
	"errors"
	"fmt"
	"io/fs"
	"path"
	"strings"

	"example.com/baton/internal/cli/objects"
	"example.com/baton/internal/storage/blockfile"
)

// A store can be put back to an earlier state at any time. So an archiver does not take what it once stored to be there still.

// isLost tells an object that is missing or damaged from a store that does not answer.
func isLost(err error) bool {
	return errors.Is(err, fs.ErrNotExist) || errors.Is(err, blockfile.ErrCorrupt)
}

// checkStored makes sure of all that a stored mark needs and the one before it did not.
func (l *link) checkStored(ctx context.Context, store objects.Store) error {
	if l.Previous.Number >= l.From {
		if err := checkListed(ctx, store, numbered(marksFolder, l.Previous.Number), []string{l.Previous.String()}); err != nil {
			return err
		}
	}
	if l.RenewedMs == l.Name.SteadyMs {
		if err := checkSet(ctx, store, l.Snapshots); err != nil {
			return err
		}
	}
	return checkListed(ctx, store, numbered(recordsFolder, l.Name.Number), namesOf(l.Stretch.Bundles))
}

// checkSet makes sure that a manifest and its snapshots are there.
func checkSet(ctx context.Context, store objects.Store, manifest string) error {
	set, err := readManifest(ctx, store, manifest)
	if err != nil {
		return err
	}
	return checkListed(ctx, store, set.Prefix, set.objects())
}

func checkListed(ctx context.Context, store objects.Store, prefix string, names []string) error {
	if len(names) == 0 {
		return nil
	}
	listed, err := listPrefix(ctx, store, prefix)
	if missing := without(names, listed); err == nil && len(missing) > 0 {
		return fmt.Errorf("%s: %w", store.Path(missing[0]), fs.ErrNotExist)
	}
	return err
}

func listPrefix(ctx context.Context, store objects.Store, prefix string) (names []string, _ error) {
	folder, after := path.Split(prefix)
	if after != "" {
		after = prefix
	}
	for name, err := range store.List(ctx, folder, after) {
		if err != nil || !strings.HasPrefix(name, prefix) {
			return names, err
		}
		names = append(names, name)
	}
	return names, nil
}
