package main

import (
	"github.com/spf13/cobra"

	"example.com/baton/internal/cli/operator"
)

func newScrubCommand() *cobra.Command {
	return operate(&cobra.Command{
		Use:   "scrub [NODE...]",
		Short: "Check the nodes' files now, and mend them",
		Long: `Have each node, or those named, read all its files at full speed, one node at a
time. Damage is mended from memory or from other copies. It returns when that is done,
and fails if a node or a file could not be checked. Nodes also do this slowly by themselves.`,
		Example: "  baton scrub\n  baton scrub n3",
	}, func(cmd *cobra.Command, o *operator.Operator, args []string) error {
		return o.Scrub(cmd.Context(), args)
	})
}
