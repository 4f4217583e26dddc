package failover

import (
	"context"
	"errors"
	"fmt"
	"math/rand/v2"
	"runtime"
	"slices"
	"time"

	"golang.org/x/sync/errgroup"

	"example.com/baton/benchmarks/rig"
	"example.com/baton/internal/cli/bench"
	"example.com/baton/internal/cli/bench/load"
	"example.com/baton/internal/cli/client"
	"example.com/baton/internal/cluster/admin"
	"example.com/baton/internal/testing/testcluster"
)

const (
	warmup = 500 * ms
	// lead is the plain load before the fault. Up to a quarter more is added, so that the fault is in step with no heartbeat.
	lead                = 1200 * ms
	tail                = 1200 * ms
	hiccup, afterHiccup = 35 * ms, 200 * ms
	// A surge comes after a rest that is long enough for the nodes' heartbeats to slow down, on so many times the connections.
	rest, surgeFactor = 1500 * ms, 4
	// statusInterval is long, because a status costs the nodes as much as thousands of requests.
	statusInterval = 200 * ms
	patience       = 20 * time.Minute // for a trial
)

// A trial is one event under load. Its times are on the load's clock.
type trial struct {
	*series
	*event
	victims []rig.Node
	status  *admin.Status // from before the load, if the system is Baton

	loaded, began, struck, undone, healthy, settled, ended int64

	lackedCopies bool // some status said so
	lost         bool // the victims have yet to be restarted
	busyCores    float64
	report       *bench.Report
	stalls       []load.Wait // of the disk
}

func (t *trial) baton() rig.Baton          { return t.cluster.(rig.Baton) }
func (t *trial) victim() *testcluster.Node { return t.victims[0].(*testcluster.Node) }

func (t *trial) run(ctx context.Context) error {
	ctx, cancel := context.WithTimeout(ctx, patience)
	defer cancel()
	if err := t.chooseVictims(ctx); err != nil {
		return err
	}
	runtime.GC()
	shape := t.shape(t.rate, patience)
	if shape.Trace = true; t.surge {
		shape.Rate, shape.Connections = 0, surgeFactor*shape.Connections
		sleep(ctx, rest)
	}
	t.loaded = load.Now()
	loading, stop := context.WithCancel(ctx)
	var group errgroup.Group
	group.Go(func() (err error) {
		t.report, err = t.bench.Run(loading, shape)
		return err
	})
	group.Go(func() (err error) {
		t.stalls, err = watchDisk(loading, t.dir)
		return err
	})
	err := t.play(ctx)
	t.ended = load.Now()
	stop()
	if err := errors.Join(err, group.Wait(), ctx.Err()); err != nil || !t.lost {
		return err
	}
	for _, n := range t.victims {
		err = errors.Join(err, n.Restart(ctx))
	}
	return errors.Join(err, t.cluster.WaitSettled(ctx))
}

// chooseVictims takes the nodes in turn, since one that fails often may be treated as a known offender.
func (t *trial) chooseVictims(ctx context.Context) error {
	if err := t.cluster.WaitSettled(ctx); err != nil || t.fault == nil {
		return err
	}
	nodes, controller, err := t.cluster.Actives(ctx)
	if err == nil && t.system.IsBaton {
		t.status, err = t.baton().Status(ctx)
	}
	switch {
	case err != nil:
		return err
	case t.controller && controller == nil:
		return errors.New("there is no controller")
	case t.controller:
		t.victims = []rig.Node{controller}
		return nil
	}
	nodes = slices.DeleteFunc(nodes, func(n rig.Node) bool { return n == controller })
	for range max(t.several, 1) {
		t.turn++
		t.victims = append(t.victims, nodes[t.turn%len(nodes)])
	}
	return nil
}

func (t *trial) play(ctx context.Context) (err error) {
	sleep(ctx, warmup+lead+rand.N(lead/4))
	if t.began = load.Now(); t.hiccup {
		t.victims[0].Freeze()
		sleep(ctx, hiccup)
		t.victims[0].Thaw()
		sleep(ctx, afterHiccup)
	}
	if t.struck = load.Now(); t.fault == nil {
		t.busyCores, err = rig.BusyCores(ctx, t.cluster, *outage+tail)
		t.undone = load.Now()
		return err
	}
	undo, err := t.fault(ctx, t)
	if err != nil {
		return err
	}
	sleep(ctx, max(*outage, t.lasts))
	if t.undone, t.lost = load.Now(), undo == nil; !t.lost {
		err = undo()
	}
	if err == nil {
		err = t.awaitSettled(ctx)
	}
	sleep(ctx, tail)
	return err
}

func (t *trial) awaitSettled(ctx context.Context) error {
	if !t.system.IsBaton {
		err := t.cluster.WaitSettled(ctx)
		t.healthy, t.settled, t.lackedCopies = load.Now(), load.Now(), true
		return err
	}
	err := t.baton().Wait(ctx, func(s *admin.Status) bool {
		current := t.baton().Agrees(s)
		if lacks := slices.ContainsFunc(s.Partitions, func(p admin.Partition) bool { return 1+len(p.Replicas) < s.Copies }); lacks || !current {
			t.healthy, t.lackedCopies = 0, t.lackedCopies || lacks
		} else if t.healthy == 0 {
			t.healthy = load.Now()
		}
		if t.settled = load.Now(); s.Settled && current {
			return true
		}
		sleep(ctx, statusInterval)
		return false
	})
	if err != nil {
		return fmt.Errorf("wait for the cluster to settle: %w", err)
	}
	return nil
}

func sleep(ctx context.Context, d time.Duration) { _ = client.Pause(ctx, d) }
