// Package large measures how a cluster with much data moves, heals and restarts, against the speed of its disk.
package large

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"strings"
	"sync/atomic"
	"time"

	"github.com/spf13/cobra"
	"github.com/spf13/pflag"
	"golang.org/x/sync/errgroup"

	"example.com/baton/benchmarks/rig"
	"example.com/baton/internal/cli/bench"
	"example.com/baton/internal/cli/bench/load"
	"example.com/baton/internal/cli/client"
	"example.com/baton/internal/testing/testcluster"
)

const (
	patience = 20 * time.Minute
	// lead is the plain load before each event, from which the nodes learn how long writes usually take.
	lead     = 3 * time.Second
	keyBytes = 320 // in memory, with a value of 256
	copies   = 3
)

var (
	flags = pflag.NewFlagSet("large", pflag.ContinueOnError)

	gigabytes  = flags.Float64("gb", 1, "each node's data at the start")
	partitions = flags.Int("partitions", 64, "partitions; the default gives a node as many copies as one of 60 has with 1,024")
	rate       = flags.Float64("rate", 25_000, "operations a second for each node")
	turns      = flags.Float64("turns", 2, "how often the history is replaced during steady")
	only       = flags.StringSlice("events", strings.Split("calm,add,two,drain,follow1,follow4,expire,power,restart,rebuild", ","),
		"some of these, and steady, which takes minutes for each GB; two and drain need add")
)

// historyBytes is each node's. It is half of the data, as it is by default on a large node.
func historyBytes() float64 { return *gigabytes * 1e9 / 2 }

// Command returns the benchmark.
func Command() *cobra.Command {
	return rig.Benchmark{Name: "large", Short: "Time moves, healing and restarts with much data", Flags: flags, Nodes: 4, Run: run}.Command()
}

// subject is a cluster under an on-sale.
type subject struct {
	*testcluster.Cluster
	onsale  *bench.Bench
	rate    float64
	disk    disk
	ballast int           // keys that the on-sale leaves alone
	lasting *atomic.Int64 // all the keys, before those of a mass expiry were added
}

func run(ctx context.Context, r *rig.Rig) error {
	ctx, cancel := context.WithTimeout(ctx, 10*patience)
	defer cancel()
	for _, name := range *only {
		if !slices.ContainsFunc(events, func(e event) bool { return e.name == name }) {
			return fmt.Errorf("there is no event %q", name)
		}
	}
	options := testcluster.Options{Partitions: *partitions, Flags: []string{
		"--memory-limit", fmt.Sprint(int64(2e9**gigabytes + 2e9)), "--history-budget", fmt.Sprint(int64(historyBytes())), "--rebuild-after", "10s",
	}}
	for _, system := range r.BatonsWith(options) {
		speed, err := measureDisk(r.Dir)
		if err != nil {
			return err
		}
		fmt.Printf("%s, %.1f GB a node. The disk writes %.2f GB/s and reads %.2f.\n", system.Name, *gigabytes, speed.write/1e9, speed.read/1e9)
		cfg := bench.Defaults()
		cfg.Keys, cfg.Workload = r.Keys, bench.Onsale{Mix: "full"}
		err = r.With(ctx, system, cfg, func(c rig.Cluster, b *bench.Bench) error {
			nodes := len(c.Addrs())
			ballast := max(int(*gigabytes*1e9)*nodes/min(nodes, copies)/keyBytes-r.Keys, r.Keys/10)
			return subject{c.(rig.Baton).Cluster, b, *rate * float64(nodes), speed, ballast, new(atomic.Int64)}.measure(ctx)
		})
		if err != nil {
			return err
		}
	}
	return nil
}

func (s subject) measure(ctx context.Context) error {
	cfg := bench.Defaults()
	cfg.Target.Addrs, cfg.Workload, cfg.Skew = s.Addrs(), bench.KV{Family: "string"}, 0
	cfg.Keys = s.ballast
	ballast, err := bench.Open(cfg)
	if err != nil {
		return err
	}
	defer ballast.Close()
	if err := ballast.Preload(ctx); err != nil {
		return err
	}
	rig.Header("Event", "GB", "Seconds", "Limit", "Write p99, ms", "Slowest, ms", "Failed", "False failovers", "Note")
	for _, e := range events {
		if !slices.Contains(*only, e.name) {
			continue
		}
		if err := s.underLoad(ctx, e); err != nil {
			return fmt.Errorf("%s: %w", e.name, err)
		}
	}
	return errors.Join(rig.Audit(ctx, s.onsale), rig.Audit(ctx, ballast))
}

func (s subject) underLoad(ctx context.Context, e event) error {
	if err := s.WaitSettled(ctx); err != nil {
		return err
	}
	if e.prepare != nil {
		if err := e.prepare(s, ctx); err != nil {
			return err
		}
	}
	loading, stop := context.WithCancel(ctx)
	defer stop()
	var group errgroup.Group
	var report *bench.Report
	group.Go(func() (err error) {
		report, err = s.onsale.Run(loading, load.Shape{Rate: s.rate, Connections: 16, Pipeline: 128, Duration: patience, Resend: true, Trace: true})
		return err
	})
	paused := client.Pause(ctx, lead)
	before := s.failovers()
	o, err := e.play(s, ctx)
	err = errors.Join(paused, err, client.Pause(ctx, time.Second))
	stop()
	if err := errors.Join(err, group.Wait()); err != nil {
		return err
	}
	if o.describe != nil {
		o.note = o.describe(report)
	}
	wrong := 0
	for n, count := range s.failovers() {
		if !slices.Contains(o.struck, n) {
			wrong += count - before[n]
		}
	}
	rig.Row(e.name, fmt.Sprintf("%.1f", float64(o.bytes)/1e9), fmt.Sprintf("%.1f", o.took.Seconds()), fmt.Sprintf("%.1f", float64(o.bytes)/o.speed),
		fmt.Sprintf("%.0f", report.Write.P99), fmt.Sprintf("%.0f", max(report.Write.Max, report.Read.Max)), fmt.Sprint(report.GivenUp), fmt.Sprint(wrong), o.note)
	return nil
}

// failovers counts how often each node has been taken for failed.
func (s subject) failovers() map[*testcluster.Node]int {
	counts := map[*testcluster.Node]int{}
	for _, controller := range s.Nodes() {
		log, _ := controller.Log()
		for line := range strings.Lines(log) {
			for _, n := range s.Nodes() {
				if strings.Contains(line, `"node is down"`) && strings.Contains(line, " peer="+n.Name+" ") {
					counts[n]++
				}
			}
		}
	}
	return counts
}
