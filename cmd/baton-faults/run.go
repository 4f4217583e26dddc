package main

import (
	"errors"
	"fmt"
	"math/rand/v2"
	"os"
	"path/filepath"
	"time"

	"github.com/spf13/cobra"

	"example.com/baton/internal/testing/check"
	"example.com/baton/internal/testing/faults"
)

func newRunCommand() *cobra.Command {
	var (
		l       load
		j       judge
		options faults.Options
		kinds   []string
		keep    bool
	)
	cmd := &cobra.Command{
		Use:   "run [-- FLAGS FOR BATON SERVE]",
		Short: "Start a local cluster, break it under load, heal it and check the record",
		Long: `Run starts a local cluster in a temporary folder and applies a seeded series of
faults under load. It then demands a healthy cluster, strikes it with single faults
that no client of a gateway may notice, and checks the record.
A failed run keeps the folder, with the record and the nodes' logs and files.
The seed repeats the faults, but not the timing of the cluster or the load.`,
		Example: `  baton-faults run --duration 5m --nodes 5
  baton-faults run --faults kill,freeze -- --history-budget 1MiB`,
		RunE: func(cmd *cobra.Command, serveFlags []string) (err error) {
			if len(serveFlags) > 0 && cmd.ArgsLenAtDash() != 0 {
				return fmt.Errorf("unexpected argument %q", serveFlags[0])
			}
			if options.Workload, err = l.config(); err != nil {
				return err
			}
			if !cmd.Flags().Changed("seed") {
				options.Seed = rand.Uint64N(1e9)
			}
			dir, err := os.MkdirTemp("", "baton-faults-")
			if err != nil {
				return err
			}
			out := cmd.OutOrStdout()
			options.Cluster.Dir, options.Cluster.Flags = dir, serveFlags
			options.Kinds, options.Duration = convert[faults.Kind](kinds), l.duration
			options.Logf = func(format string, args ...any) {
				// On the record's clock, to set beside a violation's events.
				fmt.Fprintf(out, "%.3f %s\n", float64(time.Now().UnixMilli())/1e3, fmt.Sprintf(format, args...))
			}
			options.Logf("seed %d", options.Seed)
			events, err := faults.Run(cmd.Context(), options)
			if events != nil && cmd.Context().Err() == nil {
				file, failed := createRecord(filepath.Join(dir, "record.jsonl"))
				if failed == nil {
					failed = writeRecord(file, events)
				}
				err = errors.Join(err, failed, j.print(out, check.Check(events, j.Options)))
			}
			if err == nil && !keep {
				return os.RemoveAll(dir)
			}
			if os.Remove(dir) != nil { // it goes only if the run left nothing
				options.Logf("kept %s", dir)
			}
			return err
		},
	}
	flags := cmd.Flags()
	l.declare(flags)
	j.declare(flags)
	flags.IntVar(&options.Cluster.Nodes, "nodes", 5, "nodes in the cluster")
	flags.IntVar(&options.Gateways, "gateways", 2, "gateways in front of it, which are killed and frozen too")
	flags.IntVar(&options.Cluster.Partitions, "partitions", l.Groups, "partitions in the cluster")
	flags.StringVar(&options.Cluster.Binary, "baton", "", "the program to run (default: build ./cmd/baton)")
	flags.BoolVar(&options.Cluster.Race, "race", false, "build it with the race detector")
	flags.StringVar(&options.Cluster.Tags, "tags", "", "build it with these tags")
	flags.StringVar(&options.Mixed, "mixed", "", "an earlier `release`, such as v0.5.0: each node and gateway changes between it and this one whenever it starts")
	flags.BoolVar(&l.Sweeps, "sweeps", false, "list, count and flush the keys amid transactions across slots, in place of publishing messages")
	flags.Uint64Var(&options.Seed, "seed", 0, "chooses the faults (default: a random one)")
	flags.StringSliceVar(&kinds, "faults", nil, fmt.Sprintf("kinds of fault to apply (default: all of %v); %v need a program that has them planted, "+
		"so --baton, --race, --tags and --mixed leave those out", faults.Kinds(), faults.PlantedKinds()))
	flags.DurationVar(&options.Patience, "patience", time.Minute, "how long a healed cluster may take to be healthy")
	flags.BoolVar(&keep, "keep", false, "keep the folder even if the run passes")
	return cmd
}
