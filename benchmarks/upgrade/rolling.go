package upgrade

import (
	"context"
	"errors"
	"fmt"
	"runtime/debug"
	"time"

	"github.com/spf13/cobra"
	"github.com/spf13/pflag"
	"golang.org/x/sync/errgroup"

	"example.com/baton/benchmarks/rig"
	"example.com/baton/internal/cli/bench"
	"example.com/baton/internal/cli/bench/load"
	"example.com/baton/internal/cli/client"
	"example.com/baton/internal/format"
	"example.com/baton/internal/testing/testcluster"
	"example.com/baton/internal/testing/upgrade"
)

// margin is the plain load before and after whatever is timed.
const margin = time.Second

// rolling times the slowest request of an on-sale, through a gateway and in an open loop, while every node changes
// release, or the gateway hands over. A calm spell of the same length shows what the machine does to that figure by itself.
type rolling struct {
	rounds      int
	handovers   int
	rate, share float64
	gateway     rig.Cores

	cluster *testcluster.Cluster
	front   *testcluster.Gateway
	bench   *bench.Bench
}

// Rolling returns that benchmark.
func Rolling() *cobra.Command {
	r, flags := &rolling{}, pflag.NewFlagSet("rolling", pflag.ContinueOnError)
	flags.IntVar(&r.rounds, "rounds", 3, "how often to go back to "+testcluster.LastRelease.Name+" and upgrade again")
	flags.IntVar(&r.handovers, "handovers", 5, "how often the gateway hands over, after the finish")
	flags.Float64Var(&r.rate, "rate", 0, "operations a second (default: --share of the cluster's peak)")
	flags.Float64Var(&r.share, "share", 0.7, "the part of the peak to offer")
	flags.IntVar(&r.gateway.Count, "gateway", 2, "the gateway's workers")
	flags.IntVar(&r.gateway.First, "gateway-core", 20, "the first of the gateway's cores, of which it has one for each worker")
	return rig.Benchmark{Name: "rolling", Short: "Time the slowest request of a rolling upgrade", Nodes: 4, Flags: flags, Run: r.run}.Command()
}

func (r *rolling) run(ctx context.Context, machine *rig.Rig) error {
	last, err := testcluster.LastRelease.Build()
	if err != nil {
		return err
	}
	debug.SetGCPercent(400) // a collection in this process delays requests, and would be charged to the cluster
	cfg := bench.Defaults()
	cfg.Workload, cfg.Keys, cfg.Consumers = bench.Onsale{Mix: "full"}, machine.Keys, 2
	cfg.Lifetime, cfg.Timeout = 24*time.Hour, 30*time.Second
	for _, system := range machine.BatonsWith(testcluster.Options{Level: format.Oldest}) {
		if err := machine.With(ctx, system.ThroughGateway(r.gateway, testcluster.HandoverFlag), cfg, func(c rig.Cluster, b *bench.Bench) error {
			one := *r
			one.cluster, one.front, one.bench = c.(rig.Baton).Cluster, c.(rig.Baton).Gateway(), b
			if one.rate == 0 {
				peak, err := rig.Peak(ctx, system.Name, b, shape)
				if err != nil {
					return err
				}
				one.rate = r.share * peak
			}
			fmt.Printf("%s at %.0f operations a second. %v\n\n", system.Name, one.rate, machine)
			return errors.Join(one.play(ctx, last), rig.Audit(ctx, b))
		}); err != nil {
			return err
		}
	}
	return nil
}

func shape(rate float64, d time.Duration) load.Shape {
	return load.Shape{Rate: rate, Connections: 256, Pipeline: 32, Warmup: margin / 2, Duration: d}
}

func (r *rolling) play(ctx context.Context, last string) error {
	var took time.Duration // by the latest roll or handover
	rollTo := func(program string) func() error {
		return func() error {
			began := time.Now()
			for _, n := range r.cluster.Nodes() {
				if err := upgrade.Step(ctx, r.cluster, n, program); err != nil {
					return err
				}
			}
			took = time.Since(began)
			return nil
		}
	}
	type event struct {
		name string
		do   func() error
	}
	var events []event
	calm := event{"calm", func() error { return client.Pause(ctx, took) }}
	for range r.rounds {
		events = append(events, event{"going back", rollTo(last)}, event{"upgrade", rollTo("")}, calm)
	}
	events = append(events, event{"finish", func() error {
		_, err := r.cluster.RunCLI(ctx, "upgrade", "--finish")
		return err
	}})
	for range r.handovers {
		events = append(events, event{"handover", func() error {
			began := time.Now()
			old, err := r.front.Replace(ctx)
			if err == nil {
				err = old.Wait()
			}
			took = time.Since(began)
			return err
		}}, calm)
	}
	rig.Header("Event", "Seconds", "Slowest request, ms", "Write p99, ms", "Errors")
	for _, e := range events {
		if err := r.measure(ctx, e.name, e.do); err != nil {
			return fmt.Errorf("%s: %w", e.name, err)
		}
	}
	return nil
}

// measure prints a row for what the load sees while do runs.
func (r *rolling) measure(ctx context.Context, name string, do func() error) error {
	loading, stop := context.WithCancel(ctx)
	var group errgroup.Group
	group.Go(func() error {
		defer stop()
		return errors.Join(client.Pause(ctx, margin), do(), client.Pause(ctx, margin))
	})
	report, err := r.bench.Run(loading, shape(r.rate, time.Hour))
	if err := errors.Join(err, group.Wait()); err != nil {
		return err
	}
	var failed int64
	for _, count := range report.Errors {
		failed += count
	}
	tenths := func(figure float64) string { return fmt.Sprintf("%.1f", figure) }
	rig.Row(name, tenths(report.Seconds), tenths(max(report.Read.Max, report.Write.Max)), tenths(report.Write.P99), fmt.Sprint(failed))
	return nil
}
