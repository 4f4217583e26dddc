package messages

import (
	"cmp"
	"context"
	"fmt"
	"strconv"
	"time"

	"golang.org/x/sync/errgroup"

	"example.com/baton/benchmarks/rig"
	"example.com/baton/internal/cli/bench"
	"example.com/baton/internal/cli/bench/load"
)

var (
	rate      = flags.Float64("rate", 50_000, "SETs a second, when measuring what subscribers cost them; 0 leaves that out")
	listeners = flags.Int("listeners", 32, "gateway workers that each have a subscriber then, and so stand for as many gateways")
	rounds    = flags.Int("rounds", 5, "how often to measure each of those, in turn")
)

// bystanders are subscriptions that the SETs give nothing to hear.
var bystanders = [][]string{nil, {"SUBSCRIBE", "news"}, {"PSUBSCRIBE", "news*"}, {"SUBSCRIBE", "__keyevent@0__:expired"}}

// costToWrites prints the nodes' processor time for each SET, beside each kind of subscription.
func costToWrites(ctx context.Context, r *rig.Rig, s rig.System) error {
	cfg := bench.Defaults()
	cfg.Keys, cfg.Workload = r.Keys, bench.KV{Family: "string", Writes: 100}
	return r.With(ctx, s, cfg, func(c rig.Cluster, b *bench.Bench) error {
		g, err := c.(rig.Baton).Cluster.StartGateway(ctx, "--workers", strconv.Itoa(*listeners))
		if err != nil {
			return err
		}
		costs := make([][]float64, len(bystanders))
		for range *rounds {
			for i, command := range bystanders {
				cost, err := costBeside(ctx, c, b, g.Addr, command)
				if err != nil {
					return err
				}
				costs[i] = append(costs[i], cost)
			}
		}
		for i, command := range bystanders {
			rig.Row(s.Name, fmt.Sprint(command), fmt.Sprintf("%.1f", rig.Median(costs[i])), fmt.Sprintf("%.1f", costs[i]))
		}
		return nil
	})
}

func costBeside(ctx context.Context, c rig.Cluster, b *bench.Bench, addr string, command []string) (micros float64, _ error) {
	const warmup = 500 * time.Millisecond
	for i := 0; command != nil && i < *listeners; i++ {
		conn, err := subscribe(addr, command...)
		if err != nil {
			return 0, err
		}
		defer conn.Close()
	}
	var cores float64
	var watching errgroup.Group
	watching.Go(func() (err error) {
		time.Sleep(warmup)
		cores, err = rig.BusyCores(ctx, c, *duration)
		return err
	})
	report, err := b.Run(ctx, load.Shape{Rate: *rate, Connections: 32, Pipeline: 16, Warmup: warmup, Duration: *duration})
	if err = cmp.Or(err, watching.Wait()); err != nil {
		return 0, err
	}
	return cores * 1e6 / report.OpsPerSecond, nil
}
