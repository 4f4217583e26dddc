//go:build linux

// Longlived measures what a node needs to run for months, with consumers that are hours behind.
//
//	taskset -c 4-5 go run ./benchmarks/longlived --server-cpus 0-3 stalled|backfill|restart|memory|endless|expiry|pauses
package main

import (
	"context"
	"errors"
	"fmt"
	"io"
	"maps"
	"net/http"
	"os"
	"os/signal"
	"path/filepath"
	"slices"
	"strconv"
	"syscall"
	"time"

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
	program     = pflag.String("baton", "", "Baton program (default: build this one)")
	serverCPUs  = pflag.String("server-cpus", "0-3", "cores for all the nodes, as for taskset")
	indexerCPUs = pflag.String("indexer-cpus", "4-5", "backfill: cores for the consumer, which is a process of its own")
	share       = pflag.Float64("share", 1, "backfill: the part of the peak to offer")
	traces      = pflag.String("traces", "", "backfill and pauses: a folder for n0's execution trace of each timed run")
	keys        = pflag.Int("keys", bench.Defaults().Keys, "keys to preload")
	gigabytes   = pflag.Float64("gb", 2, "restart: the node's data; stalled: how far behind on each node; endless: how much to write")
	rate        = pflag.Float64("rate", 0, "operations a second; backfill finds the peak without it, and restart skips its rewrites")
)

var measurements = map[string]func(context.Context) error{
	"stalled": stalled, "backfill": backfill, "restart": restart, "memory": memory, "endless": endless, "expiry": expiry, "pauses": pauses,
}

func main() {
	pflag.Parse()
	ctx, stop := signal.NotifyContext(context.Background(), os.Interrupt, syscall.SIGTERM)
	err := fmt.Errorf("name one of %v", slices.Sorted(maps.Keys(measurements)))
	if measure := measurements[pflag.Arg(0)]; measure != nil {
		err = measure(ctx)
	} else if pflag.Arg(0) == "indexer" && pflag.NArg() == 2 {
		err = indexer(ctx, pflag.Arg(1))
	}
	stop()
	if err != nil {
		fmt.Fprintln(os.Stderr, err)
		os.Exit(1)
	}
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
