package main

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"runtime"
	"time"

	"github.com/dustin/go-humanize"
	"github.com/dustin/go-humanize/english"
	"github.com/spf13/cobra"

	"example.com/baton/internal/cli/backup"
	"example.com/baton/internal/cli/operator"
	"example.com/baton/internal/cluster/admin"
)

const defaultParallel, maxParallel = 8, 256

// ballastBytes are held and never touched, so that as much more garbage may gather. A transfer keeps little, and
// would otherwise be collected after every few partitions.
const ballastBytes = 32 << 20

// transferCommand completes a command whose argument is a folder or a bucket.
func transferCommand(cmd *cobra.Command, run func(ctx context.Context, o *operator.Operator, dir string, parallel int) error) *cobra.Command {
	parallel := cmd.Flags().Int("parallel", defaultParallel, "partitions to work on at once")
	cmd.Args = namedArgs
	operate(cmd, func(cmd *cobra.Command, o *operator.Operator, args []string) error {
		if *parallel < 1 || *parallel > maxParallel {
			return fmt.Errorf("--parallel must be from 1 to %d, not %d", maxParallel, *parallel)
		}
		defer runtime.KeepAlive(make([]byte, ballastBytes))
		return run(cmd.Context(), o, args[0], *parallel)
	})
	cmd.ValidArgsFunction = cobra.FixedCompletions(nil, cobra.ShellCompDirectiveFilterDirs)
	return cmd
}

func newBackupCommand() *cobra.Command {
	cmd := &cobra.Command{
		Use:   "backup DEST",
		Short: "Copy a running cluster's data to a folder or a bucket, or verify a copy",
		Long: `Copy every partition to a new folder or S3 path, while the cluster keeps serving.

All partitions are as they were at one moment, near the backup's end. To mark that
moment, writes wait for one round trip from this program to the nodes.`,
		Example: "  baton backup /backups/monday\n  baton backup /backups/monday --verify",
	}
	onlyVerify := cmd.Flags().Bool("verify", false, "check the backup or archive in DEST, and need no cluster")
	return transferCommand(cmd, func(ctx context.Context, o *operator.Operator, dir string, parallel int) error {
		if *onlyVerify {
			b, err := verify(ctx, o, backup.Open, dir, nil, parallel)
			if err == nil {
				b.Close()
			}
			return err
		}
		m, err := showing(o, "backed up", func(p *backup.Progress) (*backup.Manifest, error) {
			return backup.Take(ctx, o.Client, dir, parallel, p)
		})
		switch left, untidy := errors.AsType[backup.LeftoverError](err); {
		case err == nil && m.Stretch != nil: // only the snapshots' keys have been counted
			fmt.Fprintln(o.Out, "backed up about", describeBackup(m))
		case err == nil:
			fmt.Fprintln(o.Out, "backed up", describeBackup(m))
		case ctx.Err() != nil && untidy:
			return fmt.Errorf("interrupted; %w", left)
		case ctx.Err() != nil:
			return errors.New("interrupted; the unfinished backup has been removed")
		}
		return err
	})
}

func newRestoreCommand() *cobra.Command {
	cmd := &cobra.Command{
		Use:   "restore DEST",
		Short: "Create a cluster from a backup or an archive",
		Long: `Verify a backup, create a cluster from it, and wait until that is healthy.

Run it in place of baton init, on any number of new nodes. Consumers keep their
positions: one that is ahead of the backup is told how far to roll back. If it is
interrupted, run it again.

An archive is restored as of its newest mark, or with --at the last before a time.
That undoes a stray FLUSHALL or a bad deploy. With --from, --at also takes a backup
to any later moment, by adding the history that the old cluster still has.`,
		Example: `  baton restore /backups/monday --addr 10.0.1.1:7000,10.0.1.2:7000,10.0.1.3:7000
  baton restore s3://backups/shop --at 2027-01-05T13:54:46Z --addr 10.0.1.1:7000 --nodes 3
  baton restore /backups/monday --from 10.0.0.1:7000 --dry-run
  baton restore /backups/monday --from 10.0.0.1:7000 --at 2027-01-05T13:54:46Z --addr 10.0.1.1:7000 --nodes 3`,
	}
	moment := addMomentFlags(cmd.Flags())
	var init admin.Init
	cmd.Flags().IntVar(&init.Nodes, "nodes", 0, "number of nodes to wait for (default: those in --addr)")
	cmd.Flags().IntVar(&init.Copies, "copies", 0, "copies of each partition (default: as before and at least 3, if there are nodes enough)")
	cmd.Flags().IntVar(&init.MinCopies, "min-copies", 0, "fewest copies on which a write is saved (default: as before and at least 2)")
	return transferCommand(cmd, func(ctx context.Context, o *operator.Operator, dir string, parallel int) error {
		m, err := moment.prepare(ctx, o, dir, parallel)
		if err != nil {
			return err
		}
		defer m.Close()
		if moment.dryRun {
			return nil
		}
		if init, err = completeFor(o, init, m.Init); err != nil {
			return err
		}
		r, err := showing(o, "loaded", func(p *backup.Progress) (*backup.Restored, error) {
			return backup.Restore(ctx, o.Client, m, init, parallel, p)
		})
		if err != nil && ctx.Err() != nil {
			return errors.New("interrupted; run it again to carry on")
		} else if err != nil {
			return err
		}
		fmt.Fprintf(o.Out, "restored it as cluster %s on %s, with %s of each partition\n",
			r.Cluster, english.Plural(len(r.Nodes), "node", ""), english.Plural(r.Copies, "copy", ""))
		if earlier := m.Partitions() - r.Loaded; earlier > 0 {
			fmt.Fprintf(o.Out, "an earlier run had loaded %d of the %d partitions, and those are left as they were\n", earlier, m.Partitions())
		}
		return nil
	})
}

// completeFor fills in a new cluster's description, for the nodes in --addr unless it names more.
func completeFor(o *operator.Operator, init admin.Init, complete func(admin.Init) (admin.Init, error)) (admin.Init, error) {
	listed := len(o.Client.Addrs())
	init.Nodes = cmp.Or(init.Nodes, listed)
	init, err := complete(init)
	if err == nil && init.Nodes < listed {
		err = fmt.Errorf("--nodes is %d, but --addr lists %d", init.Nodes, listed)
	}
	return init, err
}

type opener func(ctx context.Context, dest string, at *backup.Moment, parallel int, progress *backup.Progress) (*backup.Backup, error)

func verify(ctx context.Context, o *operator.Operator, open opener, dest string, at *backup.Moment, parallel int) (*backup.Backup, error) {
	b, err := showing(o, "verified", func(p *backup.Progress) (*backup.Backup, error) { return open(ctx, dest, at, parallel, p) })
	if err != nil {
		return nil, err
	}
	fmt.Fprintln(o.Out, "verified", describeBackup(b.Manifest))
	if b.LatestMs != 0 {
		fmt.Fprintf(o.Out, "the archive has marks from %s to %s\n", backup.FormatTime(b.EarliestMs), backup.FormatTime(b.LatestMs))
	}
	return b, nil
}

func describeBackup(m *backup.Manifest) string {
	total, asOf := m.Total(), m.Began.UTC().Format(time.RFC3339)
	if m.AtMs != 0 {
		asOf = backup.FormatTime(m.AtMs)
	}
	if !m.Marked && m.Source != 0 {
		asOf += ", by each partition's own clock"
	} else if !m.Marked && m.AtMs == 0 {
		asOf += " or later, each partition at its own moment"
	}
	return fmt.Sprintf("%s %s in %s (%s) of cluster %s, as of %s",
		humanize.Comma(total.Keys), english.PluralWord(int(total.Keys), "key", ""), english.Plural(m.Partitions(), "partition", ""),
		humanize.IBytes(uint64(m.StoredBytes())), operator.Printable(m.Cluster), asOf)
}

// showing shows work's progress until it returns.
func showing[T any](o *operator.Operator, verb string, work func(*backup.Progress) (T, error)) (result T, err error) {
	defer o.Progress.Clear()
	var p backup.Progress
	done := make(chan struct{})
	go func() {
		defer close(done)
		result, err = work(&p)
	}()
	for tick := time.Tick(100 * time.Millisecond); ; {
		select {
		case <-done:
			return result, err
		case <-tick:
		}
		line := fmt.Sprintf("%s %d of %d partitions, %s", verb, p.Done.Load(), p.Partitions.Load(), humanize.IBytes(uint64(p.Bytes.Load())))
		if obstacle := p.Obstacle.Load(); obstacle != nil {
			line += "; waiting: " + (*obstacle).Error()
		}
		o.Progress.Show(line)
	}
}
