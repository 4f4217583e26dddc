package backup

import (
	"context"
	"crypto/rand"
	"crypto/sha256"
	"fmt"
	"io"
	"os"
	"slices"
	"strings"
	"time"

	"example.com/baton/internal/cli/objects"
)

// A restore reads the snapshots twice, and its moment may leave the kept period in between. So it first stores a pin: an
// empty object whose name has the first number that it needs, and a time of day. A restore that is cut short
// leaves its pin, so that it can be run again.
//
// A restore reads the marks after it has stored its pin, and a pruner reads the pins again after it has deleted the
// marks. So either the restore fails before it touches a node, or the snapshots stay.
const (
	// Pins have no folder of their own, which a restore by another user would close to the archiver.
	pinPrefix = snapshotsFolder + "pin-"
	pinLife   = 24 * time.Hour
)

// pin keeps what a mark needs. The name also stands for this machine's restore of that mark to some nodes, so that the
// run which finishes that finds the pins of the earlier ones.
func (b *Backup) pin(ctx context.Context, store objects.Store, l *link, nodes []string) error {
	machine, _ := os.Hostname() // without it, the nodes must do
	owner := fmt.Sprintf("-%.8x-", sha256.Sum256(fmt.Append(nil, machine, l.Name, slices.Sorted(slices.Values(nodes)))))
	name := fmt.Sprintf("%s%d-%d%s%s", pinPrefix, l.From, max(b.LatestMs, time.Now().UnixMilli()), owner, rand.Text())
	if err := objects.Write(ctx, store, name, nil); err != nil {
		return err
	}
	b.unpin = func() {
		pins := []string{name}
		if b.restored {
			all, _ := listPrefix(ctx, store, pinPrefix)
			pins = append(pins, slices.DeleteFunc(all, func(other string) bool { return other == name || !strings.Contains(other, owner) })...)
		}
		_ = deleteAll(ctx, store, pins) // or else they expire
	}
	return nil
}

// lowerToPins returns the lowest of a number and those that are pinned. It deletes the pins that have expired.
func lowerToPins(ctx context.Context, store objects.Store, first, nowMs int64) (int64, error) {
	pins, err := listPrefix(ctx, store, pinPrefix)
	if err != nil {
		return 0, err
	}
	for _, name := range pins {
		var number, dayMs int64
		if _, err := fmt.Sscanf(name, pinPrefix+"%d-%d-", &number, &dayMs); err != nil {
			continue
		}
		if nowMs-dayMs < pinLife.Milliseconds() {
			first = min(first, number)
		} else if err := store.Delete(ctx, name); err != nil {
			return 0, err
		}
	}
	return first, nil
}

// isNewestSet reports whether a mark's snapshots are those of the newest. They then stay for a whole period, pinned or not.
func (c *chain) isNewestSet(ctx context.Context, newest markName, l *link) bool {
	last, err := readLink(ctx, c.store, newest)
	return err == nil && last.Snapshots == l.Snapshots
}

// copySnapshots takes them out of the pruner's reach, for a restore that may only read the archive.
func (b *Backup) copySnapshots(ctx context.Context, parallel int) error {
	set, local := b.snapshots, objects.Folder(b.scratch)
	err := inParallel(ctx, parallel, set.partitions(), func(ctx context.Context, _, p int) error {
		file, err := set.store.Get(ctx, set.fileName(p))
		if err != nil {
			return err
		}
		defer file.Close()
		return local.Put(ctx, set.fileName(p), func(w io.Writer) error {
			_, err := io.Copy(w, file)
			return err
		})
	})
	set.store = local
	return err
}
