// Command versus finds the highest load that Baton and Valkey Cluster each hold
// with p99 at or under 10 ms, on the same cores, and prints a Markdown table.
package main

import (
	"context"
	"errors"
	"fmt"
	"regexp"
	"slices"
	"strings"
	"time"

	"github.com/dustin/go-humanize"
	"github.com/spf13/pflag"

	"example.com/baton/benchmarks/internal/rig"
	"example.com/baton/internal/bench"
	"example.com/baton/internal/bench/load"
)

var (
	pattern  = pflag.String("cases", "", "regular expression for whole names of cases (default: all but the wide-.* ones)")
	list     = pflag.Bool("list", false, "list the cases")
	repeats  = pflag.Int("repeats", 5, "measured runs of each system, each on a fresh cluster")
	duration = pflag.Duration("duration", 10*time.Second, "length of a measured run")
	glance   = pflag.Duration("search-duration", 2*time.Second, "length of a run while searching")
	steps    = pflag.Int("search-steps", 6, "runs at each depth of pipeline while searching")
	depths   = pflag.IntSlice("pipelines", []int{16, 32, 64}, "depths to try in the pipelined cases")
	shards   = pflag.IntSlice("shards", []int{2, 3, 6}, "numbers of Valkey shards to try")
	volatile = pflag.Bool("volatile", false, "also measure Valkey with no durability")
	quick    = pflag.Bool("quick", false, "default to a short search, 3 shards and one run of 3 s")
)

var quickDefaults = map[string]string{
	"repeats": "1", "duration": "3s", "search-duration": "1s", "search-steps": "3", "pipelines": "32", "shards": "3",
}

func main() { rig.Main(3, run) }

func run(ctx context.Context, r *rig.Rig) error {
	for name, value := range quickDefaults {
		if *quick && !pflag.CommandLine.Changed(name) {
			if err := pflag.Set(name, value); err != nil {
				return err
			}
		}
	}
	if *repeats < 1 || *steps < 1 || slices.Min(*depths) < 1 || slices.Min(*shards) < 1 {
		return errors.New("repeats, steps, pipelines and shards must be positive")
	}
	chosen, err := regexp.Compile("^(" + *pattern + ")$")
	if err != nil {
		return err
	}
	cases := slices.DeleteFunc(allCases(), func(c benchCase) bool {
		if *pattern == "" {
			return !*list && strings.HasPrefix(c.name, "wide-")
		}
		return !chosen.MatchString(c.name)
	})
	if len(cases) == 0 {
		return fmt.Errorf("no case matches %q", *pattern)
	}
	if *list {
		for _, c := range cases {
			fmt.Printf("%-24s %s\n", c.name, c.workload)
		}
		return nil
	}
	systems := r.Valkeys(rig.Durable, *shards...)
	if *volatile {
		systems = append(systems, r.Valkeys(rig.Volatile, *shards...)...)
	}
	systems = append(systems, r.Batons()...)
	fmt.Printf("%s Medians of %d runs of %v; times in ms.\n\n", r, *repeats, *duration)
	rig.Header("Case", "System", "Ops/s", "Worst run", "Ratio", "Read p99", "Write p50", "Write p99", "Lag p99", "Connections × pipeline")
	for _, c := range cases {
		entries, err := compare(ctx, r, c, systems)
		if err != nil {
			return fmt.Errorf("%s: %w", c.name, err)
		}
		for _, e := range entries {
			e.print(c, entries[0])
		}
	}
	return nil
}

// An entry is a system's best variant and shape for a case, and its measured runs.
type entry struct {
	system rig.System
	best   result
	runs   []*bench.Report
}

// compare searches with each system, and then measures them in turn.
func compare(ctx context.Context, r *rig.Rig, c benchCase, systems []rig.System) (entries []*entry, _ error) {
	cfg := c.config(r.Keys)
	with := func(s rig.System, length time.Duration, use func(trial) error) error {
		return r.With(ctx, s, cfg, func(_ rig.Cluster, b *bench.Bench) error {
			err := use(func(shape load.Shape) (*bench.Report, error) {
				shape.Duration, shape.Warmup, shape.WaitAOF = length, max(length/5, time.Duration(shape.Connections)*200*time.Microsecond), s.WaitAOF
				report, err := b.Run(ctx, shape)
				if err == nil {
					rig.Logf("%s, %s %s, %d × %d: %.0f ops/s, p99 %.1f ms, %d given up",
						c.name, s.Name, s.Variant, shape.Connections, shape.Pipeline, report.OpsPerSecond, p99(report), report.GivenUp)
				}
				return report, errors.Join(err, ctx.Err())
			})
			if err == nil {
				err = b.ReadBack(ctx)
			}
			if found := b.Violations(); len(found) > 0 {
				err = errors.Join(err, fmt.Errorf("violations: %v", found))
			}
			return err
		})
	}
	for _, s := range systems {
		if c.consumers > 0 && !s.IsBaton {
			continue
		}
		var best result
		err := with(s, *glance, func(try trial) (err error) {
			best, err = c.search(try)
			return err
		})
		if err != nil {
			return nil, err
		}
		if last := len(entries) - 1; last < 0 || entries[last].system.Name != s.Name {
			entries = append(entries, &entry{system: s, best: best})
		} else if c.better(best.Report, entries[last].best.Report) {
			entries[last] = &entry{system: s, best: best}
		}
	}
	for range *repeats {
		for _, e := range entries {
			err := with(e.system, *duration, func(try trial) error {
				report, err := c.confirm(try, e.best.asked)
				e.runs = append(e.runs, report)
				return err
			})
			if err != nil {
				return nil, err
			}
		}
	}
	return entries, nil
}

func (c benchCase) search(try trial) (result, error) {
	switch {
	case c.connections != 0:
		shape := load.Shape{Connections: c.connections, Pipeline: 1}
		report, err := try(shape)
		return result{report, shape}, err
	case c.pipelined:
		return search(try, *depths, *steps)
	}
	return search(try, []int{1}, *steps)
}

func (c benchCase) better(a, b *bench.Report) bool {
	if c.connections != 0 {
		return a.OpsPerSecond > b.OpsPerSecond
	}
	return better(a, b)
}

func (c benchCase) confirm(try trial, shape load.Shape) (*bench.Report, error) {
	if c.connections != 0 {
		return try(shape)
	}
	return confirm(try, shape)
}

func (e *entry) speeds() []float64 {
	return rig.Each(e.runs, func(r *bench.Report) float64 { return r.OpsPerSecond })
}

// print gives e's row, with its speed as a ratio to the first system's.
func (e *entry) print(c benchCase, first *entry) {
	millis := func(figure func(*bench.Report) float64) string {
		if median := rig.Median(rig.Each(e.runs, figure)); median > 0 {
			return fmt.Sprintf("%.2f", median)
		}
		return ""
	}
	speed := rig.Median(e.speeds())
	shown := humanize.Comma(int64(speed))
	if missed := len(slices.DeleteFunc(slices.Clone(e.runs), within)); missed > 0 && c.connections == 0 {
		shown += fmt.Sprintf(" (over the limit in %d)", missed)
	}
	connections := rig.Median(rig.Each(e.runs, func(r *bench.Report) float64 { return float64(r.Connections) }))
	if c.connections != 0 {
		connections = float64(c.connections)
	}
	rig.Row(c.name, strings.TrimSuffix(e.system.Name+", "+e.system.Variant, ", "),
		shown, humanize.Comma(int64(slices.Min(e.speeds()))), fmt.Sprintf("%.2f", speed/rig.Median(first.speeds())),
		millis(func(r *bench.Report) float64 { return r.Read.P99 }),
		millis(func(r *bench.Report) float64 { return r.Write.P50 }),
		millis(func(r *bench.Report) float64 { return r.Write.P99 }),
		millis(func(r *bench.Report) float64 { return r.StreamLag.P99 }),
		fmt.Sprintf("%.0f × %d", connections, e.best.asked.Pipeline))
}
