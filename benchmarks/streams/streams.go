// Package streams measures what consumers cost an on-sale, and how far behind they fall in a surge. It prints a Markdown table.
package streams

import (
	"bufio"
	"context"
	"errors"
	"fmt"
	"net"
	"time"

	"github.com/dustin/go-humanize"
	"github.com/spf13/cobra"
	"github.com/spf13/pflag"
	"golang.org/x/sync/errgroup"

	"example.com/baton/benchmarks/rig"
	"example.com/baton/changes"
	"example.com/baton/internal/cli/bench"
	"example.com/baton/internal/cli/bench/load"
	"example.com/baton/internal/front/resp"
)

var (
	flags = pflag.NewFlagSet("streams", pflag.ContinueOnError)

	duration = flags.Duration("duration", 3*time.Second, "length of each run")
	repeats  = flags.Int("repeats", 3, "rounds of all the runs")
)

const connections, pipeline = 96, 32

// A run is some load and some consumers, each of which follows everything.
type run struct {
	name      string
	share     float64 // of the peak, or 0 for a closed loop
	consumers int
	timed     bool // the consumers decode the changes, and time them
}

var runs = []run{
	{name: "full load"},
	{name: "full load", consumers: 2},
	{name: "half of peak", share: 0.5},
	{name: "half of peak", share: 0.5, consumers: 2, timed: true},
	{name: "half of peak", share: 0.5, consumers: 100},
	{name: "fourfold surge", share: 4, consumers: 1, timed: true},
}

type result struct {
	*bench.Report
	cores float64
	lag   load.Latency
}

// Command returns the benchmark.
func Command() *cobra.Command {
	return rig.Benchmark{Name: "streams", Short: "Measure what consumers cost, and their lag in a surge", Flags: flags, Nodes: 4, Run: measure}.Command()
}

func measure(ctx context.Context, r *rig.Rig) error {
	if *repeats < 1 {
		return errors.New("there must be a round")
	}
	fmt.Printf("%s Medians of %d runs; times in ms.\n\n", r, *repeats)
	rig.Header("System", "Load", "Consumers", "Ops/s", "Processor µs an operation", "Write p99", "Lag p99")
	cfg := bench.Defaults()
	cfg.Workload, cfg.Keys = bench.Onsale{Mix: "full"}, r.Keys
	for _, s := range r.Batons() {
		results := make([][]result, len(runs))
		err := r.With(ctx, s, cfg, func(c rig.Cluster, b *bench.Bench) error {
			peak, err := rig.Peak(ctx, s.Name, b, func(rate float64, d time.Duration) load.Shape {
				return load.Shape{Rate: rate, Connections: connections, Pipeline: pipeline, Duration: d}
			})
			if err != nil {
				return err
			}
			for range *repeats {
				for i, run := range runs {
					got, err := run.play(ctx, c.(rig.Baton), b, peak)
					if results[i] = append(results[i], got); err != nil {
						return fmt.Errorf("%s, with %d consumers: %w", run.name, run.consumers, err)
					}
				}
			}
			return nil
		})
		if err != nil {
			return err
		}
		for i, run := range runs {
			median := func(of func(result) float64) float64 { return rig.Median(rig.Each(results[i], of)) }
			lag := ""
			if run.timed {
				lag = fmt.Sprintf("%.0f", median(func(r result) float64 { return r.lag.P99 }))
			}
			rig.Row(s.Name, run.name, fmt.Sprint(run.consumers), humanize.Comma(int64(median(func(r result) float64 { return r.OpsPerSecond }))),
				fmt.Sprintf("%.2f", median(func(r result) float64 { return 1e6 * r.cores / r.OpsPerSecond })),
				fmt.Sprintf("%.1f", median(func(r result) float64 { return r.Write.P99 })), lag)
		}
	}
	return nil
}

func (run run) play(ctx context.Context, c rig.Baton, b *bench.Bench, peak float64) (r result, err error) {
	const opening = time.Second
	following, stop := context.WithCancel(ctx)
	defer stop()
	var consumers, watcher errgroup.Group
	lags := make([]load.Histogram, run.consumers)
	for i := range lags {
		if lags[i] = load.NewHistogram(); run.timed {
			consumers.Go(func() error { return timeChanges(following, c, &lags[i]) })
		} else {
			consumers.Go(func() error { return discardChanges(following, c) })
		}
	}
	if run.consumers > 0 {
		time.Sleep(opening)
	}
	shape := load.Shape{Rate: run.share * peak, Connections: connections * max(1, int(run.share)), Pipeline: pipeline, Duration: *duration}
	watcher.Go(func() (err error) { r.cores, err = rig.BusyCores(ctx, c, *duration); return err })
	r.Report, err = b.Run(ctx, shape)
	stop()
	if err := errors.Join(err, watcher.Wait(), consumers.Wait()); err != nil || !run.timed {
		return r, err
	}
	r.lag = lags[0].Latency()
	return r, nil
}

// timeChanges records how long after its record was written each change came.
func timeChanges(ctx context.Context, c rig.Baton, lag *load.Histogram) error {
	consumer, err := changes.Follow(ctx, changes.Config{Addrs: c.Addrs(), From: changes.Now})
	if err != nil {
		return err
	}
	defer consumer.Close()
	for err == nil {
		var events []changes.Event
		events, err = consumer.Poll(ctx)
		now := time.Now()
		for i := range events {
			for k := range events[i].Changes {
				lag.Record(int64(now.Sub(time.UnixMilli(events[i].Changes[k].TimeMs))))
			}
		}
	}
	return unlessOver(ctx, err)
}

// discardChanges decodes nothing, so that many consumers leave the load its cores.
func discardChanges(ctx context.Context, c rig.Baton) error {
	status, err := c.Status(ctx)
	if err != nil {
		return err
	}
	var nodes errgroup.Group
	for _, n := range c.Nodes() {
		var partitions []int
		for _, p := range status.Partitions {
			if p.Active == n.Name {
				partitions = append(partitions, p.ID)
			}
		}
		nodes.Go(func() error { return unlessOver(ctx, discardFrom(ctx, n.Addr, partitions)) })
	}
	return nodes.Wait()
}

func discardFrom(ctx context.Context, addr string, partitions []int) error {
	conn, err := net.Dial("tcp", addr)
	if err != nil {
		return err
	}
	defer conn.Close()
	var requests []byte
	for _, p := range partitions {
		requests = fmt.Appendf(requests, "CHANGES.OPEN %d NOW PACKED\r\n", p)
	}
	in := bufio.NewReaderSize(conn, 256<<10)
	for replies := len(partitions); err == nil && ctx.Err() == nil; requests, replies = []byte("CHANGES.READ BLOCK 100\r\n"), 1 {
		if _, err = conn.Write(requests); err == nil {
			err = skip(in, replies)
		}
	}
	return err
}

// skip passes over replies in RESP2. A client library takes ten times as long, even to copy them unread.
func skip(in *bufio.Reader, replies int) error {
	for ; replies > 0; replies-- {
		line, err := in.ReadSlice('\n')
		if err != nil {
			return err
		}
		switch line[0] {
		case '-':
			return errors.New(string(line))
		case '*':
			n, _ := resp.ParseInt(line[1 : len(line)-2])
			replies += max(0, int(n))
		case '$':
			if n, _ := resp.ParseInt(line[1 : len(line)-2]); n >= 0 {
				_, _ = in.Discard(int(n) + 2) // an error shows at the next line
			}
		}
	}
	return nil
}

func unlessOver(ctx context.Context, err error) error {
	if ctx.Err() != nil {
		return nil
	}
	return err
}
