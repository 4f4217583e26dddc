// Package surge measures gateways under more load than they or a partition can serve.
package surge

import (
	"context"
	"errors"
	"fmt"
	"math"
	"regexp"
	"slices"
	"time"

	"github.com/redis/go-redis/v9"
	"github.com/spf13/cobra"
	"github.com/spf13/pflag"
	"golang.org/x/sync/errgroup"

	"example.com/baton/benchmarks/rig"
	"example.com/baton/changes"
)

var (
	flags = pflag.NewFlagSet("surge", pflag.ContinueOnError)

	pattern   = flags.String("cases", "", "regular expression for the cases: surge, singles, kill, freeze, slow-node, slow-link, connections, neighbours, page, holds (default: all)")
	firstCore = flags.Int("gateway-core", 20, "the first of the gateways' four cores")
	crowds    = flags.IntSlice("gateways", []int{1, 16, 64}, "how many a surge goes through, in turn")
	rounds    = flags.Int("rounds", 3, "runs of each version, in turn")
	threads   = flags.Int("threads", 4, "that send a crowd's load")
	pipelines = flags.Int("pipelines", 1000, "connections in a surge")
	after     = flags.Duration("after", 10*time.Second, "for which a surge's recovery is watched")
	multiple  = flags.Float64("multiple", 4, "of the capacity, that a surge offers")
)

const warmup, measured = time.Second, 3 * time.Second

// Command returns the benchmark.
func Command() *cobra.Command {
	return rig.Benchmark{Name: "surge", Short: "Overload gateways, and one event behind them", Flags: flags, Nodes: 4, Valkey: true, Run: run}.Command()
}

type figure struct {
	name  string
	value float64
}

// gatewayCores are given to the gateways in turn, and surgeConsumers follow every change in a surge.
const gatewayCores, surgeConsumers = 4, 2

type trial struct {
	name                string
	systems             []rig.System
	gateways, consumers int
	// measure is given a new cluster and its gateways, or in place of each the primary of a Valkey.
	measure func(ctx context.Context, c rig.Cluster, gateways []string) ([]figure, error)
}

func run(ctx context.Context, r *rig.Rig) error {
	wanted, err := regexp.Compile(*pattern)
	if err != nil {
		return err
	}
	fmt.Printf("Medians and ranges of %d runs.\n\n", *rounds)
	batons, titles := r.Batons(), []string{"Figure"}
	all := slices.Concat(batons, r.Valkeys(rig.Volatile, 1))
	for _, s := range all {
		titles = append(titles, s.Name)
	}
	rig.Header(titles...)
	var trials []trial
	for _, n := range *crowds {
		trials = append(trials, trial{"surge", batons, n, surgeConsumers, surge{16, "batches", nil}.measure},
			trial{"singles", batons, n, surgeConsumers, surge{1, "single commands", nil}.measure})
		for _, f := range faults {
			trials = append(trials, trial{f.name, batons, n, surgeConsumers, surge{16, "batches, " + f.title, f.fault}.measure})
		}
	}
	trials = append(trials, trial{"connections", batons, 1, 0, connections}, trial{"neighbours", batons, 2, 0, neighbours},
		trial{"page", all, gatewayCores, 0, hotPage}, trial{"holds", all, gatewayCores, 0, hotHolds})
	for _, t := range trials {
		if t.name == "slow-link" && wanted.MatchString(t.name) && !hasOwnNetwork() {
			rig.Row("A slow link", "skipped: it needs a network with only a loopback, as `unshare --net` gives")
		} else if wanted.MatchString(t.name) {
			if err := t.compare(ctx, r); err != nil {
				return fmt.Errorf("%s: %w", t.name, err)
			}
		}
	}
	return nil
}

func (t trial) compare(ctx context.Context, r *rig.Rig) error {
	results := make([][][]figure, len(t.systems))
	for range *rounds {
		for i, s := range t.systems {
			err := r.Run(ctx, s, func(c rig.Cluster) error {
				figures, err := t.runOn(ctx, c)
				results[i] = append(results[i], figures)
				return err
			})
			if err != nil {
				return err
			}
		}
	}
	for row, f := range results[0][0] {
		cells := []string{f.name}
		for _, runs := range results {
			values := rig.Each(runs, func(figures []figure) float64 { return figures[row].value })
			cells = append(cells, fmt.Sprintf("%.3g (%.3g–%.3g)", rig.Median(values), slices.Min(values), slices.Max(values)))
		}
		rig.Row(cells...)
	}
	return nil
}

func (t trial) runOn(ctx context.Context, c rig.Cluster) ([]figure, error) {
	var addrs []string
	for i := range t.gateways {
		addr := c.Addrs()[0]
		if b, ok := c.(rig.Baton); ok {
			g, err := b.StartGateway(ctx, rig.Cores{First: *firstCore + i%gatewayCores, Count: 1})
			if err != nil {
				return nil, err
			}
			addr = g.Addr
		}
		through := redis.NewClient(&redis.Options{Addr: addr})
		if err := errors.Join(through.ScriptLoad(ctx, holdScript).Err(), through.Close()); err != nil {
			return nil, err
		}
		addrs = append(addrs, addr)
	}
	following, stop := context.WithCancel(ctx)
	var consumers errgroup.Group
	for range t.consumers {
		consumers.Go(func() error { return follow(following, c) })
	}
	figures, err := t.measure(ctx, c, addrs)
	stop()
	return figures, errors.Join(err, consumers.Wait())
}

// follow takes every change until it is cancelled.
func follow(ctx context.Context, c rig.Cluster) error {
	consumer, err := changes.Follow(ctx, changes.Config{Addrs: c.Addrs(), From: changes.Now})
	if err != nil {
		return err
	}
	defer consumer.Close()
	for err == nil {
		_, err = consumer.Poll(ctx)
	}
	if ctx.Err() != nil {
		return nil
	}
	return err
}

// capacity returns what a crowd is served in a closed loop.
func capacity(ctx context.Context, c crowd) (float64, error) {
	got, err := offer(ctx, warmup+measured, c)
	if err != nil {
		return 0, err
	}
	return got[0].rate(warmup, warmup+measured), nil
}

func steady(rate float64) func(time.Duration) float64 {
	return func(time.Duration) float64 { return rate }
}

// surge offers 30% of the capacity, then a multiple of it, and then 30% again. The capacity is always that for batches of 16.
type surge struct {
	batch int
	name  string
	fault fault // or nil
}

func (s surge) measure(ctx context.Context, cluster rig.Cluster, gateways []string) ([]figure, error) {
	const begins, ends = 2 * warmup, 2*warmup + measured
	lasts := ends + max(after.Truncate(step), time.Second)
	c := crowd{addrs: gateways, conns: *pipelines, threads: *threads, batch: 16, mix: browsing}
	most, err := capacity(ctx, c)
	if err != nil {
		return nil, err
	}
	if s.fault != nil {
		victim, err := victimOf(ctx, cluster.(rig.Baton))
		if err != nil {
			return nil, err
		}
		c.meanwhile = func() error {
			time.Sleep(begins + faultDelay)
			return s.fault(victim, most/float64(len(cluster.Addrs())), ends-begins-faultDelay)
		}
	}
	c.batch = s.batch
	c.rate = func(at time.Duration) float64 {
		if begins <= at && at < ends {
			return *multiple * most
		}
		return 0.3 * most
	}
	got, err := offer(ctx, lasts, c)
	if err != nil {
		return nil, err
	}
	t := got[0]
	return []figure{
		{fmt.Sprintf("Capacity through %d gateways, thousands a second", len(gateways)), most / 1e3},
		{"Served in a surge of " + s.name + ", over that", t.rate(begins, ends) / most},
		{"p99 of those after the first second, s", t.between(begins+time.Second, ends).took.Latency().P99 / 1e3},
		{"In doubt", float64(t.between(0, lasts).due[inDoubt])},
		{"Recovery, s", t.recovery(ends, t.between(warmup, begins-step).took.Latency().P99)},
	}, nil
}

// recovery returns the seconds from a time until nothing fails any more, and p99 has a half second within twice the usual.
func (t timeline) recovery(from time.Duration, usualMs float64) float64 {
	const span = 5 * step
	for at, end := from, time.Duration(len(t))*step; at+span <= end; at += step {
		if rest := t.between(at, end).due; rest[refused]+rest[inDoubt] == 0 && t.between(at, at+span).took.Latency().P99 <= 2*usualMs {
			return (at - from).Seconds()
		}
	}
	return math.Inf(1)
}

// connections compares few connections with many, each of which has one command under way.
func connections(ctx context.Context, _ rig.Cluster, gateways []string) ([]figure, error) {
	c := crowd{addrs: gateways[:1], conns: 512, threads: *threads, batch: 1, mix: browsing}
	few, err := capacity(ctx, c)
	if err != nil {
		return nil, err
	}
	c.conns = 15_000
	many, err := capacity(ctx, c)
	return []figure{{"Served by 512 connections, thousands a second", few / 1e3}, {"By 15,000, over that", many / few}}, err
}

// neighbours times the rest of an on-sale, while one event is offered twice the holds that it can serve.
func neighbours(ctx context.Context, _ rig.Cluster, gateways []string) ([]figure, error) {
	const lasts = warmup + measured
	rest := crowd{addrs: gateways[:1], conns: 1000, threads: 1, batch: 1, mix: browsing, rate: steady(10_000)}
	event := crowd{addrs: gateways[:1], conns: 64, threads: 1, batch: 16, mix: holding}
	got, err := offer(ctx, lasts, rest)
	if err != nil {
		return nil, err
	}
	calm := got[0].between(warmup, lasts).took.Latency().P99
	most, err := capacity(ctx, event)
	if err != nil {
		return nil, err
	}
	event.rate = steady(2 * most)
	figures := []figure{{"Holds on one event, thousands a second", most / 1e3}, {"Others' p99 alone, ms", calm}}
	for i, where := range []string{"the same gateway", "another gateway"} {
		rest.addrs = gateways[i : i+1]
		if got, err = offer(ctx, lasts, rest, event); err != nil {
			return nil, err
		}
		beside := got[0].between(warmup, lasts)
		figures = append(figures, figure{"Beside the event, on " + where + ", over that", beside.took.Latency().P99 / calm},
			figure{"Their failures", float64(beside.due[refused] + beside.due[inDoubt])},
			figure{"Holds served, over the capacity", got[1].rate(warmup, lasts) / most})
	}
	return figures, nil
}
