package versus

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"strings"
	"time"

	"github.com/dustin/go-humanize"
	"golang.org/x/sync/errgroup"

	"example.com/baton/benchmarks/rig"
	"example.com/baton/internal/cli/bench"
	"example.com/baton/internal/cli/bench/load"
)

// An entry is a system's best variant and shape for a case, and its measured runs.
type entry struct {
	benchCase
	system rig.System
	best   result
	runs   []*bench.Report
	used   map[*bench.Report]usage
}

// compare searches with each system, and then measures them in turn. It returns entries by case and system.
func compare(ctx context.Context, r *rig.Rig, cases []benchCase, systems []rig.System) ([][]*entry, error) {
	table := make([][]*entry, len(cases))
	var bySystem [][]*entry
	for _, s := range systems {
		if cases[0].consumers > 0 && !s.IsBaton {
			continue
		}
		var entries []*entry
		for _, c := range cases {
			first := load.Shape{Connections: c.connections, Pipeline: c.depths()[0]}
			entries = append(entries, &entry{benchCase: c, system: s, best: result{asked: first}, used: map[*bench.Report]usage{}})
		}
		rivals := slices.ContainsFunc(systems, func(other rig.System) bool { return other.Name == s.Name && other.Variant != s.Variant })
		open := slices.DeleteFunc(slices.Clone(entries), func(e *entry) bool { return e.connections != 0 && len(e.depths()) == 1 && !rivals })
		if err := onCluster(ctx, r, open, *glance, (*entry).search); err != nil {
			return nil, err
		}
		for i, e := range entries {
			if last := len(table[i]) - 1; last < 0 || table[i][last].system.Name != s.Name {
				table[i] = append(table[i], e)
			} else if e.better(e.best.Report, table[i][last].best.Report) {
				table[i][last] = e
			}
		}
		bySystem = append(bySystem, entries)
	}
	winners := slices.Concat(table...)
	for range *repeats {
		for _, entries := range bySystem {
			entries = slices.DeleteFunc(slices.Clone(entries), func(e *entry) bool { return !slices.Contains(winners, e) })
			if err := onCluster(ctx, r, entries, *duration, (*entry).measure); err != nil {
				return nil, err
			}
		}
	}
	return table, nil
}

// onCluster starts the system that some entries share, and does a step with each.
func onCluster(ctx context.Context, r *rig.Rig, entries []*entry, length time.Duration, step func(*entry, trial) error) error {
	if len(entries) == 0 {
		return nil
	}
	return r.With(ctx, entries[0].system, entries[0].config(r.Keys), func(c rig.Cluster, b *bench.Bench) error {
		for _, e := range entries {
			if w, ok := e.workload.(bench.KV); ok {
				if err := b.Remix(w); err != nil {
					return err
				}
			}
			if err := step(e, func(shape load.Shape) (*bench.Report, error) { return e.run(ctx, c, b, shape, length) }); err != nil {
				return err
			}
		}
		return rig.Audit(ctx, b)
	})
}

func (e *entry) run(ctx context.Context, c rig.Cluster, b *bench.Bench, shape load.Shape, length time.Duration) (*bench.Report, error) {
	shape.Duration, shape.WaitAOF = length, e.system.WaitAOF
	shape.Rate = *rate
	shape.Warmup = max(length/5, time.Duration(shape.Connections)*200*time.Microsecond)
	var used usage
	var watching errgroup.Group
	watching.Go(func() (err error) {
		time.Sleep(shape.Warmup)
		used, err = watch(ctx, c, length)
		return err
	})
	report, err := b.Run(ctx, shape)
	if err = errors.Join(err, watching.Wait()); err != nil {
		return nil, err
	}
	e.used[report] = used
	rig.Logf("%s, %s, %d × %d: %.0f ops/s, p99 %.1f ms, %.1f cores, %d given up",
		e.name, e.title(), shape.Connections, shape.Pipeline, report.OpsPerSecond, p99(report), used.cores, report.GivenUp)
	return report, nil
}

func (c benchCase) depths() []int {
	if c.pipelined {
		return *depths
	}
	return []int{max(c.depth, 1)}
}

func (c benchCase) better(a, b *bench.Report) bool {
	if c.connections != 0 && b != nil {
		return a.OpsPerSecond > b.OpsPerSecond
	}
	return better(a, b)
}

func (e *entry) search(try trial) (err error) {
	if e.connections == 0 {
		e.best, err = search(try, e.depths(), *steps)
		return err
	}
	for _, depth := range e.depths() {
		shape := load.Shape{Connections: e.connections, Pipeline: depth}
		report, err := try(shape)
		if err != nil {
			return err
		}
		if e.better(report, e.best.Report) {
			e.best = result{report, shape}
		}
	}
	return nil
}

func (e *entry) measure(try trial) (err error) {
	var report *bench.Report
	if e.connections == 0 || *backOff {
		report, err = confirm(try, e.best.asked)
	} else {
		report, err = try(e.best.asked)
	}
	e.runs = append(e.runs, report)
	return err
}

func (e *entry) title() string { return strings.TrimSuffix(e.system.Name+", "+e.system.Variant, ", ") }

func (e *entry) speeds() []float64 {
	return rig.Each(e.runs, func(r *bench.Report) float64 { return r.OpsPerSecond })
}

func (e *entry) median(figure func(*bench.Report) float64) float64 {
	return rig.Median(rig.Each(e.runs, figure))
}

// microseconds returns the processor time for each operation, and the gateway's part of it.
func (e *entry) microseconds() (all, gateway float64) {
	return e.median(func(r *bench.Report) float64 { return 1e6 * e.used[r].cores / r.OpsPerSecond }),
		e.median(func(r *bench.Report) float64 { return 1e6 * e.used[r].gateway / r.OpsPerSecond })
}

// perOperation returns the median of each counter, for one operation.
func (e *entry) perOperation() counters {
	return counters{
		diskBytes: e.median(func(r *bench.Report) float64 { return e.used[r].diskBytes / float64(r.Ops) }),
		switches:  e.median(func(r *bench.Report) float64 { return e.used[r].switches / float64(r.Ops) }),
		syncs:     e.median(func(r *bench.Report) float64 { return e.used[r].syncs / float64(r.Ops) }),
	}
}

// print gives e's row, with its speed as a ratio to the first system's.
func (e *entry) print(first *entry) {
	median, each := e.median, e.perOperation()
	millis := func(figure func(*bench.Report) float64) string {
		if median(figure) > 0 {
			return fmt.Sprintf("%.2f", median(figure))
		}
		return ""
	}
	speed := rig.Median(e.speeds())
	shown := humanize.Comma(int64(speed))
	if missed := len(slices.DeleteFunc(slices.Clone(e.runs), within)); missed > 0 {
		shown += fmt.Sprintf(" (over the limit in %d)", missed)
	}
	all, part := e.microseconds()
	spent, syncs := fmt.Sprintf("%.2f", all), ""
	if part > 0 {
		spent += fmt.Sprintf(" (gateway %.2f)", part)
	}
	if e.system.IsBaton {
		syncs = fmt.Sprintf("%.4f", each.syncs)
	}
	rig.Row(e.name, e.title(), shown, humanize.Comma(int64(slices.Min(e.speeds()))), humanize.Comma(int64(slices.Max(e.speeds()))),
		fmt.Sprintf("%.2f", speed/rig.Median(first.speeds())),
		millis(func(r *bench.Report) float64 { return r.Read.P99 }),
		millis(func(r *bench.Report) float64 { return r.Write.P50 }),
		millis(func(r *bench.Report) float64 { return r.Write.P99 }),
		millis(func(r *bench.Report) float64 { return r.StreamLag.P99 }),
		fmt.Sprintf("%.1f", median(func(r *bench.Report) float64 { return e.used[r].cores })), spent,
		fmt.Sprintf("%.3f", each.switches), syncs, fmt.Sprintf("%.0f", each.diskBytes),
		fmt.Sprintf("%.0f × %d", median(func(r *bench.Report) float64 { return float64(r.Connections) }), e.best.asked.Pipeline))
}
