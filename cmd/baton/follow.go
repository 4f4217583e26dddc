package main

import (
	"fmt"
	"log/slog"

	"github.com/spf13/cobra"

	"example.com/baton/changes"
	"example.com/baton/internal/follow"
)

var origins = map[string]changes.Origin{"start": changes.Start, "now": changes.Now, "snapshot": changes.Snapshot}

func newFollowCommand() *cobra.Command {
	var opts follow.Options
	cmd := &cobra.Command{
		Use:   "follow",
		Short: "Print changes as they are saved",
		Long: `Print every partition's changes in order, across role changes, one to a line.

With --position-file or --name it resumes where it stopped, and --from applies
only to partitions that have no position yet.`,
		Example: `  baton follow --from now
  baton follow --until now --json | jq -r 'select(.type == "change") | .key'
  baton follow --prefix seat: --name audit`,
		Args: cobra.NoArgs,
	}
	flags := cmd.Flags()
	from := flags.String("from", "start", "where to begin: start, now or snapshot")
	until := flags.String("until", "", `"now" stops after the changes that are saved already`)
	flags.BoolVar(&opts.JSON, "json", false, "print one JSON object a line")
	flags.IntSliceVar(&opts.Partitions, "partition", nil, "only these partitions")
	flags.StringArrayVar(&opts.Prefixes, "prefix", nil, "only keys that start with this; may be repeated")
	flags.StringVar(&opts.PositionFile, "position-file", "", "resume from this file, and keep it up to date")
	flags.StringVar(&opts.Name, "name", "", "join this named consumer, whose positions the cluster keeps")
	flags.BoolVar(&opts.Resync, "resync", false, "follow every rollback with a snapshot, for a sink that cannot undo")
	conn := addConnectionFlags(flags)
	cmd.RunE = func(cmd *cobra.Command, _ []string) error {
		var known bool
		if opts.From, known = origins[*from]; !known {
			return fmt.Errorf("--from must be start, now or snapshot, not %q", *from)
		}
		if opts.UntilNow = *until == "now"; *until != "" && !opts.UntilNow {
			return fmt.Errorf("--until must be now, not %q", *until)
		}
		login, err := conn.options()
		if err != nil {
			return err
		}
		opts.Addrs, opts.User, opts.Password, opts.TLS = login.Addrs, login.User, login.Password, login.TLS
		opts.Logger = slog.New(slog.NewTextHandler(cmd.ErrOrStderr(), nil))
		return follow.Run(cmd.Context(), opts, cmd.OutOrStdout())
	}
	return cmd
}
