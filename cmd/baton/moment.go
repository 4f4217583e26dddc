package main

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"path/filepath"
	"slices"
	"strings"

	"github.com/spf13/pflag"

	"example.com/baton/internal/cli/backup"
	"example.com/baton/internal/cli/operator"
	"example.com/baton/internal/cli/settings"
)

// moment is the flags with which restore goes to a time after its backup.
type moment struct {
	at, occurrence, into string
	from                 settings.Addrs
	dryRun, acceptUneven bool
}

func addMomentFlags(flags *pflag.FlagSet) *moment {
	w := new(moment)
	flags.StringVar(&w.at, "at", "", "restore the data as of this time, such as 2027-01-05T13:54:46.250Z, or Unix milliseconds")
	flags.StringVar(&w.occurrence, "occurrence", "", "first or last: which is meant if --at came twice, because the clocks were set back")
	flags.Var(&w.from, "from", "client addresses of some nodes of the cluster that has the history since the backup")
	flags.StringVar(&w.into, "into", "", "new folder for the backup as of --at (default: beside DEST)")
	flags.BoolVar(&w.dryRun, "dry-run", false, "create no cluster: say how far back --from can go and, with --at, only write that folder")
	flags.BoolVar(&w.acceptUneven, "accept-uneven", false, "with --from: go to --at by each partition's own clock, though a write may be kept without one from just before, or though a recovery may have given up a database")
	return w
}

// prepare returns the verified backup that is to be restored.
func (w *moment) prepare(ctx context.Context, o *operator.Operator, dir string, parallel int) (*backup.Backup, error) {
	atMs, err := backup.ParseTime(w.at)
	switch {
	case w.at != "" && err != nil:
		return nil, fmt.Errorf("--at: %w", err)
	case w.into != "" && len(w.from) == 0:
		return nil, errors.New("--into needs --from and --at")
	case w.acceptUneven && len(w.from) == 0:
		return nil, errors.New("--accept-uneven needs --from and --at")
	case w.occurrence != "" && w.occurrence != backup.First && w.occurrence != backup.Last:
		return nil, fmt.Errorf("--occurrence must be first or last, not %q", w.occurrence)
	case w.at == "" && (w.into != "" || w.occurrence != "" || len(w.from) > 0 && !w.dryRun):
		return nil, errors.New("give the time to restore to with --at, or ask how far back it can be with --from and --dry-run")
	}
	if len(w.from) > 0 {
		return w.bringForward(ctx, o, dir, atMs, parallel)
	}
	open := func(ctx context.Context, dest string, at *backup.Moment, parallel int, p *backup.Progress) (*backup.Backup, error) {
		return backup.OpenToRestore(ctx, dest, at, o.Client.Addrs(), parallel, p)
	}
	if w.dryRun {
		open = backup.Open
	}
	if w.at == "" {
		return verify(ctx, o, open, dir, nil, parallel)
	}
	return verify(ctx, o, open, dir, &backup.Moment{Ms: atMs, Occurrence: w.occurrence}, parallel)
}

// bringForward is prepare with the history of a running cluster.
func (w *moment) bringForward(ctx context.Context, o *operator.Operator, dir string, atMs int64, parallel int) (*backup.Backup, error) {
	if w.at != "" && w.into == "" && strings.Contains(dir, "://") {
		return nil, errors.New("with a bucket, --from needs --into: a place for the backup as of --at")
	}
	m, err := verify(ctx, o, backup.Open, dir, nil, parallel)
	if err != nil {
		return nil, err
	}
	defer m.Close()
	whole, err := filepath.Abs(dir)
	if err != nil {
		return nil, err
	}
	into := cmp.Or(w.into, whole+"-at-"+strings.NewReplacer("-", "", ":", "").Replace(backup.FormatTime(atMs))+w.occurrence)
	// A second run need not reach the old cluster, unless it names other addresses.
	source := o.Client.At(w.from...)
	earlier, err := backup.ReadManifest(ctx, into)
	again := err == nil && earlier.Source == m.ID && earlier.AtMs == atMs && earlier.Occurrence == w.occurrence
	if again && !earlier.Marked && !w.acceptUneven {
		return nil, fmt.Errorf("%s may have a write without its cause, or lack a database: remove that folder to have the moment checked, or take that risk with --accept-uneven", into)
	}
	if again && slices.Equal(earlier.From, source.Addrs()) {
		return verify(ctx, o, backup.Open, into, nil, parallel)
	}
	reach, err := showing(o, "checked", func(p *backup.Progress) (*backup.Reach, error) {
		return m.Reach(ctx, source, parallel, p)
	})
	if err != nil {
		return nil, fmt.Errorf("the history at --from cannot bring this backup forward: %w", err)
	}
	if again && earlier.Cluster != reach.Cluster() {
		return nil, fmt.Errorf("%s was made from the history of cluster %s, and --from is cluster %s: remove that folder, or name another with --into",
			into, earlier.Cluster, reach.Cluster())
	} else if again {
		return verify(ctx, o, backup.Open, into, nil, parallel)
	}
	fmt.Fprintf(o.Out, "it can be restored as of any moment from %s to %s\n", backup.FormatTime(reach.EarliestMs), backup.FormatTime(reach.LatestMs))
	if w.at == "" {
		return m, nil // for a dry run
	}
	written, err := showing(o, "replayed", func(p *backup.Progress) (*backup.Manifest, error) {
		return reach.Forward(ctx, backup.Moment{Ms: atMs, Occurrence: w.occurrence}, w.acceptUneven, into, parallel, p)
	})
	if err != nil {
		return nil, err
	}
	fmt.Fprintf(o.Out, "wrote %s, to %s\n", describeBackup(written), into)
	for _, n := range reach.DoubtfulCaches() {
		fmt.Fprintf(o.Out, "database %d will evict nothing, since its policy or limit has changed since the backup: set them with baton limit\n", n)
	}
	return verify(ctx, o, backup.Open, into, nil, parallel)
}
