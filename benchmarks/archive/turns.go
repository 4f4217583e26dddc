package archive

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"math/rand/v2"
	"os"
	"os/exec"
	"path/filepath"
	"regexp"
	"slices"
	"time"

	"example.com/baton/benchmarks/rig"
	"example.com/baton/internal/cli/bench"
	"example.com/baton/internal/cluster/admin"
)

// A gauge puts a load on the cluster, and returns one figure of it.
type gauge struct {
	name, unit string
	read       func(context.Context) (float64, error)
}

// takeTurns has one cluster serve without an archiver and with each, again and again. Two clusters differ by more
// than an archive costs.
func (t *trial) takeTurns(ctx context.Context) error {
	wanted, err := regexp.Compile(*turns)
	if err != nil {
		return err
	}
	if err := t.findRate(ctx); err != nil {
		return err
	}
	fmt.Printf("Offered %.0f a second.\n\n", *rate)
	rig.Header("Figure", "Archiver", "Each turn", "Median", "Over none")
	for _, g := range []gauge{{"p99", "write p99, ms", t.writeP99}, {"peak", "thousands a second", t.flatOut}, {"kill", "slowest at a kill, ms", t.slowestAtKill}} {
		if wanted.MatchString(g.name) {
			if err := t.compare(ctx, g); err != nil {
				return fmt.Errorf("%s: %w", g.name, err)
			}
		}
	}
	return nil
}

const noArchiver = "none"

func (t *trial) compare(ctx context.Context, g gauge) error {
	programs := append([]string{noArchiver}, *archivers...)
	figures := make([][]float64, len(programs))
	for round := range *rounds {
		for turn := range programs {
			i := (round + turn) % len(programs) // so that none keeps step with the checkpoints
			figure, err := t.takeTurn(ctx, programs[i], g)
			if err != nil {
				return err
			}
			figures[i] = append(figures[i], figure)
		}
	}
	for i, f := range figures {
		_, name := filepath.Split(programs[i])
		rig.Row(g.unit, cmp.Or(name, "baton"), fmt.Sprintf("%.1f", f), fmt.Sprintf("%.1f", rig.Median(f)), fmt.Sprintf("%.2f", rig.Median(f)/rig.Median(figures[0])))
	}
	return nil
}

func (t *trial) takeTurn(ctx context.Context, program string, g gauge) (float64, error) {
	if program != noArchiver {
		stop, err := t.startArchiver(ctx, program)
		if err != nil {
			return 0, err
		}
		defer stop()
	}
	return g.read(ctx)
}

// startArchiver returns once the archive has caught up. An empty program is the nodes'.
func (t *trial) startArchiver(ctx context.Context, program string) (stop func(), _ error) {
	archiver, began := t.Command(ctx, "archive", t.archive), time.Now()
	if program != "" {
		archiver.Path, archiver.Err = exec.LookPath(program)
	}
	archiver.Stderr = os.Stderr
	if err := archiver.Start(); err != nil {
		return nil, err
	}
	stop = func() { _, _ = archiver.Process.Kill(), archiver.Wait() }
	if err := t.Wait(ctx, func(s *admin.Status) bool {
		return len(s.Archives) > 0 && s.Archives[0].Marked && s.Archives[0].AgeSeconds < time.Since(began).Seconds()
	}); err != nil {
		stop()
		return nil, err
	}
	return stop, nil
}

func (t *trial) writeP99(ctx context.Context) (float64, error) {
	report, err := t.load(ctx, *rate, *duration)
	if err != nil {
		return 0, err
	}
	rig.Logf("writes %+v; each second's p99 %.0f", report.Write, rig.Each(report.BySecond, func(s bench.Second) float64 { return s.Write.P99 }))
	return report.Write.P99, nil
}

func (t *trial) flatOut(ctx context.Context) (float64, error) {
	report, err := t.load(ctx, 0, *duration/2)
	if err != nil {
		return 0, err
	}
	return report.OpsPerSecond / 1000, nil
}

// slowestAtKill spares the controller, whose failover takes longer.
func (t *trial) slowestAtKill(ctx context.Context) (float64, error) {
	nodes, controller, err := t.Actives(ctx)
	if err != nil {
		return 0, err
	}
	nodes = slices.DeleteFunc(nodes, func(n rig.Node) bool { return n == controller })
	victim := nodes[t.kills%len(nodes)] // one that keeps failing is kept out for long
	t.kills++
	killer := time.AfterFunc(time.Second+rand.N(time.Second), victim.Kill) // anywhere between two marks
	defer killer.Stop()
	report, err := t.load(ctx, *rate, 2*time.Second)
	if err != nil {
		return 0, err
	}
	return max(report.Read.Max, report.Write.Max), errors.Join(victim.Restart(ctx), t.WaitSettled(ctx))
}
