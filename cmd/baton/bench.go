package main

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"strings"
	"time"

	"github.com/dustin/go-humanize"
	"github.com/spf13/cobra"

	"example.com/baton/internal/cli/bench"
	"example.com/baton/internal/cli/bench/load"
	"example.com/baton/internal/cli/client"
)

func newBenchCommand() *cobra.Command {
	cmd := &cobra.Command{
		Use:   "bench",
		Short: "Put a cluster under load, and check every answer",
		Long: `Puts a cluster under load with keys of its own, checks every answer and every
stream, and reports speed and the longest waits. It fails if any promise is broken.
With --consumers 0 it works on any Redis Cluster.`,
	}
	cmd.AddCommand(newOnsaleCommand(), newKVCommand())
	return cmd
}

func newOnsaleCommand() *cobra.Command {
	cmd := &cobra.Command{
		Use:   "onsale",
		Short: "Run an on-sale: sessions, carts and contended seat holds",
		Example: `  baton bench onsale
  baton bench onsale --rate 200000 --duration 1m`,
	}
	var onsale bench.Onsale
	cmd.Flags().StringVar(&onsale.Mix, "mix", "full", "basic (strings, hashes and SET NX), full (also scripts and transactions), hot (a fifth of the load on one hash tag), sections (a fifth on 64) or checkout (a twentieth across partitions, with --gateway)")
	cfg := bench.Defaults()
	cfg.Consumers, cfg.Probe = 2, true
	return benchCommand(cmd, cfg, &onsale)
}

func newKVCommand() *cobra.Command {
	cmd := &cobra.Command{
		Use:   "kv",
		Short: "Run one kind of read and one kind of write",
		Example: `  baton bench kv --writes 100 --pipeline 1
  baton bench kv --family zset --members 1000
  baton bench kv --connections 1 --pipeline 1    # a lone client`,
	}
	var kv bench.KV
	flags := cmd.Flags()
	flags.StringVar(&kv.Family, "family", "string", "commands to use: "+strings.Join(bench.Families(), ", "))
	flags.Float64Var(&kv.Writes, "writes", 30, "percentage of writes")
	flags.IntVar(&kv.Members, "members", 1, "members of each collection; --keys then counts members")
	flags.BoolVar(&kv.HotKey, "hot-key", false, "use one key for everything")
	return benchCommand(cmd, bench.Defaults(), &kv)
}

// benchCommand completes cmd with what all workloads share. cfg holds the defaults.
func benchCommand(cmd *cobra.Command, cfg bench.Config, workload bench.Workload) *cobra.Command {
	flags := cmd.Flags()
	connection := addConnectionFlags(flags)
	var shape load.Shape
	rates := flags.Float64Slice("rate", []float64{0}, "operations a second in an open loop, or 0 for a closed one; several are run in turn")
	startAt := flags.Time("start-at", time.Time{}, []string{time.RFC3339}, "preload, then wait until this `time`, to start with other machines")
	flags.IntVar(&shape.Connections, "connections", 128, "connections in all, and at least one to each node")
	flags.IntVar(&shape.Pipeline, "pipeline", 16, "most requests in flight on a connection")
	flags.DurationVar(&shape.Duration, "duration", 10*time.Second, "how long to measure")
	flags.DurationVar(&shape.Warmup, "warmup", time.Second, "how long to run before measuring")
	flags.BoolVar(&shape.WaitAOF, "waitaof", false, "send WAITAOF 1 2 0 with each batch that has writes")
	flags.BoolVar(&shape.Resend, "resend", false, "follow a write in doubt with a new one, and time both as one request")
	flags.IntVar(&cfg.Consumers, "consumers", cfg.Consumers, "consumers that follow every partition")
	flags.BoolVar(&cfg.OwnKeys, "own-keys", false, "have the consumers follow only this run's keys")
	flags.BoolVar(&cfg.Probe, "probe", cfg.Probe, "add light writes to every partition, to time outages precisely")
	flags.IntVar(&cfg.Keys, "keys", cfg.Keys, "keys to preload")
	flags.IntVar(&cfg.ValueSize, "value-size", cfg.ValueSize, "bytes in a value")
	flags.Float64Var(&cfg.Skew, "zipf", cfg.Skew, "skew of the keys' popularity; 0 is uniform")
	flags.DurationVar(&cfg.Hold, "hold", cfg.Hold, "how long a seat is held")
	flags.DurationVar(&cfg.Timeout, "timeout", cfg.Timeout, "how long to wait for a request, or for a stalled consumer")
	flags.IntVar(&cfg.Threads, "threads", 0, "threads that send requests (default: by the number of cores)")
	flags.BoolVar(&shape.Trace, "by-second", false, "add each second's slowest request to the JSON report")
	gateway := flags.String("gateway", "", "send the load through the gateway at `host:port`; consumers still use --addr")
	seed := flags.Uint64("seed", 0, "seed for the data and the operations (default: random)")
	asJSON := flags.Bool("json", false, "print the report as JSON")

	cmd.Args = cobra.NoArgs
	cmd.RunE = func(cmd *cobra.Command, _ []string) error {
		options, err := connection.options()
		if err != nil {
			return err
		}
		if flags.Changed("seed") {
			cfg.Seed = *seed
		}
		cfg.Target, cfg.Workload = load.Target{Addrs: options.Addrs, User: options.User, Password: options.Password, TLS: options.TLS, Through: *gateway}, workload
		var shapes []load.Shape
		for _, shape.Rate = range *rates {
			if err := bench.Validate(shape); err != nil {
				return err
			}
			shapes = append(shapes, shape)
			cfg.Lifetime += shape.Warmup + shape.Duration
		}
		cfg.Lifetime += max(time.Until(*startAt), 0)
		reports, err := runBench(cmd, cfg, shapes, *startAt)
		for i, report := range reports {
			if *asJSON {
				err = errors.Join(err, json.NewEncoder(cmd.OutOrStdout()).Encode(report))
				continue
			}
			if i > 0 {
				fmt.Fprintln(cmd.OutOrStdout())
			}
			report.Print(cmd.OutOrStdout())
		}
		if n := len(reports); n > 0 && len(reports[n-1].Violations) > 0 {
			err = errors.Join(err, errors.New("the cluster broke a promise"))
		}
		return err
	}
	return cmd
}

// runBench returns the reports that it has, even with an error. Each lists all violations so far.
func runBench(cmd *cobra.Command, cfg bench.Config, shapes []load.Shape, startAt time.Time) (reports []*bench.Report, _ error) {
	progress := cmd.ErrOrStderr()
	cfg.Progress = func(elapsed time.Duration, done, failed int64) {
		fmt.Fprintf(progress, "%5.0f s %12s ops/s %9s errors\n", elapsed.Seconds(), humanize.Comma(done), humanize.Comma(failed))
	}
	b, err := bench.Open(cfg)
	if err != nil {
		return nil, err
	}
	defer b.Close()
	ctx := cmd.Context()
	fmt.Fprintf(progress, "preloading %s keys from seed %d\n", humanize.Comma(int64(cfg.Keys)), cfg.Seed)
	if err := b.Preload(ctx); err != nil {
		return nil, err
	}
	if err := client.Pause(ctx, time.Until(startAt)); err != nil {
		return nil, err
	}
	for _, shape := range shapes {
		fmt.Fprintln(progress, "running")
		report, err := b.Run(ctx, shape)
		if err != nil {
			return reports, err
		}
		if reports = append(reports, report); ctx.Err() != nil {
			break
		}
	}
	// An interrupt ends the load early, but not the checks.
	fmt.Fprintln(progress, "reading back")
	err = b.ReadBack(context.WithoutCancel(ctx))
	reports[len(reports)-1].Violations = b.Violations()
	return reports, err
}
