package main

import (
	"fmt"
	"strconv"

	"github.com/spf13/cobra"

	"example.com/baton/internal/cli/operator"
	"example.com/baton/internal/cli/settings"
)

func newLimitCommand() *cobra.Command {
	cmd := &cobra.Command{
		Use:   "limit DATABASE SIZE",
		Short: "Give a numbered database its own memory limit",
		Long: `Give a database from 1 to 15 its own memory limit, or with a size of 0 take that away.
At its limit the database refuses writes that add data, and the others go on.`,
		Example: "  baton limit 1 2GiB",
		Args:    namedArgs,
	}
	return operate(cmd, func(cmd *cobra.Command, o *operator.Operator, args []string) error {
		database, err := strconv.Atoi(args[0])
		if err != nil {
			return fmt.Errorf("%q is not the number of a database", args[0])
		}
		var size settings.Size
		if err := size.Set(args[1]); err != nil {
			return fmt.Errorf("the limit %q: %w", args[1], err)
		}
		return o.LimitDatabase(cmd.Context(), database, int64(size))
	})
}
