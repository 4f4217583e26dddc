// Command failover kills, freezes and cuts off nodes during an on-sale, and prints a Markdown
// table of the longest that any partition waited for a write and for its stream.
package main

import (
	"context"
	"errors"
	"fmt"
	"math/rand/v2"
	"slices"
	"strconv"
	"strings"
	"time"

	"github.com/spf13/pflag"
	"golang.org/x/sync/errgroup"

	"example.com/baton/benchmarks/internal/rig"
	"example.com/baton/internal/cli/bench"
	"example.com/baton/internal/cli/bench/load"
)

var allFaults = []string{"kill", "freeze", "isolate"}

var (
	trials      = pflag.Int("trials", 20, "trials of each fault; every other one hits the controller")
	faults      = pflag.StringSlice("faults", allFaults, "what to do to a node")
	rate        = pflag.Float64("rate", 100_000, "operations a second")
	connections = pflag.Int("connections", 256, "connections")
	pipeline    = pflag.Int("pipeline", 32, "most requests in flight on a connection")
	mix         = pflag.String("mix", "full", "the on-sale's mix: basic or full")
	outage      = pflag.Duration("outage", 2*time.Second, "how long the load goes on after the fault")
)

const (
	warmup = 500 * time.Millisecond
	// The fault comes at a random moment in this time, so that it is in step with no heartbeat.
	window = 500 * time.Millisecond
)

func main() { rig.Main(4, run) }

func run(ctx context.Context, r *rig.Rig) error {
	if *trials < 1 || slices.ContainsFunc(*faults, func(f string) bool { return !slices.Contains(allFaults, f) }) {
		return fmt.Errorf("there must be a trial, and the faults are %v", allFaults)
	}
	fmt.Printf("%s %.0f operations a second; waits in seconds.\n\n", r, *rate)
	rig.Header("System", "Fault", "Trials", "Writes, worst", "Writes, median", "Streams, worst", "Streams, median", "Violations")
	var broken error
	for _, fault := range *faults {
		systems := append(r.Batons(), r.Valkeys(rig.Impatient, 3)...)
		if fault == "isolate" {
			systems = r.WiredBatons()
		}
		for _, s := range systems {
			cfg := bench.Defaults()
			cfg.Workload, cfg.Keys, cfg.Probe, cfg.Lifetime = bench.Onsale{Mix: *mix}, r.Keys, true, 24*time.Hour
			if s.IsBaton {
				cfg.Consumers = 2
			}
			err := r.With(ctx, s, cfg, func(c rig.Cluster, b *bench.Bench) error {
				err := series(ctx, s, c, b, fault)
				if found := b.Violations(); s.IsBaton && len(found) > 0 {
					broken = errors.Join(broken, fmt.Errorf("%s, %s: %v", s.Name, fault, found))
				}
				return err
			})
			if err != nil {
				return errors.Join(broken, err)
			}
		}
	}
	return broken
}

// series runs and prints the trials of one fault.
func series(ctx context.Context, s rig.System, c rig.Cluster, b *bench.Bench, fault string) error {
	reports := map[string][]*bench.Report{}
	for i := range *trials {
		nodes, victim, err := c.Actives(ctx)
		if err != nil {
			return err
		}
		label := fault + " the controller"
		if i%2 == 1 || victim == nil {
			nodes = slices.DeleteFunc(nodes, func(n rig.Node) bool { return n == victim })
			label, victim = fault+" a node", nodes[rand.IntN(len(nodes))]
		}
		report, err := trial(ctx, c, b, victim, fault)
		if err == nil {
			err = c.WaitSettled(ctx)
		}
		if err != nil {
			return fmt.Errorf("trial %d, %s: %w", i+1, label, err)
		}
		rig.Logf("%s, %s: writes %.3f s, streams %.3f s, %.0f ops/s, errors %v",
			s.Name, label, report.WriteWait.Seconds, report.StreamWait.Seconds, report.OpsPerSecond, report.Errors)
		reports[label] = append(reports[label], report)
	}
	var kinds []string
	for _, v := range b.Violations() {
		kinds = append(kinds, string(v.Kind))
	}
	if kinds == nil {
		kinds = []string{"none"}
	}
	for _, label := range []string{fault + " a node", fault + " the controller"} {
		if runs := reports[label]; runs != nil {
			rig.Row(slices.Concat([]string{s.Name, label, strconv.Itoa(len(runs))},
				worstAndMedian(rig.Each(runs, func(r *bench.Report) float64 { return r.WriteWait.Seconds })),
				worstAndMedian(rig.Each(runs, func(r *bench.Report) float64 { return r.StreamWait.Seconds })),
				[]string{strings.Join(kinds, ", ")})...)
		}
	}
	return nil
}

func worstAndMedian(waits []float64) []string {
	if slices.Max(waits) == 0 {
		return []string{"", ""}
	}
	return []string{fmt.Sprintf("%.2f", slices.Max(waits)), fmt.Sprintf("%.2f", rig.Median(waits))}
}

// trial fails a node under load, reads every key back without it, and brings it back.
func trial(ctx context.Context, c rig.Cluster, b *bench.Bench, victim rig.Node, fault string) (report *bench.Report, _ error) {
	var running errgroup.Group
	running.Go(func() (err error) {
		report, err = b.Run(ctx, load.Shape{Rate: *rate, Connections: *connections, Pipeline: *pipeline, Warmup: warmup, Duration: 2*window + *outage})
		return err
	})
	time.Sleep(warmup + window + rand.N(window))
	heal, err := strike(c, victim, fault)
	if err := errors.Join(err, running.Wait()); err != nil {
		return nil, err
	}
	if err := b.ReadBack(ctx); err != nil {
		return nil, err
	}
	if heal == nil {
		return report, victim.Restart(ctx)
	}
	heal()
	return report, nil
}

// strike returns what undoes the fault, unless that is a restart.
func strike(c rig.Cluster, victim rig.Node, fault string) (heal func(), _ error) {
	switch fault {
	case "isolate":
		return c.(rig.Baton).Isolate(victim)
	case "freeze":
		victim.Freeze()
		return victim.Thaw, nil
	}
	victim.Kill()
	return nil, nil
}
