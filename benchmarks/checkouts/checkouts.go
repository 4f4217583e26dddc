// Package checkouts measures transactions across partitions, and what they cost the other requests. Each figure is a
// ratio of two loads that take turns on one cluster, through a gateway. Every answer and stream is checked.
package checkouts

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
)

var (
	flags = pflag.NewFlagSet("checkouts", pflag.ContinueOnError)

	pattern   = flags.String("cases", "", "regular expression for the cases: none, others, lone, hot, kill, freeze, causes (default: all)")
	firstCore = flags.Int("gateway-core", 20, "the first of the gateway's cores")
	workers   = flags.Int("gateway", 2, "the gateway's workers, each with a core")
	rate      = flags.Float64("rate", 40_000, "operations a second of the on-sale, where that is not at its peak")
	duration  = flags.Duration("duration", 3*time.Second, "of each run")
	rounds    = flags.Int("rounds", 3, "runs of each load, in turn")
)

const warmup = time.Second

// Command returns the benchmark.
func Command() *cobra.Command {
	return rig.Benchmark{Name: "checkouts", Short: "Measure transactions across partitions against their targets", Flags: flags, Nodes: 4, Run: run}.Command()
}

// A scene compares a load that has checkouts with one that has none.
type scene struct {
	name, unit, target string
	with, without      bench.Workload
	load.Shape
	fault  func(rig.Node) (undo func(context.Context) error)
	figure func(*bench.Report) float64
}

func scenes() []scene {
	mix, full := bench.Onsale{Mix: "checkout"}, bench.Onsale{Mix: "full"}
	return []scene{
		{name: "others", unit: "p99 of other reads or writes, ms", target: "1.1 or less", with: mix, without: full, Shape: steady(1), figure: othersP99},
		{
			name: "lone", unit: "p50, ms", target: "3.5 or less", with: bench.Checkouts{Events: 16}, without: bench.KV{Family: "string", Writes: 100},
			Shape: load.Shape{Connections: 1, Pipeline: 1}, figure: func(r *bench.Report) float64 { return max(r.Write.P50, r.Checkout.P50) },
		},
		{
			name: "hot", unit: "thousands a second", target: "0.4 or more", with: bench.Checkouts{Events: 1}, without: bench.Checkouts{Events: 1, OneSlot: true},
			Shape: load.Shape{Connections: 1000, Pipeline: 1}, figure: thousands,
		},
		{name: "kill", unit: "slowest request, ms", target: "1.25 or less", with: mix, without: full, Shape: steady(1), fault: kill, figure: slowest},
		{name: "freeze", unit: "slowest request, ms", target: "1.25 or less", with: mix, without: full, Shape: steady(1), fault: freeze, figure: slowest},
	}
}

func steady(pace float64) load.Shape {
	return load.Shape{Rate: pace * *rate, Connections: 1024, Pipeline: 1}
}

func othersP99(r *bench.Report) float64 { return max(r.Read.P99, r.Write.P99) }
func thousands(r *bench.Report) float64 { return r.OpsPerSecond / 1000 }
func slowest(r *bench.Report) float64   { return max(r.Read.Max, r.Write.Max, r.Checkout.Max) }

func kill(n rig.Node) func(context.Context) error {
	n.Kill()
	return n.Restart
}

func freeze(n rig.Node) func(context.Context) error {
	n.Freeze()
	return func(context.Context) error {
		n.Thaw()
		return nil
	}
}

func run(ctx context.Context, r *rig.Rig) error {
	wanted, err := regexp.Compile(*pattern)
	if err != nil {
		return err
	}
	var systems []rig.System
	for _, s := range r.Batons() {
		systems = append(systems, s.ThroughGateway(rig.Cores{First: *firstCore, Count: *workers}))
	}
	if len(systems) == 0 || *rounds < 1 {
		return errors.New("it takes a Baton, and a round")
	}
	fmt.Printf("%s Medians of %d runs, and their ranges.\n\n", r, *rounds)
	rig.Header("Case", "Figure", "With", "Without", "Ratio", "Target")
	if wanted.MatchString("none") && len(systems) > 1 {
		if err := compareVersions(ctx, r, systems[:2]); err != nil {
			return fmt.Errorf("none: %w", err)
		}
	}
	for _, s := range scenes() {
		if !wanted.MatchString(s.name) {
			continue
		}
		if err := r.Run(ctx, systems[0], func(c rig.Cluster) error { return s.play(ctx, r, c.(rig.Baton)) }); err != nil {
			return fmt.Errorf("%s: %w", s.name, err)
		}
	}
	if !wanted.MatchString("causes") {
		return nil
	}
	return r.Run(ctx, systems[0], func(c rig.Cluster) error { return findCauses(ctx, r, c.(rig.Baton)) })
}

// compareVersions gives the cost of an on-sale with no checkouts across partitions, at its peak. The second version lacks
// them. Both run at once on the same cores, since a machine drifts by far more between two runs than they differ.
func compareVersions(ctx context.Context, r *rig.Rig, systems []rig.System) error {
	s := scene{name: "none", unit: "thousands for each second of processor time", target: "0.99 or more", Shape: load.Shape{Connections: 256, Pipeline: 16}}
	var figures [2][]float64
	cfg := config(r, bench.Onsale{Mix: "full"})
	for round := range *rounds {
		var both errgroup.Group
		start := func(i int, c rig.Cluster, b *bench.Bench) {
			both.Go(func() error {
				report, cores, err := s.measureWithCores(ctx, c.(rig.Baton), b)
				if err == nil {
					figures[i] = append(figures[i], thousands(report)/cores)
				}
				return err
			})
		}
		first := round % 2
		if err := r.With(ctx, systems[first], cfg, func(c rig.Cluster, b *bench.Bench) error {
			return r.With(ctx, systems[1-first], cfg, func(other rig.Cluster, its *bench.Bench) error {
				start(first, c, b)
				start(1-first, other, its)
				return both.Wait()
			})
		}); err != nil {
			return err
		}
		rig.Logf("none, pair %d: %.3f", round+1, figures[0][round]/figures[1][round])
	}
	s.print(figures)
	return nil
}

// measureWithCores also returns how many cores the nodes and the gateway kept busy.
func (s *scene) measureWithCores(ctx context.Context, c rig.Baton, b *bench.Bench) (*bench.Report, float64, error) {
	pids := []int{c.Gateway().Pid()}
	for _, n := range c.Processes() {
		pids = append(pids, n.Pid())
	}
	var cores float64
	var watching errgroup.Group
	watching.Go(func() (err error) {
		if err = client.Pause(ctx, warmup); err == nil {
			cores, err = rig.CoresOf(ctx, pids, *duration)
		}
		return err
	})
	report, err := s.measure(ctx, c, b, 0)
	err = errors.Join(err, watching.Wait())
	return report, cores, err
}

func config(r *rig.Rig, w bench.Workload) bench.Config {
	cfg := bench.Defaults()
	cfg.Workload, cfg.Keys, cfg.Consumers, cfg.OwnKeys = w, r.Keys, 2, true
	return cfg
}

func preloaded(ctx context.Context, r *rig.Rig, c rig.Baton, w bench.Workload) (*bench.Bench, error) {
	cfg := config(r, w)
	cfg.Target = load.Target{Addrs: c.Addrs(), Through: c.Gateway().Addr}
	b, err := bench.Open(cfg)
	if err != nil {
		return nil, err
	}
	if err := b.Preload(ctx); err != nil {
		b.Close()
		return nil, err
	}
	return b, nil
}

func (s *scene) play(ctx context.Context, r *rig.Rig, c rig.Baton) (err error) {
	var benches [2]*bench.Bench
	for i, w := range []bench.Workload{s.with, s.without} {
		if benches[i], err = preloaded(ctx, r, c, w); err != nil {
			return err
		}
		defer benches[i].Close()
	}
	var figures [2][]float64
	for turn := range 2 * *rounds {
		report, err := s.measure(ctx, c, benches[turn%2], turn)
		if err != nil {
			return err
		}
		figures[turn%2] = append(figures[turn%2], s.figure(report))
	}
	s.print(figures)
	return errors.Join(rig.Audit(ctx, benches[0]), rig.Audit(ctx, benches[1]))
}

func (s *scene) measure(ctx context.Context, c rig.Baton, b *bench.Bench, turn int) (*bench.Report, error) {
	nodes, controller, err := c.Actives(ctx)
	if err != nil {
		return nil, err
	}
	nodes = slices.DeleteFunc(nodes, func(n rig.Node) bool { return n == controller })
	undo := func(context.Context) error { return nil }
	var striking errgroup.Group
	if s.fault != nil {
		striking.Go(func() error {
			err := client.Pause(ctx, warmup+*duration/3)
			undo = s.fault(nodes[turn%len(nodes)])
			return err
		})
	}
	shape := s.Shape
	shape.Warmup, shape.Duration = warmup, *duration
	report, err := b.Run(ctx, shape)
	if err = errors.Join(err, striking.Wait(), undo(ctx), c.WaitSettled(ctx)); err != nil {
		return nil, err
	}
	if len(report.Violations)+len(report.Errors) > 0 {
		return nil, fmt.Errorf("errors %v and violations %v", report.Errors, report.Violations)
	}
	rig.Logf("%s, %s: %.0f a second; reads %+v; writes %+v; checkouts %+v", s.name, report.Workload, report.OpsPerSecond, report.Read, report.Write, report.Checkout)
	return report, nil
}

func cell(f []float64) string {
	return fmt.Sprintf("%.2f (%.2f–%.2f)", rig.Median(f), slices.Min(f), slices.Max(f))
}

func (s *scene) print(figures [2][]float64) {
	rig.Row(s.name, s.unit, cell(figures[0]), cell(figures[1]), fmt.Sprintf("%.2f", rig.Median(figures[0])/rig.Median(figures[1])), s.target)
}
