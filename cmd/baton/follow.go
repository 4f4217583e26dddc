package main

import (
	"errors"
	"fmt"
	"log/slog"
	"slices"

	"github.com/spf13/cobra"

	"example.com/baton/changes"
	"example.com/baton/internal/cli/client"
	"example.com/baton/internal/cli/follow"
	"example.com/baton/internal/cli/settings"
	"example.com/baton/internal/cluster/admin"
	"example.com/baton/internal/storage/history"
)

var origins = map[string]changes.Origin{"start": changes.Start, "now": changes.Now, "snapshot": changes.Snapshot}

func newFollowCommand() *cobra.Command {
	var opts follow.Options
	cmd := &cobra.Command{
		Use:   "follow [-- PROGRAM [ARGUMENT...]]",
		Short: "Print changes as they are saved, or send them to a sink",
		Long: `Print every partition's changes in order, across role changes, one to a line.
It follows database 0, unless --database names others.

With --position-file or --name it resumes where it stopped, and --from applies
only to partitions that have no position yet.

It can send JSON lines to Kafka, an HTTP endpoint or a program instead, and then
saves only the positions of what that has accepted. A program reads each batch,
which ends with {"type":"batch","number":N}, and prints "ack N".

With --redis it keeps a Redis or Valkey equal to the cluster, as a way back.
Only its own user may write there, and Redis must be empty, or sealed by an import.`,
		Example: `  baton follow --from now
  baton follow --until now --json | jq -r 'select(.type == "change") | .key'
  baton follow --prefix seat: --name audit
  baton follow --name export --kafka 127.0.0.1:9092 --kafka-topic changes
  baton follow --name hook --http http://127.0.0.1:8080/changes
  baton follow --name back --from now --redis redis://baton@10.0.0.9:6379
  baton follow --name store -- python3 store.py`,
		Args: func(cmd *cobra.Command, args []string) error {
			if cmd.ArgsLenAtDash() == 0 {
				return nil
			}
			return cobra.NoArgs(cmd, args)
		},
	}
	flags := cmd.Flags()
	from := flags.String("from", "start", "where to begin: start, now or snapshot")
	until := flags.String("until", "", `"now" stops after the changes that are saved already`)
	flags.BoolVar(&opts.JSON, "json", false, "print one JSON object a line")
	flags.IntSliceVar(&opts.Databases, "database", nil, "these databases, and not just database 0")
	flags.IntSliceVar(&opts.Partitions, "partition", nil, "only these partitions of database 0")
	flags.StringArrayVar(&opts.Prefixes, "prefix", nil, "only keys that start with this; may be repeated")
	accept := flags.StringSlice("accept", nil, "later ops and types that the reader handles: overwrite, cut, touch-fields, expire-fields, rename, evict, stream")
	flags.StringVar(&opts.PositionFile, "position-file", "", "resume from this file, and keep it up to date")
	flags.StringVar(&opts.Name, "name", "", "join this named consumer, whose positions the cluster keeps")
	flags.TextVar(&opts.IfUnsure, "if-unsure", changes.Unsure, "with --from now, the `past` of a name that a restore may have lost: refuse, new or lost")
	flags.BoolVar(&opts.Resync, "resync", false, "follow every rollback with a snapshot, for a sink that cannot undo")
	flags.BoolVar(&opts.Transactions, "transactions", false, "name the transaction across partitions that each change belongs to, if any")
	flags.DurationVar(&opts.StallLimit, "stall-limit", changes.DefaultStallLimit, "with --name, give up the partitions after this long without progress")
	flags.Var((*settings.Addrs)(&opts.Peers), "peer", "client addresses of some of the standby's nodes, to follow a promotion")
	sink := addSinkFlags(flags)
	conn := addConnectionFlags(flags)
	cmd.RunE = func(cmd *cobra.Command, program []string) (err error) {
		var known bool
		if opts.From, known = origins[*from]; !known {
			return fmt.Errorf("--from must be start, now or snapshot, not %q", *from)
		}
		if opts.UntilNow, err = untilNow(*until); err != nil {
			return err
		}
		for _, name := range *accept {
			if err := opts.AcceptByName(name); err != nil {
				return fmt.Errorf("--accept: %w", err)
			}
		}
		login, err := conn.options()
		if err != nil {
			return err
		}
		reach(&opts.Config, login, cmd)
		if err := sink.open(&opts, program, cmd); err != nil {
			return err
		}
		if cmd.Flags().Changed("redis") {
			return client.Advise(sink.goBack(cmd.Context(), opts))
		}
		err = follow.Run(cmd.Context(), opts, cmd.OutOrStdout())
		if errors.As(err, new(*changes.UnsureError)) {
			return fmt.Errorf("%w: say which, with --if-unsure new or lost; once the lost names are back, baton forget --lost ends this question", err)
		}
		return client.Advise(err)
	}
	return cmd
}

// reach tells a consumer how to reach the cluster, and where to report that it cannot.
func reach(cfg *changes.Config, login client.Options, cmd *cobra.Command) {
	cfg.Addrs, cfg.User, cfg.Password, cfg.TLS = login.Addrs, login.User, login.Password, login.TLS
	cfg.CurrentTLS, cfg.CurrentPassword = login.CurrentTLS, login.CurrentPassword
	cfg.Logger = slog.New(slog.NewTextHandler(cmd.ErrOrStderr(), nil))
}

func newForgetCommand() *cobra.Command {
	cmd := &cobra.Command{
		Use:   "forget CONSUMER",
		Short: "Remove a named consumer and its positions",
		Long: `Remove a named consumer and its positions, which frees any history that it holds.
Stop its processes first: it is refused while one runs, unless that has stalled.

After a restore or a recovery, an unknown name that starts from now must say
whether it is new or was lost. With --lost in place of a name, the lost names
that have not come back are given up, and every unknown name is new.`,
		Example: "  baton forget audit\n  baton forget --lost",
	}
	lost := cmd.Flags().Bool("lost", false, "give up the names that restores and recoveries have lost")
	cmd.Args = func(cmd *cobra.Command, args []string) error {
		switch {
		case !*lost:
			return namedArgs(cmd, args)
		case len(args) > 0:
			return errors.New("give a name or --lost, not both")
		}
		return nil
	}
	databases := cmd.Flags().IntSlice("database", nil, "only from these databases, as a user that is limited to some must say")
	conn := addConnectionFlags(cmd.Flags())
	cmd.RunE = func(cmd *cobra.Command, args []string) error {
		login, err := conn.options()
		if err != nil {
			return err
		}
		cfg := changes.Config{Databases: *databases}
		reach(&cfg, login, cmd)
		if *lost {
			if err := changes.ForgetLost(cmd.Context(), cfg); err != nil {
				return err
			}
			_, err = fmt.Fprintln(cmd.OutOrStdout(), "forgot the lost names")
			return err
		}
		status, err := client.New(login).Status(cmd.Context())
		if err != nil {
			return err
		}
		cfg.Name = args[0]
		if history.IsArchiveName(cfg.Name) && len(cfg.Databases) == 0 {
			if err := client.New(login).Persist(cmd.Context(), admin.Request{Op: admin.OpForgetArchive, Archive: cfg.Name}, nil, func() {}); err != nil {
				return err
			}
		}
		// A partition that is down may hold a name that the status lacks.
		if status.Complete && !slices.ContainsFunc(status.Consumers, func(c admin.Consumer) bool { return c.Name == cfg.Name }) {
			return fmt.Errorf("there is no consumer %q: baton status lists them", cfg.Name)
		}
		if err := changes.Forget(cmd.Context(), cfg); err != nil {
			return err
		}
		_, err = fmt.Fprintf(cmd.OutOrStdout(), "forgot %q\n", cfg.Name)
		return err
	}
	return cmd
}
