package backup

import (
	"context"
	"errors"
	"fmt"
	"math/rand/v2"
	"time"

	"example.com/baton/internal/cli/client"
	"example.com/baton/internal/cli/objects"
	"example.com/baton/internal/cluster/admin"
	"example.com/baton/internal/cluster/partmap"
)

// mostRounds is how often a partition's snapshot is taken, if the changes after it keep being trimmed before they are read.
const mostRounds = 3

// Take backs a running cluster up into dest, which must be new or empty, some partitions at once. If it fails it removes its files.
func Take(ctx context.Context, c *client.Client, dest string, parallel int, progress *Progress) (*Manifest, error) {
	began := time.Now()
	store, err := objects.Open(dest)
	if err != nil {
		return nil, err
	}
	c, status, err := findCluster(ctx, c)
	if err != nil {
		return nil, err
	}
	k, m := newMarker(c, status, parallel, progress), newManifest(store, status, began)
	defer k.close()
	return m, m.fill(ctx, func() error {
		err := k.snapshots(ctx, status, m, m.partitions(), true)
		if err == nil {
			err = m.bringToMark(ctx, k)
		}
		if err == nil {
			err = m.noteLevel(ctx, c.Widened(status))
		}
		return err
	})
}

// bringToMark takes a mark, and stores the records between the snapshots and that. A partition that no longer has them is taken again.
func (m *Manifest) bringToMark(ctx context.Context, k *marker) error {
	out := &bundler{store: m.store, prefix: m.Prefix + "records-"}
	for round := 1; ; round++ {
		m.Began = time.Now()
		s, err := k.ship(ctx, m.places(), out)
		m.describe(k.latest)
		if err == nil {
			s.Bundles, err = out.finish(ctx)
		}
		gap, trimmed := errors.AsType[*gapError](err)
		if !trimmed {
			if m.Marked = true; len(s.Bundles) > 0 {
				m.Stretch = &s
			}
			return err
		}
		if round == mostRounds {
			return errors.New("the history is trimmed before a backup can read the changes that are made while it runs: " +
				"keep more history, raise --parallel, or run baton archive, which needs only a second of it")
		}
		out.discard(ctx)
		if err := k.snapshots(ctx, k.latest, m, gap.partitions, true); err != nil {
			return err
		}
	}
}

func findCluster(ctx context.Context, c *client.Client) (*client.Client, *admin.Status, error) {
	c, err := c.OneCluster(ctx, client.IdentityPatience)
	if err != nil {
		return nil, nil, err
	}
	status, err := c.StatusOfAllDatabases(ctx)
	if err == nil && len(status.Partitions) == 0 {
		err = fmt.Errorf("the cluster has no partitions yet: %s", client.Describe(status, nil))
	} else if err == nil && status.CheckLevel() != nil {
		err = lasting{status.CheckLevel()}
	}
	return c, status, err
}

func newManifest(store objects.Store, status *admin.Status, began time.Time) *Manifest {
	m := &Manifest{
		ID: partmap.ID(rand.Uint64() | 1), Cluster: status.Cluster, History: status.History, Began: began,
		Files: make([]File, len(status.Partitions)), store: store,
	}
	m.describe(status)
	return m
}

// describe notes those facts of the cluster that can change.
func (m *Manifest) describe(status *admin.Status) {
	m.Copies, m.MinCopies, m.SkewMs = status.Copies, status.MinCopies, skewMs(status)
	var databases []Database
	for _, used := range status.Databases {
		d := Database{Number: used.Number, MemoryLimit: used.MemoryLimit, Evicts: used.Evicts}
		if f := m.file(m.partitionOf(d)); f != nil {
			d.File = *f
		}
		databases = append(databases, d)
	}
	m.Databases = databases
}

// fill makes a backup, with a function that writes the partitions' files. If it fails it removes them.
func (m *Manifest) fill(ctx context.Context, write func() error) error {
	release, err := m.claim(ctx)
	if err != nil {
		return err
	}
	files := &drafts{Store: m.store}
	m.store = files
	if err = write(); err == nil {
		_ = files.discard(ctx, m.objects()...) // earlier tries, which only take room
		err = ctx.Err()
	}
	if err == nil {
		if err = m.write(ctx, manifestName); err != nil && m.Prefix != "" {
			// The upload may still land, so the place must not pass to another backup.
			return LeftoverError{fmt.Errorf("the backup's files are left in %s, since its manifest may have been stored: %w", m.store.Path(""), err)}
		}
	}
	if err != nil {
		return errors.Join(err, files.discard(ctx), release())
	}
	_ = release() // beside a manifest, a claim means nothing
	return nil
}
