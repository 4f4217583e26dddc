// Package longlived measures what a node needs to run for months, with consumers that are hours behind.
package longlived

import (
	"context"
	"errors"
	"fmt"
	"io"
	"maps"
	"net/http"
	"os"
	"path/filepath"
	"slices"
	"strconv"
	"strings"
	"time"

	"github.com/spf13/cobra"
	"github.com/spf13/pflag"
	"golang.org/x/sync/errgroup"
	"golang.org/x/sys/unix"

	"example.com/baton/internal/cli/bench"
	"example.com/baton/internal/cli/bench/load"
	"example.com/baton/internal/testing/testcluster"
)

const (
	mb = 1e6
	// keyBytes is a key of 24 bytes and its value of 256.
	keyBytes = 280
)

var (
	flags = pflag.NewFlagSet("longlived", pflag.ContinueOnError)

	program     = flags.String("baton", "", "Baton program (default: build this one)")
	serverCPUs  = flags.String("server-cpus", "0-3", "cores for all the nodes, as for taskset")
	indexerCPUs = flags.String("indexer-cpus", "4-5", "backfill: cores for the consumer, which is a process of its own")
	connections = flags.Int("connections", 1, "backfill: the consumer's connections to the node")
	share       = flags.Float64("share", 1, "backfill: the part of the peak to offer")
	traces      = flags.String("traces", "", "backfill and pauses: a folder for n0's execution trace of each timed run")
	keys        = flags.Int("keys", bench.Defaults().Keys, "keys to preload")
	gigabytes   = flags.Float64("gb", 2, "restart: the node's data; stalled: how far behind on each node; endless: how much to write")
	rate        = flags.Float64("rate", 0, "operations a second; backfill finds the peak without it, and restart skips its rewrites")
)

var measurements = map[string]func(context.Context) error{
	"stalled": stalled, "backfill": backfill, "restart": restart, "memory": memory, "endless": endless, "expiry": expiry, "pauses": pauses,
}

// Command returns the benchmark.
func Command() *cobra.Command {
	names := slices.Sorted(maps.Keys(measurements))
	cmd := &cobra.Command{
		Use: "longlived " + strings.Join(names, "|"), Short: "Measure what a node needs to run for months",
		ValidArgs: names, Args: cobra.MatchAll(cobra.ExactArgs(1), cobra.OnlyValidArgs),
		RunE: func(cmd *cobra.Command, args []string) error { return measurements[args[0]](cmd.Context()) },
	}
	cmd.Flags().AddFlagSet(flags)
	cmd.AddCommand(&cobra.Command{
		Use: "indexer TASK", Hidden: true, Args: cobra.ExactArgs(1),
		RunE: func(cmd *cobra.Command, args []string) error { return indexer(cmd.Context(), args[0]) },
	})
	return cmd
}

// A subject is a cluster, and a checked load for it.
type subject struct {
	*testcluster.Cluster
	*bench.Bench
}

// with starts a cluster for as long as use runs. Its keys are not preloaded yet.
func with(ctx context.Context, nodes, keys int, workload bench.Workload, flags []string, use func(subject) error) (err error) {
	c, err := testcluster.Start(ctx, testcluster.Options{
		Nodes: nodes, Binary: *program, Flags: append(flags, "--nodes-per-machine", strconv.Itoa(nodes)),
		Prepare: func(n *testcluster.Node) { n.CPUs = *serverCPUs },
	})
	if err != nil {
		return err
	}
	defer func() { err = errors.Join(err, c.Close()) }()
	cfg := bench.Defaults()
	cfg.Target.Addrs, cfg.Keys, cfg.Workload, cfg.Skew = c.Addrs(), keys, workload, 0
	b, err := bench.Open(cfg)
	if err != nil {
		return err
	}
	defer b.Close()
	if err := use(subject{c, b}); err != nil {
		return err
	}
	if violations := b.Violations(); len(violations) > 0 {
		return fmt.Errorf("broken promises: %v", violations)
	}
	return nil
}

var onlyWrites = bench.KV{Family: "string", Writes: 100, Members: 1}

// run offers so many operations a second, or with 0 as many as the cluster takes.
func (s subject) run(ctx context.Context, rate float64, d time.Duration) (*bench.Report, error) {
	r, err := s.Run(ctx, load.Shape{Rate: rate, Connections: 32, Pipeline: 128, Duration: d})
	return r, errors.Join(err, ctx.Err())
}

// traced is run, with an execution trace of n0 if --traces asks for one.
func (s subject) traced(ctx context.Context, name string, rate float64, d time.Duration) (r *bench.Report, err error) {
	var group errgroup.Group
	if *traces != "" {
		group.Go(func() error {
			reply, err := http.Get(fmt.Sprintf("http://%s/debug/pprof/trace?seconds=%.0f", s.Node(0).HTTPAddr, d.Seconds()))
			if err != nil {
				return err
			}
			defer reply.Body.Close()
			trace, err := io.ReadAll(reply.Body)
			return errors.Join(err, os.WriteFile(filepath.Join(*traces, name+".trace"), trace, 0o600))
		})
	}
	r, err = s.run(ctx, rate, d)
	return r, errors.Join(err, group.Wait())
}

// write writes flat out until so many bytes of keys and values are saved, and calls each after every few seconds.
func (s subject) write(ctx context.Context, bytes float64, each func(written float64) error) error {
	for written := 0.0; written < bytes; {
		r, err := s.run(ctx, 0, 3*time.Second)
		if err != nil {
			return err
		}
		written += float64(r.Ops) * keyBytes
		if err := each(written); err != nil {
			return err
		}
	}
	return nil
}

// peak returns --rate, or else the highest load that keeps write p99 within 10 ms. It climbs or
// falls from a guess, multiplying or dividing by step.
func (s subject) peak(ctx context.Context, guess, step float64) (float64, error) {
	if *rate > 0 {
		return *rate, nil
	}
	held, failed := 0.0, 0.0
	for offered, misses := guess, 0; held == 0 || failed == 0; {
		if offered < 10_000 {
			return 0, errors.New("no load keeps write p99 within 10 ms")
		}
		r, err := s.run(ctx, offered, 2*time.Second)
		if err != nil {
			return 0, err
		}
		switch misses++; {
		case r.Write.P99 <= 10:
			held, offered, misses = offered, offered*step, 0
		case misses == 2: // one may be the disk's
			failed, offered, misses = offered, offered/step, 0
		}
	}
	return held, nil
}

// dropCache takes a node's files out of the page cache.
func dropCache(dir string) error {
	entries, err := os.ReadDir(dir)
	for _, entry := range entries {
		if f, openErr := os.Open(filepath.Join(dir, entry.Name())); openErr == nil {
			err = errors.Join(err, unix.Fadvise(int(f.Fd()), 0, 0, unix.FADV_DONTNEED), f.Close())
		}
	}
	return err
}
