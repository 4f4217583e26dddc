// Package proxies measures what a gateway costs and saves: against other proxies, and against going to the nodes directly.
//
// nutcracker cannot follow a cluster, so it stands before four Valkeys with no durability. They keep
// it busier than synced writes would, which is to its advantage. HAProxy stands before one Baton node.
package proxies

import (
	"context"
	"errors"
	"fmt"
	"regexp"
	"slices"
	"time"

	"github.com/spf13/cobra"
	"github.com/spf13/pflag"
	"golang.org/x/sync/errgroup"

	"example.com/baton/benchmarks/rig"
	"example.com/baton/internal/cli/bench"
	"example.com/baton/internal/cli/bench/load"
	"example.com/baton/internal/cli/client"
	"example.com/baton/internal/testing/testcluster"
	"example.com/baton/internal/testing/valkey"
)

var (
	flags = pflag.NewFlagSet("proxies", pflag.ContinueOnError)

	pattern   = flags.String("cases", "", "regular expression for the cases: clients, pipelines, lone, mixed, nodes, writes, hot (default: all)")
	firstCore = flags.Int("proxy-core", 20, "the first of four cores for the proxies")
	duration  = flags.Duration("duration", 3*time.Second, "of each run")
	rounds    = flags.Int("rounds", 3, "runs of each way, in turn")
)

const warmup = 700 * time.Millisecond

// Command returns the benchmark.
func Command() *cobra.Command {
	return rig.Benchmark{Name: "proxies", Short: "Compare the gateway with other proxies, and with none", Flags: flags, Nodes: 4, Run: run}.Command()
}

// A scene is one load, sent in several ways.
type scene struct {
	name     string
	workload bench.Workload
	load.Shape
	workers int  // of the gateway
	oneNode bool // so that HAProxy can stand before it
	direct  bool
	peer    string
}

func scenes() []scene {
	kv := func(writes float64) bench.Workload { return bench.KV{Family: "string", Writes: writes} }
	return []scene{
		{name: "clients", workload: kv(30), Shape: load.Shape{Connections: 1000, Pipeline: 1}, workers: 1, peer: "nutcracker"},
		{name: "pipelines", workload: kv(30), Shape: load.Shape{Connections: 256, Pipeline: 16}, workers: 1, peer: "nutcracker"},
		{name: "mixed", workload: kv(30), Shape: load.Shape{Rate: 20_000, Connections: 256, Pipeline: 1}, workers: 1, direct: true},
		{name: "nodes", workload: kv(30), Shape: load.Shape{Connections: 1000, Pipeline: 1}, workers: 4, direct: true},
		{name: "writes", workload: kv(100), Shape: load.Shape{Rate: 200_000, Connections: 64, Pipeline: 256}, workers: 1, direct: true},
		{name: "hot", workload: bench.Onsale{Mix: "hot"}, Shape: load.Shape{Rate: 100_000, Connections: 64, Pipeline: 256}, workers: 1, direct: true},
		{name: "lone", workload: kv(0), Shape: load.Shape{Connections: 1, Pipeline: 1}, workers: 1, oneNode: true, direct: true, peer: "HAProxy"},
	}
}

// proxy is a running one. The zero value is none.
type proxy struct {
	addr string
	pid  int
}

// way is one path from the load to some servers.
type way struct {
	name string
	proxy
	addrs   []string
	pids    []int
	results []result
}

type result struct {
	*bench.Report
	proxyCores, serverCores float64
}

func run(ctx context.Context, r *rig.Rig) error {
	wanted, err := regexp.Compile(*pattern)
	if err != nil {
		return err
	}
	fmt.Printf("%s Thousands of operations a second, and ms. Medians of %d runs.\n\n", r, *rounds)
	rig.Header("Case", "Way", "Served", "Per proxy core", "Per server core", "Per core of both", "Read p50", "Write p50")
	for _, s := range scenes() {
		if !wanted.MatchString(s.name) {
			continue
		}
		systems := r.Batons()
		if s.oneNode {
			systems = r.LoneBatons(r.ServerCPUs())
		}
		for _, system := range systems {
			if err := r.Run(ctx, system, func(c rig.Cluster) error { return s.play(ctx, r, system.Name, c.(rig.Baton)) }); err != nil {
				return fmt.Errorf("%s: %w", s.name, err)
			}
		}
	}
	return nil
}

func (s *scene) play(ctx context.Context, r *rig.Rig, name string, c rig.Baton) error {
	g, err := c.StartGateway(ctx, rig.Cores{First: *firstCore, Count: s.workers})
	if err != nil {
		return err
	}
	addrs, pids := c.Addrs(), pidsOf(c.Nodes())
	ways := []*way{{name: name + ", through a gateway", proxy: proxy{g.Addr, g.Pid()}, addrs: addrs, pids: pids}}
	if s.direct {
		ways = append(ways, &way{name: "direct", addrs: addrs, pids: pids})
	}
	other := haproxy
	switch s.peer {
	case "":
		return s.compare(ctx, r, ways)
	case "nutcracker":
		other, addrs, pids = nutcracker, nil, nil
		for range c.Nodes() {
			server, err := valkey.Start(ctx, valkey.Options{Dir: c.Node(0).Dir, CPUs: r.ServerCPUs()})
			if err != nil {
				return err
			}
			defer server.Close()
			addrs, pids = append(addrs, server.Addr), append(pids, server.Pid())
		}
	}
	return peer(other).with(ctx, r, addrs, func(p proxy) error {
		return s.compare(ctx, r, append(ways, &way{name: s.peer, proxy: p, addrs: addrs, pids: pids}))
	})
}

func pidsOf(nodes []*testcluster.Node) (pids []int) {
	for _, n := range nodes {
		pids = append(pids, n.Pid())
	}
	return pids
}

// compare gives each way keys of its own, and then takes them in turn.
func (s *scene) compare(ctx context.Context, r *rig.Rig, ways []*way) error {
	var benches []*bench.Bench
	for _, w := range ways {
		cfg := bench.Defaults()
		cfg.Target, cfg.Workload, cfg.Keys = load.Target{Addrs: w.addrs, Through: w.addr}, s.workload, r.Keys
		b, err := bench.Open(cfg)
		if err != nil {
			return err
		}
		defer b.Close()
		if err := b.Preload(ctx); err != nil {
			return fmt.Errorf("%s: %w", w.name, err)
		}
		benches = append(benches, b)
	}
	for range *rounds {
		for i, w := range ways {
			if err := w.measure(ctx, benches[i], s.Shape); err != nil {
				return fmt.Errorf("%s: %w", w.name, err)
			}
		}
	}
	for _, w := range ways {
		w.print(s.name)
	}
	return nil
}

func (w *way) measure(ctx context.Context, b *bench.Bench, shape load.Shape) (err error) {
	var r result
	var meters errgroup.Group
	meter := func(cores *float64, pids ...int) {
		meters.Go(func() (err error) {
			if err = client.Pause(ctx, warmup+*duration/10); err == nil { // well within the time that is measured
				*cores, err = rig.CoresOf(ctx, pids, *duration*8/10)
			}
			return err
		})
	}
	if meter(&r.serverCores, w.pids...); w.pid != 0 {
		meter(&r.proxyCores, w.pid)
	}
	shape.Warmup, shape.Duration = warmup, *duration
	r.Report, err = b.Run(ctx, shape)
	if err = errors.Join(err, meters.Wait()); err != nil {
		return err
	}
	if len(r.Violations)+len(r.Errors) > 0 {
		return fmt.Errorf("errors %v and violations %v", r.Errors, r.Violations)
	}
	w.results = append(w.results, r)
	return nil
}

func (w *way) print(scene string) {
	median := func(format string, figure func(result) float64) string {
		if figures := rig.Each(w.results, figure); slices.Min(figures) > 0 {
			return fmt.Sprintf(format, rig.Median(figures))
		}
		return ""
	}
	per := func(cores func(result) float64) string {
		return median("%.0f", func(r result) float64 {
			if cores(r) == 0 {
				return 0
			}
			return r.OpsPerSecond / 1000 / cores(r)
		})
	}
	rig.Row(scene, w.name, per(func(result) float64 { return 1 }),
		per(func(r result) float64 { return r.proxyCores }), per(func(r result) float64 { return r.serverCores }),
		per(func(r result) float64 { return r.proxyCores + r.serverCores }),
		median("%.3f", func(r result) float64 { return r.Read.P50 }), median("%.3f", func(r result) float64 { return r.Write.P50 }))
}
