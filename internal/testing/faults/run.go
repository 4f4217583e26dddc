// Package faults plays a random plan of testcluster's faults on a real local cluster, under a recorded workload.
package faults

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"sync"
	"time"

	"golang.org/x/sync/errgroup"

	"example.com/baton/internal/cli/client"
	"example.com/baton/internal/cluster/admin"
	"example.com/baton/internal/format"
	"example.com/baton/internal/platform/system"
	"example.com/baton/internal/testing/check"
	"example.com/baton/internal/testing/testcluster"
	"example.com/baton/internal/testing/workload"
)

// Options describe a run.
type Options struct {
	// Cluster needs Nodes, Partitions and Dir. The run sets Wired and WatchTrims.
	Cluster  testcluster.Options
	Workload workload.Config // the run sets Addrs, Gateways, Messages and Crossings
	Gateways int             // each has clients and faults of its own
	Mixed    string          // an earlier release: nodes and gateways change between it and this one at each start
	Seed     uint64
	Kinds    []Kind        // none stands for all that the program can have
	Duration time.Duration // no fault starts later
	Patience time.Duration // how long a healed cluster may take to be healthy
	Logf     func(format string, args ...any)
}

type run struct {
	Options
	cluster  *testcluster.Cluster
	record   *check.Recorder
	gateways []*testcluster.Gateway
	earlier  string // the program of a mixed run's earlier release
}

// NewRecorder returns a recorder on the time of day, as it was when it was made.
func NewRecorder(source string, uncertainty time.Duration) *check.Recorder {
	start := time.Now()
	return check.NewRecorder(source, uncertainty, func() int64 { return start.UnixNano() + int64(time.Since(start)) })
}

// RecordTrims adds every trim of a cluster that watches them to a record, so that the checker verifies their causes.
func RecordTrims(record *check.Recorder, cluster *testcluster.Cluster) {
	const logDelay = 2 * time.Second // the most by which a trim may come before its line in the log
	record.WatchTrims()
	for _, t := range cluster.Trims() {
		record.Add(check.Event{Kind: check.KindTrim, Sent: t.Logged.Add(-logDelay).UnixNano(), Got: t.Logged.UnixNano(), Trim: &check.Trim{
			Node: t.Node, Partition: t.Partition, Through: t.Through, Cause: cmp.Or(t.Cause, check.CauseLost),
			HistoryBytes: t.HistoryBytes, Budget: t.Budget, BudgetIsDefault: t.BudgetIsDefault, DiskShort: t.DiskShort, DiskLost: t.DiskLost,
		}})
	}
}

// Run starts a cluster, applies faults under load, heals them and returns the record.
// The error says what the run itself saw go wrong, such as a node that crashed
// or a cluster that stayed unhealthy. There may be a record to check all the same.
func Run(ctx context.Context, options Options) (_ []check.Event, err error) {
	plan, err := newPlanner(options.Seed, options.kinds(), options.Cluster.Nodes)
	if err != nil {
		return nil, err
	}
	if options.Cluster.Dir == "" || options.Cluster.Partitions < 1 {
		return nil, errors.New("a run needs a folder and a number of partitions")
	}
	r := &run{Options: options, record: NewRecorder("run", 0)}
	r.Cluster.Wired, r.Cluster.WatchTrims = true, true
	if err := r.plant(ctx); err != nil {
		return nil, err
	}
	if r.Mixed != "" {
		if err := r.mix(); err != nil {
			return nil, err
		}
	}
	if r.cluster, err = testcluster.Start(ctx, r.Cluster); err != nil {
		return nil, err
	}
	defer func() { err = errors.Join(err, r.cluster.Close(), os.RemoveAll(r.images())) }()
	r.Workload.Addrs, r.Workload.Messages = r.cluster.Addrs(), !r.Workload.Sweeps
	r.Workload.Crossings, r.Workload.OlderGateways = true, r.Mixed == testcluster.OldestRelease.Name
	r.Workload.AtomicBare = cmp.Or(r.Cluster.Level, format.Latest) >= format.Level5
	r.Workload.BelowLevel5 = func() bool { return !r.Workload.AtomicBare }
	r.record.Watch(r.Workload.Addrs...)
	if err := r.startGateways(ctx); err != nil {
		return nil, err
	}
	watching, stopWatching := context.WithCancel(ctx)
	defer stopWatching()
	go recordStalls(watching, r.record)
	load := workload.Start(&system.Host{}, r.record, r.Workload)
	var beside errgroup.Group
	beside.Go(func() error { return r.strikeGateways(ctx) })
	for end := time.Now().Add(r.Duration); err == nil && time.Now().Before(end); {
		episode := plan.episode()
		sleep(ctx, episode[0].lasts/2) // some faults strike a cluster that is still healing
		err = errors.Join(r.play(ctx, episode), ctx.Err())
	}
	if err = errors.Join(err, beside.Wait()); err == nil {
		err = r.awaitHealth(ctx)
	}
	if err == nil {
		err = r.keepCalm(ctx)
	}
	if ctx.Err() == nil {
		r.Logf("reading back and draining")
		err = errors.Join(err, load.Finish())
	}
	RecordTrims(r.record, r.cluster)
	return r.record.Events(), err
}

func (r *run) images() string { return filepath.Join(r.Cluster.Dir, "images") }

// play runs an episode's faults, and returns once all are healed.
func (r *run) play(ctx context.Context, episode []fault) error {
	first := episode[0]
	if first.kind.spoilsDisk() {
		if err := r.prepareDisk(ctx, first); err != nil {
			return err
		}
	}
	errs := make([]error, len(episode))
	var group sync.WaitGroup
	for i, f := range episode {
		group.Go(func() {
			sleep(ctx, f.after)
			if err := r.strike(ctx, f); err != nil {
				errs[i] = fmt.Errorf("%s: %w", f.kind, err)
			}
		})
	}
	group.Wait()
	if err := errors.Join(errs...); err != nil || !first.kind.spoilsDisk() {
		return err
	}
	return r.awaitHealth(ctx)
}

// awaitHealth demands every node up, and every partition with all its copies. It
// must hold for longer than failures take to be noticed, so that it is no stale view.
func (r *run) awaitHealth(ctx context.Context) error {
	const steady = 1500 * time.Millisecond
	ctx, cancel := context.WithTimeout(ctx, r.Patience)
	defer cancel()
	since := time.Now()
	err := r.cluster.Wait(ctx, func(s *admin.Status) bool {
		up := 0
		for _, n := range s.Nodes {
			if n.Up {
				up++
			}
		}
		if !s.Healthy || up < r.Cluster.Nodes {
			since = time.Now()
		}
		return time.Since(since) > steady
	})
	if err != nil {
		return fmt.Errorf("the healed cluster did not become healthy: %w", err)
	}
	return nil
}

func sleep(ctx context.Context, d time.Duration) { _ = client.Pause(ctx, d) }
