// Package rig starts the systems that the benchmarks compare, each on the same cores.
package rig

import (
	"context"
	"crypto/tls"
	"errors"
	"fmt"
	"os"
	"os/exec"
	"runtime"
	"slices"
	"strconv"
	"strings"
	"time"

	"github.com/spf13/cobra"
	"github.com/spf13/pflag"
	"golang.org/x/sys/unix"

	"example.com/baton/internal/cli/bench"
	"example.com/baton/internal/cli/client"
)

// Node is one server process.
type Node interface {
	Kill()
	Freeze()
	// Restart kills the process if it runs, and starts another on its files.
	Restart(ctx context.Context) error
	Thaw()
	Pid() int
}

// Cluster is a running system.
type Cluster interface {
	Addrs() []string
	// Processes returns all the nodes.
	Processes() []Node
	// Actives returns the nodes that serve writes, and the controller if the system has one.
	Actives(ctx context.Context) (nodes []Node, controller Node, err error)
	// WaitSettled returns once every copy is in place.
	WaitSettled(ctx context.Context) error
	Close() error
}

// System is something to measure.
type System struct {
	Name string
	// Variant tells apart systems of one name, of which the best counts.
	Variant string
	IsBaton bool
	WaitAOF bool
	tls     *tls.Config // for its clients, or nil
	start   func(ctx context.Context, dir string) (Cluster, error)
}

// Rig is the machine, and how to use it.
type Rig struct {
	batons               []string
	valkey, redis        string
	serverCPUs, loadCPUs string
	nodes                int
	serveFlags           []string
	// Dir is where clusters' folders go, or empty for the temporary folder.
	Dir string
	// Keys is how many to preload.
	Keys int
}

// Benchmark is one subcommand.
type Benchmark struct {
	Name, Short string
	Flags       *pflag.FlagSet // its own
	Nodes       int            // of Baton, by default; 0 if it has several sizes
	Valkey      bool           // is measured too, by default
	Run         func(context.Context, *Rig) error
}

// Command adds the flags that all benchmarks share. It moves this process to the load's cores before Run.
func (b Benchmark) Command() *cobra.Command {
	r, cmd, valkey := &Rig{}, &cobra.Command{Use: b.Name, Short: b.Short, Args: cobra.NoArgs}, "none"
	if b.Valkey {
		valkey = "valkey-server"
	}
	flags := cmd.Flags()
	flags.AddFlagSet(b.Flags)
	flags.StringArrayVar(&r.batons, "baton", []string{""}, "Baton program, none, or '' to build this one; repeat it to compare versions")
	flags.StringArrayVar(&r.serveFlags, "serve", nil, "a flag for every Baton node, as in --serve=--history-budget=1GiB; may be repeated")
	flags.StringVar(&r.valkey, "valkey", valkey, "Valkey program, or none")
	flags.StringVar(&r.redis, "redis", "none", "Redis program to measure as Valkey is, or none")
	flags.StringVar(&r.serverCPUs, "server-cpus", "0-5", "cores for all of a system's nodes, as for taskset")
	flags.StringVar(&r.loadCPUs, "load-cpus", fmt.Sprintf("6-%d", max(6, min(runtime.NumCPU()-1, 19))), "cores for the load")
	flags.StringVar(&r.Dir, "dir", "", "folder on the disk to measure (default: the temporary folder)")
	flags.IntVar(&r.nodes, "nodes", b.Nodes, "Baton nodes")
	flags.IntVar(&r.Keys, "keys", bench.Defaults().Keys, "keys to preload")
	cmd.RunE = func(cmd *cobra.Command, _ []string) error {
		if err := MoveTo(r.loadCPUs); err != nil {
			return err
		}
		return b.Run(cmd.Context(), r)
	}
	return cmd
}

// MoveTo keeps this process to some cores, given as for taskset.
func MoveTo(cpus string) error {
	out, err := exec.Command("taskset", "--all-tasks", "--pid", "--cpu-list", cpus, strconv.Itoa(os.Getpid())).CombinedOutput()
	if err != nil {
		return fmt.Errorf("move to cores %s: %w\n%s", cpus, err, out)
	}
	runtime.SetDefaultGOMAXPROCS()
	return nil
}

func (r *Rig) String() string {
	var nodes string
	if r.nodes > 0 {
		nodes = fmt.Sprintf(" %d Baton nodes;", r.nodes)
	}
	return fmt.Sprintf("Servers on cores %s, load on cores %s;%s %d keys.", r.serverCPUs, r.loadCPUs, nodes, r.Keys)
}

// ServerCPUs is the cores for a system's nodes, as for taskset.
func (r *Rig) ServerCPUs() string { return r.serverCPUs }

// Run starts a fresh cluster of s, calls use and removes the cluster.
func (r *Rig) Run(ctx context.Context, s System, use func(Cluster) error) (err error) {
	dir, err := os.MkdirTemp(r.Dir, "baton-benchmark-")
	if err != nil {
		return err
	}
	defer func() {
		if err = errors.Join(err, os.RemoveAll(dir)); err != nil {
			err = fmt.Errorf("%s: %w", s.Name, err)
		}
	}()
	cluster, err := s.start(ctx, dir)
	if err != nil {
		return err
	}
	defer func() { err = errors.Join(err, cluster.Close()) }()
	return use(cluster)
}

// With is Run on a cluster that has been preloaded.
func (r *Rig) With(ctx context.Context, s System, cfg bench.Config, use func(Cluster, *bench.Bench) error) error {
	return r.Run(ctx, s, func(cluster Cluster) error {
		if b, ok := cluster.(Baton); ok && b.gateway != nil {
			cfg.Target.Through = b.gateway.Addr
		}
		cfg.Target.Addrs, cfg.Target.TLS = cluster.Addrs(), s.tls
		b, err := bench.Open(cfg)
		if err != nil {
			return err
		}
		defer b.Close()
		if err := b.Preload(ctx); err != nil {
			return err
		}
		return use(cluster, b)
	})
}

// BusyCores watches a cluster for a time, and returns how many cores its nodes kept busy.
func BusyCores(ctx context.Context, c Cluster, d time.Duration) (float64, error) {
	var pids []int
	for _, n := range c.Processes() {
		pids = append(pids, n.Pid())
	}
	return CoresOf(ctx, pids, d)
}

// CoresOf is BusyCores for any processes.
func CoresOf(ctx context.Context, pids []int, d time.Duration) (float64, error) {
	before, err := processorTime(pids)
	began := time.Now()
	paused := client.Pause(ctx, d)
	after, errAfter := processorTime(pids)
	return float64(after-before) / float64(time.Since(began)), errors.Join(err, errAfter, paused)
}

// processorTime reads each process's own clock, since /proc counts in ticks that are too coarse for an idle node.
func processorTime(pids []int) (sum time.Duration, _ error) {
	const scheduled = 2 // Linux's CPUCLOCK_SCHED, as clock_getcpuclockid(3) uses it
	for _, pid := range pids {
		var t unix.Timespec
		if err := unix.ClockGettime(int32(^pid<<3|scheduled), &t); err != nil {
			return 0, fmt.Errorf("read the processor time of process %d: %w", pid, err)
		}
		sum += time.Duration(t.Nano())
	}
	return sum, nil
}

// Audit reads every key back, and returns all the violations so far as an error.
func Audit(ctx context.Context, b *bench.Bench) error {
	err := b.ReadBack(ctx)
	if found := b.Violations(); len(found) > 0 {
		err = errors.Join(err, fmt.Errorf("violations: %v", found))
	}
	return err
}

// Median returns the middle of some figures, or the mean of the two in the middle.
func Median(figures []float64) float64 {
	sorted := slices.Sorted(slices.Values(figures))
	return (sorted[(len(sorted)-1)/2] + sorted[len(sorted)/2]) / 2
}

// Each returns one figure from each report.
func Each[R any](reports []R, figure func(R) float64) (figures []float64) {
	for _, r := range reports {
		figures = append(figures, figure(r))
	}
	return figures
}

// Runs puts together the neighbours that have the same key, so that they can share a cluster.
func Runs[T any, K comparable](items []T, key func(T) K) (runs [][]T) {
	for i, item := range items {
		if i == 0 || key(item) != key(items[i-1]) {
			runs = append(runs, nil)
		}
		runs[len(runs)-1] = append(runs[len(runs)-1], item)
	}
	return runs
}

// Header prints the head of a Markdown table.
func Header(titles ...string) {
	Row(titles...)
	fmt.Println(strings.Repeat("|---", len(titles)) + "|")
}

// Row prints a row of a Markdown table.
func Row(cells ...string) { fmt.Println("|", strings.Join(cells, " | "), "|") }

// Logf reports progress, apart from the results.
func Logf(format string, args ...any) { fmt.Fprintf(os.Stderr, format+"\n", args...) }
