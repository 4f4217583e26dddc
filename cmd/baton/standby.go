package main

import (
	"bufio"
	"errors"
	"log/slog"

	"github.com/spf13/cobra"

	"example.com/baton/changes"
	"example.com/baton/internal/cli/backup"
	"example.com/baton/internal/cli/client"
	"example.com/baton/internal/cli/lines"
	"example.com/baton/internal/cli/operator"
	"example.com/baton/internal/cli/settings"
)

// betweenRegions gives cmd the connection flags and --peer, and has it call run with a client for each region.
func betweenRegions(cmd *cobra.Command, usage string, run func(own, peer *client.Client) error) *cobra.Command {
	var addrs settings.Addrs
	cmd.Flags().Var(&addrs, "peer", usage)
	conn := addConnectionFlags(cmd.Flags())
	cmd.Args = cobra.NoArgs
	cmd.RunE = func(*cobra.Command, []string) error {
		options, err := conn.options()
		if err != nil {
			return err
		} else if len(addrs) == 0 {
			return errors.New("give --peer: the " + usage)
		}
		own := client.New(options)
		return run(own, own.At(addrs...))
	}
	return cmd
}

func newStandbyCommand() *cobra.Command {
	cmd := &cobra.Command{
		Use:   "standby --peer NODES",
		Short: "Keep a cluster in a second region ready to take over",
		Long: `Keep a cluster in a second region loaded with this one's data, about a second behind.

If the peer's nodes are in no cluster, it makes a standby of them. It runs until it is
stopped, and keeps no files. Run one in each region, with --addr for that region's nodes.
It ships while they are the primary, and after a promotion it fences the former primary.`,
		Example: "  baton standby --addr east1:7000,east2:7000,east3:7000 --peer west1:7000,west2:7000,west3:7000",
	}
	return betweenRegions(cmd, "client addresses of all the other region's nodes", func(own, peer *client.Client) error {
		return backup.Standby(cmd.Context(), own, peer, slog.New(slog.NewTextHandler(cmd.ErrOrStderr(), nil)))
	})
}

func newPromoteCommand() *cobra.Command {
	cmd := &cobra.Command{
		Use:   "promote",
		Short: "Make a standby the primary, accepting possible loss",
		Long: `Make a standby the primary, when the primary's region is lost. This cannot be undone.

It keeps the writes up to the standby's mark, with every transaction whole, and gives
up the later ones. It prints the mark's time, and returns once every partition serves.`,
		Example: "  baton promote --addr west1:7000 --dry-run\n  baton promote --addr west1:7000",
		Args:    cobra.NoArgs,
	}
	acceptTorn := cmd.Flags().Bool("accept-torn", false, "promote a standby that is still loading, with whatever each partition has")
	dryRun := addDryRunFlag(cmd)
	return operate(cmd, func(cmd *cobra.Command, o *operator.Operator, _ []string) error {
		return o.Promote(cmd.Context(), *dryRun, *acceptTorn)
	})
}

func newLostCommand() *cobra.Command {
	cmd := &cobra.Command{
		Use:   "lost --peer NODES",
		Short: "Print the writes that a promotion has given up",
		Long: `Print the changes that the former primary has, and the promoted standby lacks, as
baton follow --json does. Give --addr the former primary, which must be fenced.`,
		Example: "  baton lost --addr east1:7000 --peer west1:7000 > lost.jsonl",
	}
	return betweenRegions(cmd, "client addresses of some of the promoted standby's nodes", func(own, peer *client.Client) error {
		w := bufio.NewWriter(cmd.OutOrStdout())
		err := backup.Lost(cmd.Context(), own, peer, func(e *changes.Event) error {
			for c := range lines.Of(e) {
				if _, err := w.Write(lines.AppendJSON(w.AvailableBuffer(), e, c)); err != nil {
					return err
				}
			}
			return nil
		})
		return errors.Join(err, w.Flush())
	})
}
