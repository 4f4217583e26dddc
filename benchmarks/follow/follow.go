// Package follow times a backfill of a cluster's whole history, by the Go consumer and
// by `baton follow`. It prints a Markdown table.
package follow

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"io"
	"os"
	"slices"
	"time"

	"github.com/dustin/go-humanize"
	"github.com/spf13/cobra"
	"github.com/spf13/pflag"

	"example.com/baton/benchmarks/rig"
	"example.com/baton/changes"
	"example.com/baton/internal/cli/bench"
	"example.com/baton/internal/cli/bench/load"
)

var (
	flags = pflag.NewFlagSet("follow", pflag.ContinueOnError)

	writing = flags.Duration("writing", 10*time.Second, "how long to write first, as fast as possible")
	repeats = flags.Int("repeats", 3, "runs of each reader")
)

// A reader reads up to the present, and returns how many changes or lines that took.
type reader struct {
	name string
	read func(context.Context, rig.Baton) (int, error)
}

var readers = []reader{
	{"Go consumer", consume},
	{"`baton follow`", follow()},
	{"`baton follow --json`", follow("--json")},
}

// Command returns the benchmark.
func Command() *cobra.Command {
	return rig.Benchmark{Name: "follow", Short: "Time a backfill of a cluster's whole history", Flags: flags, Nodes: 3, Run: run}.Command()
}

func run(ctx context.Context, r *rig.Rig) error {
	if *repeats < 1 {
		return errors.New("there must be a run")
	}
	fmt.Printf("%s Medians of %d runs.\n\n", r, *repeats)
	rig.Header("System", "Reader", "Changes", "Changes/s", "Worst run")
	cfg := bench.Defaults()
	cfg.Workload, cfg.Keys = bench.KV{Family: "string", Writes: 100}, r.Keys
	for _, s := range r.Batons() {
		err := r.With(ctx, s, cfg, func(c rig.Cluster, b *bench.Bench) error {
			if _, err := b.Run(ctx, load.Shape{Connections: 48, Pipeline: 32, Duration: *writing}); err != nil {
				return err
			}
			for _, reader := range readers {
				if err := reader.measure(ctx, s.Name, c.(rig.Baton)); err != nil {
					return fmt.Errorf("%s: %w", reader.name, err)
				}
			}
			return nil
		})
		if err != nil {
			return err
		}
	}
	return nil
}

func (r reader) measure(ctx context.Context, system string, c rig.Baton) (err error) {
	var count int
	var speeds []float64
	for range *repeats {
		began := time.Now()
		if count, err = r.read(ctx, c); err != nil {
			return err
		}
		speeds = append(speeds, float64(count)/time.Since(began).Seconds())
	}
	rig.Row(system, r.name, humanize.Comma(int64(count)), humanize.Comma(int64(rig.Median(speeds))), humanize.Comma(int64(slices.Min(speeds))))
	return nil
}

func consume(ctx context.Context, c rig.Baton) (count int, _ error) {
	consumer, err := changes.Follow(ctx, changes.Config{Addrs: c.Addrs(), UntilNow: true})
	if err != nil {
		return 0, err
	}
	defer consumer.Close()
	for err == nil {
		var events []changes.Event
		events, err = consumer.Poll(ctx)
		for i := range events {
			count += len(events[i].Changes)
		}
	}
	if errors.Is(err, io.EOF) {
		return count, nil
	}
	return 0, err
}

func follow(flags ...string) func(context.Context, rig.Baton) (int, error) {
	return func(ctx context.Context, c rig.Baton) (int, error) {
		var lines lineCounter
		cmd := c.Command(ctx, append([]string{"follow", "--until", "now"}, flags...)...)
		cmd.Stdout, cmd.Stderr = &lines, os.Stderr
		err := cmd.Run()
		return int(lines), err
	}
}

type lineCounter int

func (c *lineCounter) Write(p []byte) (int, error) {
	*c += lineCounter(bytes.Count(p, []byte{'\n'}))
	return len(p), nil
}
