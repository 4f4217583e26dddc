// Package drill rehearses operations and failures on a real cluster during an on-sale, and checks
// that every promise holds. Each drill takes its size from the caller: e2e runs them small, and
// the benchmarks named operations and storms run them at full size for their figures.
package drill

import (
	"context"
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"strconv"
	"sync/atomic"
	"time"

	"example.com/baton/internal/cli/client"
	"example.com/baton/internal/cluster/admin"
	"example.com/baton/internal/testing/testcluster"
)

// Limit is how long a role change, a stream request or an outage may take.
const Limit = 5 * time.Second

// Options describe a cluster and its load.
type Options struct {
	testcluster.Options
	Zones   int    // node i is in zone i mod Zones
	Planted bool   // the nodes can be made to Hang, and to have a WrongClock
	Workers int    // of each node; 0 is one
	CPUs    string // the nodes' cores, as for taskset; empty is the drill's own

	Rate float64 // of the on-sale, in operations a second
	Keys int
	// Long keeps the checker's record on disk, with only the sequences of the other loads' changes. In memory it
	// would grow until the drill timed its own garbage collector.
	Long bool
	// Logf is given the figures.
	Logf func(format string, args ...any)
}

// Script is a drill.
type Script func(context.Context, *Drill) error

// Drill is a running cluster. A drill is driven by one goroutine.
type Drill struct {
	*testcluster.Cluster
	Options Options
	Logf    func(format string, args ...any)

	record  record                // of the load that is running
	refused atomic.Pointer[error] // the first move that was
}

// Run starts a cluster, plays a script on it and removes it.
func Run(ctx context.Context, o Options, script Script) (err error) {
	d := &Drill{Options: o, Logf: o.Logf}
	if o.Planted {
		dir, err := os.MkdirTemp("", "baton-planted-")
		if err != nil {
			return err
		}
		defer os.RemoveAll(dir)
		o.Binary = filepath.Join(dir, "baton")
		if err := testcluster.BuildPlanted(ctx, o.Binary, "hang", "wrong-clock"); err != nil {
			return err
		}
	}
	o.WatchTrims = true
	o.Flags = slices.Concat([]string{"--journal-size", "128MiB", "--workers", strconv.Itoa(max(o.Workers, 1))}, o.Flags)
	o.Prepare = func(n *testcluster.Node) {
		if n.CPUs = o.CPUs; o.CPUs != "" {
			n.Flags = append(n.Flags, "--nodes-per-machine", strconv.Itoa(o.Nodes))
		}
		if o.Zones > 0 {
			n.Flags = append(n.Flags, "--zone", "z"+strconv.Itoa(n.Index%o.Zones))
		}
	}
	if d.Cluster, err = testcluster.Start(ctx, o.Options); err != nil {
		return err
	}
	defer func() { err = errors.Join(err, d.Close()) }()
	err = script(ctx, d)
	if refused := d.refused.Load(); refused != nil {
		err = errors.Join(err, fmt.Errorf("a move was refused: %w", *refused))
	}
	if err != nil {
		err = fmt.Errorf("%w\nThe nodes' last warnings:\n%s", err, d.warnings(12))
	}
	return err
}

// Fault tells the checker that some nodes are excused from the time limits until end is called.
func (d *Drill) Fault(what string, nodes ...*testcluster.Node) (end func()) {
	var addrs []string
	for _, n := range nodes {
		addrs = append(addrs, n.Addr)
	}
	return d.record.Fault(what, addrs...)
}

// Controller returns the controller, and the other nodes.
func (d *Drill) Controller(ctx context.Context) (controller *testcluster.Node, others []*testcluster.Node, err error) {
	err = d.Wait(ctx, func(s *admin.Status) bool {
		controller = d.Named(s.Controller)
		return controller != nil
	})
	return controller, d.Except(controller), err
}

func among(nodes []*testcluster.Node, name string) bool {
	return slices.ContainsFunc(nodes, func(n *testcluster.Node) bool { return n.Name == name })
}

func copies(p *admin.Partition) []string { return append([]string{p.Active}, p.Replicas...) }

// servingWithout reports whether every partition serves, and counts on none of these nodes.
func servingWithout(s *admin.Status, gone ...*testcluster.Node) bool {
	return len(s.Partitions) > 0 && !slices.ContainsFunc(s.Partitions, func(p admin.Partition) bool {
		return !p.Serving || slices.ContainsFunc(copies(&p), func(name string) bool { return among(gone, name) })
	})
}

// await returns how long after since some nodes first gave a status that done accepts.
func await(ctx context.Context, since time.Time, nodes []*testcluster.Node, done func(*admin.Status) bool) (time.Duration, error) {
	ctx, cancel := context.WithTimeout(ctx, time.Minute)
	defer cancel()
	var addrs []string
	for _, n := range nodes {
		addrs = append(addrs, n.Addr)
	}
	var last string
	err := client.New(client.Options{Addrs: addrs}).Watch(ctx, func(s *admin.Status, err error) bool {
		last = client.Describe(s, err)
		return s != nil && done(s)
	})
	if err != nil {
		err = fmt.Errorf("%w: %s", err, last)
	}
	return time.Since(since), err
}

// timely logs how long something took, and fails if that is over the Limit.
func (d *Drill) timely(what string, took time.Duration, err error) error {
	if err != nil {
		return fmt.Errorf("%s: %w", what, err)
	}
	if d.Logf("%s: %v", what, took.Round(time.Millisecond)); took > Limit {
		return fmt.Errorf("%s: %v is over the limit of %v", what, took, Limit)
	}
	return nil
}

// Even fails unless actives and copies are within one of even over the nodes that are up.
func (d *Drill) Even(ctx context.Context) error {
	s, err := d.Status(ctx)
	if err != nil {
		return err
	}
	var actives, all []int
	for _, n := range s.Nodes {
		if n.Up && !n.Drained {
			actives, all = append(actives, n.Actives), append(all, n.Actives+n.Replicas)
		}
	}
	d.Logf("%d nodes have %d to %d actives and %d to %d copies", len(all), slices.Min(actives), slices.Max(actives), slices.Min(all), slices.Max(all))
	if slices.Max(actives)-slices.Min(actives) > 1 || slices.Max(all)-slices.Min(all) > 1 {
		return fmt.Errorf("roles are uneven: actives %v, copies %v", actives, all)
	}
	return nil
}

func sleep(ctx context.Context, d time.Duration) { _ = client.Pause(ctx, d) }
