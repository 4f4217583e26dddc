// Command baton-sim runs seeds of the simulator. Build it with -tags invariants.
package main

import (
	"fmt"
	"io"
	"maps"
	"os"
	"runtime"
	"runtime/debug"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/spf13/cobra"

	"example.com/baton/internal/testing/simulation"
)

func main() {
	debug.SetGCPercent(400) // a seed keeps little and allocates much
	if err := newCommand().Execute(); err != nil {
		fmt.Fprintln(os.Stderr, "baton-sim:", err)
		os.Exit(1)
	}
}

type search struct {
	family                string
	from, count           uint64
	parallel, maxFailures uint
	trace                 bool
}

func newCommand() *cobra.Command {
	var s search
	cmd := &cobra.Command{
		Use:           "baton-sim",
		Short:         "Run Baton on simulated machines with seeded faults, and check its promises",
		Args:          cobra.NoArgs,
		SilenceUsage:  true,
		SilenceErrors: true,
		RunE:          func(cmd *cobra.Command, _ []string) error { return s.run(cmd.OutOrStdout()) },
	}
	flags := cmd.Flags()
	flags.StringVar(&s.family, "family", string(simulation.Cluster), "cluster: whole nodes under load; gateway: the same, with gateways; transactions: that, with transactions across slots; queues: that, on Redis streams; sweeps: transactions amid scans, flushes and short lifetimes; messages: the same, with publishers and subscribers too; databases: that, with databases above 0; caches: that, with client tracking and eviction; pipelines: dense pipelines of plain commands through gateways; leases: actives are replaced while they hold leases; refills: disks are slow while spares are filled; recovery: voters lose their maps, and an operator runs baton recover; floors: two nodes of a set start on old disks; votes: the Raft group alone; membership: the same, around changes of voters")
	flags.Uint64Var(&s.from, "from", 1, "the first seed")
	flags.Uint64Var(&s.count, "count", 100, "how many seeds to run")
	flags.UintVar(&s.parallel, "parallel", uint(runtime.GOMAXPROCS(0)), "how many to run at once")
	flags.UintVar(&s.maxFailures, "max-failures", 10, "stop after this many seeds have failed")
	flags.BoolVar(&s.trace, "trace", false, "print the faults, the maps and the nodes' logs, one seed at a time")
	return cmd
}

func (s *search) run(out io.Writer) error {
	if min(s.count, uint64(s.parallel), uint64(s.maxFailures)) == 0 {
		return fmt.Errorf("--count, --parallel and --max-failures must be at least 1")
	}
	var trace io.Writer
	if s.trace {
		trace, s.parallel = out, 1
	}
	var (
		taken       atomic.Uint64
		workers     sync.WaitGroup
		mu          sync.Mutex
		ran, failed uint
		total       = simulation.Counts{}
		began       = time.Now()
	)
	for range s.parallel {
		workers.Go(func() {
			for n := taken.Add(1); n <= s.count; n = taken.Add(1) {
				result := simulation.Run(simulation.Family(s.family), s.from+n-1, trace)
				mu.Lock()
				for what, times := range result.Counts {
					total[what] += times
				}
				if ran++; result.Err != nil {
					fmt.Fprintf(out, "FAIL %v\n\n", result.Err)
					if failed++; failed >= s.maxFailures {
						taken.Store(s.count)
					}
				}
				mu.Unlock()
			}
		})
	}
	workers.Wait()
	for _, what := range slices.Sorted(maps.Keys(total)) {
		fmt.Fprintf(out, "%12d %s\n", total[what], what)
	}
	fmt.Fprintf(out, "%d seeds in %v: %d failed\n", ran, time.Since(began).Round(time.Millisecond), failed)
	if failed > 0 {
		return fmt.Errorf("%d seeds failed", failed)
	}
	return nil
}
