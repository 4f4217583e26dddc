// Package archive measures what an archive costs the on-sale, and how much a lost cluster would lose.
package archive

import (
	"cmp"
	"context"
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"time"

	"github.com/spf13/cobra"
	"github.com/spf13/pflag"
	"golang.org/x/sync/errgroup"

	"example.com/baton/benchmarks/rig"
	"example.com/baton/internal/cli/bench"
	"example.com/baton/internal/cli/bench/load"
)

var (
	flags        = pflag.NewFlagSet("archive", pflag.ContinueOnError)
	rate         = flags.Float64("rate", 0, "operations a second (default: 70% of the rate flat out)")
	rounds       = flags.Int("rounds", 3, "how often to measure without and with an archive, in turn")
	connections  = flags.Int("connections", 256, "of the load, each with up to 16 requests in flight")
	gatewayCPU   = flags.Int("gateway-cpu", 20, "the first of the gateway's cores")
	gatewayCores = flags.Int("gateway-cores", 2, "how many it has")
	store        = flags.String("store", "", "folder for the archive, as on another disk (default: beside the nodes)")
	duration     = flags.Duration("duration", 15*time.Second, "of each steady load")
	turns        = flags.String("turns", "", "compare only these figures, in turns on one cluster: a regular expression for p99, peak and kill")
	archivers    = flags.StringArray("archiver", []string{""}, "with --turns, the program that archives, or '' for the nodes'; repeat it to compare versions")
)

// Command returns the benchmark.
func Command() *cobra.Command {
	return rig.Benchmark{Name: "archive", Short: "Measure the on-sale with and without an archive, and time a backup and a restore", Flags: flags, Nodes: 4, Run: run}.Command()
}

func shape(rate float64, d time.Duration) load.Shape {
	return load.Shape{Rate: rate, Connections: *connections, Trace: true, Pipeline: 16, Warmup: 500 * time.Millisecond, Duration: d}
}

func run(ctx context.Context, r *rig.Rig) error {
	cfg := bench.Defaults()
	cfg.Workload, cfg.Keys, cfg.Timeout = bench.Onsale{Mix: "full"}, r.Keys, 30*time.Second
	fmt.Println(r)
	try := func(s rig.System, archived bool, do func(*trial, context.Context) error) error {
		return r.With(ctx, s.ThroughGateway(rig.Cores{First: *gatewayCPU, Count: *gatewayCores}), cfg, func(c rig.Cluster, b *bench.Bench) error {
			t := &trial{Baton: c.(rig.Baton), bench: b, archived: archived, cells: []string{s.Name, fmt.Sprint(archived)}}
			t.dir = filepath.Dir(t.Node(0).Dir)
			t.archive = filepath.Join(cmp.Or(*store, t.dir), "archive-"+filepath.Base(t.dir))
			defer os.RemoveAll(t.archive)
			return do(t, ctx)
		})
	}
	if *turns != "" {
		for _, s := range r.Batons() {
			if err := try(s, true, (*trial).takeTurns); err != nil {
				return err
			}
		}
		return nil
	}
	rig.Header("System", "Archive", "Offered a second", "Write p99, ms", "Nodes' cores", "Age of the newest mark at p99, s", "Operations a second, flat out",
		"Backup", "Slowest write at a kill, ms", "Restore")
	for range *rounds {
		for _, s := range r.Batons() {
			for _, archived := range []bool{false, true} {
				if err := try(s, archived, (*trial).run); err != nil {
					return err
				}
			}
		}
	}
	return nil
}

// A trial fills one row.
type trial struct {
	rig.Baton
	bench        *bench.Bench
	archived     bool
	dir, archive string
	cells        []string
	kills        int
}

func (t *trial) note(format string, args ...any) {
	t.cells = append(t.cells, fmt.Sprintf(format, args...))
}

func (t *trial) findRate(ctx context.Context) error {
	if *rate != 0 {
		return nil
	}
	thousands, err := t.flatOut(ctx) // rig.Peak is far lower after one slow sync
	*rate = 0.7 * 1000 * thousands
	return err
}

func (t *trial) run(ctx context.Context) error {
	if err := t.findRate(ctx); err != nil {
		return err
	}
	t.note("%.0f", *rate)
	if err := t.underLoad(ctx); err != nil {
		return err
	}
	if err := t.restore(ctx); err != nil {
		return err
	}
	rig.Row(t.cells...)
	return nil
}

func (t *trial) underLoad(ctx context.Context) error {
	if t.archived {
		stop, err := t.startArchiver(ctx, "")
		if err != nil {
			return err
		}
		defer stop()
	}
	var cores float64
	var ages []float64
	var watching errgroup.Group
	watching.Go(func() (err error) {
		cores, err = rig.BusyCores(ctx, t.Baton, *duration)
		return err
	})
	watching.Go(func() (err error) {
		ages, err = t.sampleAges(ctx)
		return err
	})
	steady, err := t.load(ctx, *rate, *duration)
	if err = cmp.Or(err, watching.Wait()); err != nil {
		return err
	}
	t.note("%.1f", steady.Write.P99)
	t.note("%.2f", cores)
	if t.archived {
		t.note("%.2f", ages[len(ages)*99/100])
	} else {
		t.note("")
	}
	flatOut, err := t.load(ctx, 0, *duration/2)
	if err != nil {
		return err
	}
	t.note("%.0f", flatOut.OpsPerSecond)
	if err := t.backUp(ctx); err != nil { // before the kill, since healing would share the disk
		return err
	}
	time.AfterFunc(2*time.Second, t.Node(1).Kill)
	failing, err := t.load(ctx, *rate, 4*time.Second)
	if err != nil {
		return err
	}
	t.note("%.0f", failing.Write.Max)
	return nil
}

func (t *trial) load(ctx context.Context, rate float64, d time.Duration) (*bench.Report, error) {
	report, err := t.bench.Run(ctx, shape(rate, d))
	if err == nil && (len(report.Violations) > 0 || report.GivenUp > 0) {
		err = fmt.Errorf("%d operations were given up, and these answers were wrong: %v", report.GivenUp, report.Violations)
	}
	return report, err
}

// sampleAges returns them in order. It asks as often without an archive, since a status costs the nodes something.
func (t *trial) sampleAges(ctx context.Context) (ages []float64, _ error) {
	for end := time.Now().Add(*duration); time.Now().Before(end); time.Sleep(130 * time.Millisecond) {
		s, err := t.Status(ctx)
		if err != nil {
			return nil, err
		}
		for _, a := range s.Archives {
			ages = append(ages, a.AgeSeconds)
		}
	}
	slices.Sort(ages)
	return ages, nil
}
