package main

import (
	"bufio"
	"context"
	"fmt"
	"strconv"
	"strings"
	"time"

	"github.com/spf13/cobra"

	"example.com/baton/internal/cli/client"
	"example.com/baton/internal/cli/operator"
	"example.com/baton/internal/cluster/admin"
)

const carriesOn = `

It shows progress and returns when done. If it is interrupted the cluster carries
on, and it can be run again.`

// statusPatience keeps a frozen node from holding up a status, which is most wanted just then.
const statusPatience = 200 * time.Millisecond

// operate gives cmd the connection flags, and has it call run with an operator.
func operate(cmd *cobra.Command, run func(cmd *cobra.Command, o *operator.Operator, args []string) error) *cobra.Command {
	conn := addConnectionFlags(cmd.Flags())
	cmd.RunE = func(cmd *cobra.Command, args []string) error {
		options, err := conn.options()
		if err != nil {
			return err
		}
		c := client.New(options)
		switch cmd.Name() {
		case "init", "restore", "backup": // these check their addresses themselves, if they use them
		case "status":
			c, err = c.OneCluster(cmd.Context(), statusPatience)
		default:
			c, err = c.OneCluster(cmd.Context(), client.IdentityPatience)
		}
		if err != nil {
			return err
		}
		return run(cmd, &operator.Operator{
			Client: c, In: bufio.NewReader(cmd.InOrStdin()), Out: cmd.OutOrStdout(), Progress: operator.NewProgress(cmd.ErrOrStderr()),
		}, args)
	}
	cmd.ValidArgsFunction = func(cmd *cobra.Command, args []string, _ string) (names []cobra.Completion, _ cobra.ShellCompDirective) {
		// Words of the usage line name the arguments.
		if usage := strings.Fields(cmd.Use)[1:]; len(args) < len(usage) && usage[len(args)] == "NODE" {
			names = nodeNames(cmd.Context(), conn)
		}
		return names, cobra.ShellCompDirectiveNoFileComp
	}
	return cmd
}

// nodeNames is for completion, which has nowhere to show an error.
func nodeNames(ctx context.Context, conn *connection) (names []string) {
	options, err := conn.options()
	if err != nil {
		return nil
	}
	status, err := client.New(options).Status(ctx)
	if err != nil {
		return nil
	}
	for _, n := range status.Nodes {
		names = append(names, n.Name)
	}
	return names
}

func addDryRunFlag(cmd *cobra.Command) *bool {
	return cmd.Flags().Bool("dry-run", false, "say what would be done, and do nothing")
}

func newStatusCommand() *cobra.Command {
	cmd := &cobra.Command{
		Use:   "status",
		Short: "Show the nodes, the partitions and the consumers",
		Long: `Show the nodes, why any partition is not serving, the consumers' lag and recent
role changes. It succeeds whenever a node answers, healthy or not.`,
		Example: `  baton status
  baton status --json | jq -e .healthy`,
		Args: cobra.NoArgs,
	}
	asJSON := cmd.Flags().Bool("json", false, "print everything, as one JSON object")
	return operate(cmd, func(cmd *cobra.Command, o *operator.Operator, _ []string) error {
		return o.Status(cmd.Context(), *asJSON)
	})
}

// replan makes cmd send op, about the node that its argument names if it has one.
func replan(op admin.Op, cmd *cobra.Command) *cobra.Command {
	dryRun := addDryRunFlag(cmd)
	return operate(cmd, func(cmd *cobra.Command, o *operator.Operator, args []string) error {
		req := admin.Request{Op: op, DryRun: *dryRun}
		if len(args) > 0 {
			req.Node = args[0]
		}
		return o.Replan(cmd.Context(), req)
	})
}

func newDrainCommand() *cobra.Command {
	return replan(admin.OpDrain, &cobra.Command{
		Use:     "drain NODE",
		Short:   "Move all copies off a node",
		Long:    "Move all copies off a node. It stays in the cluster, and holds none until it is undrained." + carriesOn,
		Example: "  baton drain n3 --dry-run\n  baton drain n3",
		Args:    namedArgs,
	})
}

func newUndrainCommand() *cobra.Command {
	return replan(admin.OpUndrain, &cobra.Command{
		Use:     "undrain NODE",
		Short:   "Give a drained node its share again",
		Long:    "Give a drained node its share of copies again." + carriesOn,
		Example: "  baton undrain n3",
		Args:    namedArgs,
	})
}

func newRebalanceCommand() *cobra.Command {
	return replan(admin.OpRebalance, &cobra.Command{
		Use:     "rebalance",
		Short:   "Even out actives and copies",
		Long:    "Even out actives and copies over the nodes, with few moves." + carriesOn,
		Example: "  baton rebalance --dry-run\n  baton rebalance",
		Args:    cobra.NoArgs,
	})
}

func newMoveCommand() *cobra.Command {
	cmd := &cobra.Command{
		Use:     "move PARTITION NODE",
		Short:   "Make a node a partition's active",
		Long:    "Make a node a partition's active. If it holds no copy, it gets one in place of another node's." + carriesOn,
		Example: "  baton move 17 n2\n  baton move 17 n5 --from n0",
		Args:    namedArgs,
	}
	from := cmd.Flags().String("from", "", "the node that gives up its copy, if one must")
	dryRun := addDryRunFlag(cmd)
	return operate(cmd, func(cmd *cobra.Command, o *operator.Operator, args []string) error {
		partition, err := strconv.ParseUint(args[0], 10, 16)
		if err != nil {
			return fmt.Errorf("%q is not a partition's number", args[0])
		}
		return o.Replan(cmd.Context(), admin.Request{Op: admin.OpMove, Partition: int(partition), Node: args[1], From: *from, DryRun: *dryRun})
	})
}

func newRemoveCommand() *cobra.Command {
	cmd := &cobra.Command{
		Use:     "remove NODE",
		Short:   "Take a node out of the cluster for good",
		Long:    "Take a node out of the cluster for good. One that is up is drained first." + carriesOn,
		Example: "  baton remove n3",
		Args:    namedArgs,
	}
	dryRun := addDryRunFlag(cmd)
	return operate(cmd, func(cmd *cobra.Command, o *operator.Operator, args []string) error {
		return o.Remove(cmd.Context(), args[0], *dryRun)
	})
}

func newRecoverCommand() *cobra.Command {
	cmd := &cobra.Command{
		Use:   "recover",
		Short: "Restart partitions whose nodes are gone, accepting possible loss",
		Long: `Restart partitions that wait for nodes which will never return.

This can lose acknowledged writes, so it says what is at stake and asks first.
A cluster needs it only after losing more than it is built to survive: if the
missing nodes can be started, start them instead.

It takes about ten seconds, in which nodes that are only cut off stop serving.
A node that returns sets aside the writes that were given up: see baton orphans.`,
		Example: "  baton recover --dry-run\n  baton recover",
		Args:    cobra.NoArgs,
	}
	yes := cmd.Flags().Bool("yes", false, "accept the loss without being asked")
	acceptTorn := cmd.Flags().Bool("accept-torn", false, "go on though transactions across partitions keep only some of their parts")
	keep := cmd.Flags().StringSlice("keep", nil, "where copies are rivals, keep those on these `nodes`")
	dryRun := addDryRunFlag(cmd)
	return operate(cmd, func(cmd *cobra.Command, o *operator.Operator, _ []string) error {
		return o.Recover(cmd.Context(), operator.Recovery{Keep: *keep, DryRun: *dryRun, Yes: *yes, AcceptTorn: *acceptTorn})
	})
}

// namedArgs wants the arguments that the usage line names.
func namedArgs(cmd *cobra.Command, args []string) error {
	if len(args) != len(strings.Fields(cmd.Use))-1 {
		return fmt.Errorf("usage: %s", cmd.UseLine())
	}
	return nil
}
