package main

import (
	"fmt"
	"strconv"

	"github.com/spf13/cobra"

	"example.com/baton/internal/cli/operator"
	"example.com/baton/internal/cli/settings"
	"example.com/baton/internal/storage/eviction"
)

func newLimitCommand() *cobra.Command {
	cmd := &cobra.Command{
		Use:   "limit DATABASE SIZE",
		Short: "Give a numbered database its own memory limit, or make it a cache",
		Long: `Give a database from 1 to 15 its own memory limit, or with a size of 0 take that away.
At its limit the database refuses writes that add data, and the others go on.

With --evict the database is a cache. It evicts keys at its limit, and whenever one
of its nodes is short of memory. The volatile policies evict only keys that have a
deadline. Without --evict, a database keeps the policy that it has.`,
		Example: "  baton limit 2 500MiB\n  baton limit 1 2GiB --evict allkeys-lru",
		Args:    namedArgs,
	}
	var evicts *eviction.Policy
	cmd.Flags().Func("evict", "the `policy`: allkeys-lru, allkeys-lfu, volatile-lru, volatile-ttl or noeviction", func(name string) error {
		policy, err := eviction.Parse(name)
		evicts = &policy
		return err
	})
	return operate(cmd, func(cmd *cobra.Command, o *operator.Operator, args []string) error {
		database, err := strconv.Atoi(args[0])
		if err != nil {
			return fmt.Errorf("%q is not the number of a database", args[0])
		}
		var size settings.Size
		if err := size.Set(args[1]); err != nil {
			return fmt.Errorf("the limit %q: %w", args[1], err)
		}
		return o.LimitDatabase(cmd.Context(), database, int64(size), evicts)
	})
}
