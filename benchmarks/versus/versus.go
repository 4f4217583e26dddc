// Package versus finds the highest load that Baton and Valkey Cluster each hold
// with p99 at or under 10 ms, on the same cores, and prints a Markdown table.
package versus

import (
	"context"
	"errors"
	"fmt"
	"regexp"
	"slices"
	"strings"
	"time"

	"github.com/spf13/cobra"
	"github.com/spf13/pflag"

	"example.com/baton/benchmarks/rig"
)

var (
	flags = pflag.NewFlagSet("versus", pflag.ContinueOnError)

	pattern     = flags.String("cases", "", "regular expression for whole names of cases (default: all but the wide-.* ones)")
	list        = flags.Bool("list", false, "list the cases")
	repeats     = flags.Int("repeats", 5, "measured runs of each system, each on a fresh cluster")
	duration    = flags.Duration("duration", 10*time.Second, "length of a measured run")
	glance      = flags.Duration("search-duration", 2*time.Second, "length of a run while searching")
	steps       = flags.Int("search-steps", 6, "runs at each depth of pipeline while searching")
	depths      = flags.IntSlice("pipelines", []int{16, 32, 64}, "depths to try in the pipelined cases")
	shards      = flags.IntSlice("shards", []int{2, 3, 6}, "numbers of Valkey shards to try")
	durable     = flags.Bool("durable", true, "measure Valkey that syncs each write on three copies")
	volatile    = flags.Bool("volatile", false, "also measure Valkey with no durability")
	given       = flags.StringToInt("connections", nil, "connections for cases, as mixed=512,writes=256, in place of a search; all=N is for the rest")
	rate        = flags.Float64("rate", 0, "offer so many operations a second, in place of all that the given connections can send")
	threads     = flags.Int("threads", 0, "threads of the load (default: to suit its cores)")
	backOff     = flags.Bool("back-off", false, "lower the given connections too, until a run is within the limit")
	alone       = flags.StringArray("alone", nil, "cores for one Baton node, to measure in place of the clusters; repeat it to compare")
	gateway     = flags.Int("gateway", 0, "also measure Baton through a gateway of so many workers, on cores of its own")
	direct      = flags.Bool("direct", true, "with --gateway, also measure Baton without one")
	gatewayCore = flags.Int("gateway-core", 20, "the first of the gateway's cores")
	pem         = flags.String("tls", "", "also measure Baton over TLS, with the key and self-signed certificate for 127.0.0.1 in this PEM file")
	quick       = flags.Bool("quick", false, "default to a short search, 3 shards and one run of 3 s")
)

var quickDefaults = map[string]string{
	"repeats": "1", "duration": "3s", "search-duration": "1s", "search-steps": "3", "pipelines": "32", "shards": "3",
}

// Command returns the benchmark.
func Command() *cobra.Command {
	return rig.Benchmark{Name: "versus", Short: "Find the highest load that Baton and Valkey each hold with p99 within 10 ms", Flags: flags, Nodes: 3, Valkey: true, Run: run}.Command()
}

// setDefaults sets the flags that the command line has not.
func setDefaults(flags *pflag.FlagSet, values map[string]string) error {
	for name, value := range values {
		if flags.Changed(name) {
			continue
		}
		if err := flags.Set(name, value); err != nil {
			return err
		}
	}
	return nil
}

func run(ctx context.Context, r *rig.Rig) error {
	if *quick {
		if err := setDefaults(flags, quickDefaults); err != nil {
			return err
		}
	}
	cases, err := chooseCases(allCases())
	if err != nil {
		return err
	}
	if *list {
		for _, c := range cases {
			fmt.Printf("%-24s %s\n", c.name, c.workload)
		}
		return nil
	}
	_, err = tabulate(ctx, r, cases)
	return err
}

func chooseCases(all []benchCase) ([]benchCase, error) {
	chosen, err := regexp.Compile("^(" + *pattern + ")$")
	if err != nil {
		return nil, err
	}
	cases := slices.DeleteFunc(all, func(c benchCase) bool {
		if *pattern == "" {
			return !*list && strings.HasPrefix(c.name, "wide-")
		}
		return !chosen.MatchString(c.name)
	})
	if len(cases) == 0 {
		return nil, fmt.Errorf("no case matches %q", *pattern)
	}
	return cases, nil
}

// tabulate measures some cases and prints their table. It returns the rows.
func tabulate(ctx context.Context, r *rig.Rig, cases []benchCase) (rows []*entry, _ error) {
	if *repeats < 1 || *steps < 1 || slices.Min(*depths) < 1 || slices.Min(*shards) < 1 {
		return nil, errors.New("repeats, steps, pipelines and shards must be positive")
	}
	systems, err := chooseSystems(r)
	if err != nil {
		return nil, err
	}
	if err := giveConnections(cases, *given); err != nil {
		return nil, err
	}
	fmt.Printf("%s Medians of %d runs of %v; times in ms.\n\n", r, *repeats, *duration)
	rig.Header("Case", "System", "Ops/s", "Worst run", "Best run", "Ratio", "Read p99", "Write p50", "Write p99", "Lag p99", "Cores busy",
		"Processor µs an op", "Context switches an op", "Syncs an op", "Disk bytes an op", "Connections × pipeline")
	for _, group := range rig.Runs(cases, benchCase.data) {
		table, err := compare(ctx, r, group, systems)
		if err != nil {
			return nil, fmt.Errorf("%s: %w", group[0].name, err)
		}
		for _, entries := range table {
			for _, e := range entries {
				e.print(entries[0])
			}
			rows = append(rows, entries...)
		}
	}
	return rows, nil
}

func chooseSystems(r *rig.Rig) (systems []rig.System, _ error) {
	for _, cpus := range *alone {
		systems = append(systems, r.LoneBatons(cpus)...)
	}
	if len(*alone) > 0 {
		return systems, nil
	}
	if *durable {
		systems = r.Valkeys(rig.Durable, *shards...)
	}
	if *volatile {
		systems = append(systems, r.Valkeys(rig.Volatile, *shards...)...)
	}
	if *direct || *gateway == 0 {
		systems = append(systems, r.Batons()...)
	}
	if *gateway > 0 {
		for _, s := range r.Batons() {
			systems = append(systems, s.ThroughGateway(rig.Cores{First: *gatewayCore, Count: *gateway}))
		}
	}
	if *pem == "" {
		return systems, nil
	}
	secured, err := r.BatonsOverTLS(*pem)
	return append(systems, secured...), err
}
