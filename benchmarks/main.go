// Command benchmarks measures Baton on real processes that it starts itself. It needs Linux.
// docs/benchmarking.md explains each benchmark.
package main

import (
	"context"
	"os"
	"os/signal"
	"syscall"

	"github.com/spf13/cobra"

	"example.com/baton/benchmarks/archive"
	"example.com/baton/benchmarks/checkouts"
	"example.com/baton/benchmarks/crashes"
	"example.com/baton/benchmarks/drills"
	"example.com/baton/benchmarks/examples"
	"example.com/baton/benchmarks/failover"
	"example.com/baton/benchmarks/fleet"
	"example.com/baton/benchmarks/follow"
	"example.com/baton/benchmarks/heavy"
	"example.com/baton/benchmarks/large"
	"example.com/baton/benchmarks/longlived"
	"example.com/baton/benchmarks/messages"
	"example.com/baton/benchmarks/moving"
	"example.com/baton/benchmarks/proxies"
	"example.com/baton/benchmarks/seats"
	"example.com/baton/benchmarks/soak"
	"example.com/baton/benchmarks/streams"
	"example.com/baton/benchmarks/surge"
	"example.com/baton/benchmarks/upgrade"
	"example.com/baton/benchmarks/versus"
)

func main() {
	root := &cobra.Command{Use: "benchmarks", Short: "Measure Baton on clusters of real processes", SilenceUsage: true}
	root.CompletionOptions.DisableDefaultCmd = true
	root.AddCommand(failover.Command(), proxies.Command(), versus.Command(), versus.Onsale(), seats.Command(), soak.Command(), streams.Command(), heavy.Command(), follow.Command(), examples.Command(), drills.Operations(), drills.Storms(), longlived.Command(), moving.Command())
	root.AddCommand(large.Command(), messages.Command(), messages.Invalidations(), surge.Command(), upgrade.Command(), upgrade.Rolling(), crashes.Command())
	root.AddCommand(archive.Command(), checkouts.Command(), fleet.Relay(), fleet.Lone(), fleet.Shoppers())
	ctx, stop := signal.NotifyContext(context.Background(), os.Interrupt, syscall.SIGTERM)
	err := root.ExecuteContext(ctx)
	if stop(); err != nil {
		os.Exit(1)
	}
}
