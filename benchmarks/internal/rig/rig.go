// Package rig starts the systems that the benchmarks compare, each on the same cores.
package rig

import (
	"context"
	"errors"
	"fmt"
	"os"
	"os/exec"
	"os/signal"
	"runtime"
	"slices"
	"strconv"
	"strings"
	"syscall"
	"time"

	"github.com/prometheus/procfs"
	"github.com/spf13/pflag"

	"example.com/baton/internal/cli/bench"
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
	start   func(ctx context.Context, dir string) (Cluster, error)
}

// Rig is the machine, and how to use it.
type Rig struct {
	batons               []string
	valkey               string
	serverCPUs, loadCPUs string
	dir                  string
	port, nodes          int
	// Keys is how many to preload.
	Keys int
}

// Main declares the flags that all benchmarks share, parses the command line, moves this
// process to the load's cores and calls run. A signal ends run's context.
func Main(nodes int, run func(context.Context, *Rig) error) {
	r := &Rig{}
	pflag.StringArrayVar(&r.batons, "baton", []string{""}, "Baton program, or none; repeat it to compare versions (default: build this one)")
	pflag.StringVar(&r.valkey, "valkey", "valkey-server", "Valkey program, or none")
	pflag.StringVar(&r.serverCPUs, "server-cpus", "0-5", "cores for all of a system's nodes, as for taskset")
	pflag.StringVar(&r.loadCPUs, "load-cpus", fmt.Sprintf("6-%d", max(6, min(runtime.NumCPU()-1, 19))), "cores for the load")
	pflag.StringVar(&r.dir, "dir", "", "folder on the disk to measure (default: the temporary folder)")
	pflag.IntVar(&r.port, "port", 7400, "first port for Valkey, which also uses those 10,000 higher")
	pflag.IntVar(&r.nodes, "nodes", nodes, "Baton nodes")
	pflag.IntVar(&r.Keys, "keys", bench.Defaults().Keys, "keys to preload")
	pflag.Parse()

	ctx, stop := signal.NotifyContext(context.Background(), os.Interrupt, syscall.SIGTERM)
	err := r.pin()
	if err == nil {
		err = run(ctx, r)
	}
	stop()
	if err != nil {
		fmt.Fprintln(os.Stderr, err)
		os.Exit(1)
	}
}

func (r *Rig) pin() error {
	out, err := exec.Command("taskset", "--all-tasks", "--pid", "--cpu-list", r.loadCPUs, strconv.Itoa(os.Getpid())).CombinedOutput()
	if err != nil {
		return fmt.Errorf("move to cores %s: %w\n%s", r.loadCPUs, err, out)
	}
	runtime.SetDefaultGOMAXPROCS()
	return nil
}

func (r *Rig) String() string {
	return fmt.Sprintf("Servers on cores %s, load on cores %s; %d Baton nodes; %d keys.", r.serverCPUs, r.loadCPUs, r.nodes, r.Keys)
}

// With starts a fresh cluster of s, preloads it, calls use and removes the cluster.
func (r *Rig) With(ctx context.Context, s System, cfg bench.Config, use func(Cluster, *bench.Bench) error) (err error) {
	dir, err := os.MkdirTemp(r.dir, "baton-benchmark-")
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
	cfg.Target.Addrs = cluster.Addrs()
	b, err := bench.Open(cfg)
	if err != nil {
		return err
	}
	defer b.Close()
	if err := b.Preload(ctx); err != nil {
		return err
	}
	return use(cluster, b)
}

// BusyCores watches a cluster for a time, and returns how many cores its nodes kept busy.
func BusyCores(ctx context.Context, c Cluster, d time.Duration) (float64, error) {
	before, err := cpuSeconds(c)
	select {
	case <-ctx.Done():
	case <-time.After(d):
	}
	after, errAfter := cpuSeconds(c)
	return (after - before) / d.Seconds(), errors.Join(err, errAfter, ctx.Err())
}

func cpuSeconds(c Cluster) (seconds float64, _ error) {
	for _, n := range c.Processes() {
		process, err := procfs.NewProc(n.Pid())
		if err != nil {
			return 0, err
		}
		stat, err := process.Stat()
		if err != nil {
			return 0, err
		}
		seconds += stat.CPUTime()
	}
	return seconds, nil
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

// Header prints the head of a Markdown table.
func Header(titles ...string) {
	Row(titles...)
	fmt.Println(strings.Repeat("|---", len(titles)) + "|")
}

// Row prints a row of a Markdown table.
func Row(cells ...string) { fmt.Println("|", strings.Join(cells, " | "), "|") }

// Logf reports progress, apart from the results.
func Logf(format string, args ...any) { fmt.Fprintf(os.Stderr, format+"\n", args...) }
