package main

import (
	"github.com/spf13/cobra"

	"example.com/baton/internal/cli/operator"
)

func newUpgradeCommand() *cobra.Command {
	cmd := &cobra.Command{
		Use:   "upgrade",
		Short: "Show how far an upgrade is, or finish it",
		Long: `Show the release of each node and gateway, and what is left to do.

To upgrade, restart the nodes one at a time with the new program, and then the gateways.
They keep to the cluster's format level meanwhile, so any of them can go back.
Then --finish raises the level, which turns on what needs it. That is the only step with
no way back: earlier releases are refused from then on.`,
		Example: "  baton upgrade\n  baton upgrade --finish",
		Args:    cobra.NoArgs,
	}
	finish := cmd.Flags().Bool("finish", false, "raise the format level, if every node and gateway is ready")
	despite := cmd.Flags().StringSlice("despite", nil, "with --finish, pass over the gateways at these `hosts`, which it may cut off")
	return operate(cmd, func(cmd *cobra.Command, o *operator.Operator, _ []string) error {
		if *finish {
			return o.FinishUpgrade(cmd.Context(), *despite...)
		}
		return o.Upgrade(cmd.Context())
	})
}
