package faults

import (
	"context"
	"errors"
	"fmt"
	"math/rand/v2"
	"path/filepath"
	"time"

	"golang.org/x/sync/errgroup"

	"example.com/baton/internal/cluster/admin"
	"example.com/baton/internal/testing/testcluster"
)

// strike applies a fault, lets it last, and heals it.
func (r *run) strike(ctx context.Context, f fault) error {
	random := rand.New(rand.NewPCG(f.seed, 0))
	node := r.cluster.Node(f.nodes[0])
	switch f.kind {
	case Freeze:
		defer r.begin(f, f.nodes[:1], "")()
		node.Freeze()
		sleep(ctx, f.lasts)
		node.Thaw()
		return nil
	case Isolate, Cut, Split:
		return r.cut(ctx, f, random)
	case StallDisk:
		return r.withSlowDisks(f, f.nodes[:1], f.lasts, func() error { sleep(ctx, f.lasts); return nil })
	case SlowEpoch:
		return r.slowEpoch(ctx, f, random)
	case Move:
		for range 4 {
			partitions := r.Workload.Partitions(r.Cluster.Partitions)
			partition := partitions[random.IntN(len(partitions))]
			r.operate(ctx, admin.Request{Op: admin.OpMove, Partition: partition, Node: r.cluster.Node(random.IntN(len(f.nodes))).Name})
			sleep(ctx, f.lasts/4)
		}
		return nil
	case Rebalance:
		r.operate(ctx, admin.Request{Op: admin.OpRebalance})
		return nil
	case Drain:
		r.operate(ctx, admin.Request{Op: admin.OpDrain, Node: node.Name})
		sleep(ctx, f.lasts)
		return r.undrain(ctx, node.Name)
	case KillAll:
		return r.outage(ctx, f, f.nodes, func(*testcluster.Node) error { return nil })
	}
	return r.outage(ctx, f, f.nodes[:1], func(n *testcluster.Node) error { return r.spoil(f.kind, n, random) })
}

// begin logs and records a fault of some nodes, and returns the function that records its end.
func (r *run) begin(f fault, nodes []int, detail string) (end func()) {
	var addrs, names []string
	for _, i := range nodes {
		n := r.cluster.Node(i)
		addrs, names = append(addrs, n.Addr), append(names, n.Name)
	}
	what := fmt.Sprintf("%s %v%s for %v", f.kind, names, detail, f.lasts.Round(time.Millisecond))
	r.Logf("%s", what)
	return r.record.Fault(what, addrs...)
}

// outage stops nodes, calls meanwhile on each, and restarts them.
func (r *run) outage(ctx context.Context, f fault, nodes []int, meanwhile func(*testcluster.Node) error) error {
	defer r.begin(f, nodes, "")()
	var group errgroup.Group
	for _, i := range nodes {
		group.Go(func() (err error) {
			node := r.cluster.Node(i)
			if f.kind == Terminate {
				err = node.Terminate()
			}
			node.Kill()
			err = errors.Join(err, meanwhile(node))
			sleep(ctx, f.lasts)
			r.changeRelease(node)
			return errors.Join(err, node.Restart(ctx))
		})
	}
	return group.Wait()
}

func (r *run) image(n *testcluster.Node) string { return filepath.Join(r.images(), n.Name) }

// prepareDisk waits until no other disk is bad. For OldDisk it first makes an image, and lets it age.
func (r *run) prepareDisk(ctx context.Context, f fault) error {
	if f.kind == OldDisk {
		stop := fault{kind: Kill}
		if err := r.outage(ctx, stop, f.nodes[:1], func(n *testcluster.Node) error { return testcluster.SaveImage(n.Dir, r.image(n)) }); err != nil {
			return err
		}
	}
	return r.awaitHealth(ctx)
}

// spoil does to a stopped node's disk what the kind of fault says, if anything.
func (r *run) spoil(kind Kind, n *testcluster.Node, random *rand.Rand) error {
	switch kind {
	case Wipe:
		return n.Wipe()
	case OldDisk:
		return testcluster.RestoreImage(n, r.image(n))
	case Corrupt:
		r.cluster.NoteDamage()
		where, err := testcluster.FlipBit(n.Dir, random)
		if err == nil {
			r.Logf("  flipped a bit in %s", where)
		}
		return err
	}
	return nil
}

func (r *run) nodes(indexes []int) (nodes []*testcluster.Node) {
	for _, i := range indexes {
		nodes = append(nodes, r.cluster.Node(i))
	}
	return nodes
}

func (r *run) cut(ctx context.Context, f fault, random *rand.Rand) error {
	side, others := f.nodes[:1], f.nodes[1:]
	ill, way := side, random.IntN(3)
	switch f.kind {
	case Cut:
		others, ill = f.nodes[1:2], f.nodes[:2]
	case Split:
		side, others = f.nodes[:len(f.nodes)/2], f.nodes[len(f.nodes)/2:]
		ill, way = side, 0
	}
	defer r.begin(f, ill, []string{" both ways", " outwards", " inwards"}[way])()
	from, to, cut := r.nodes(side), r.nodes(others), r.cluster.Cut
	if way == 2 {
		from, to = to, from
	}
	if random.IntN(3) == 0 {
		cut = r.cluster.Sever
	}
	heal, err := cut(from, to, way == 0)
	if err != nil {
		return err
	}
	sleep(ctx, f.lasts)
	heal()
	return nil
}

// operate sends an operator's request once. Amid faults it may well be refused.
func (r *run) operate(ctx context.Context, request admin.Request) {
	ctx, cancel := context.WithTimeout(ctx, 5*time.Second)
	defer cancel()
	outcome := "done"
	if err := r.cluster.Client().Do(ctx, request, nil); err != nil {
		outcome = err.Error()
	}
	if request.Op == admin.OpMove {
		outcome = fmt.Sprintf("partition %d: %s", request.Partition, outcome)
	}
	r.Logf("%s [%s] %s", request.Op, request.Node, outcome)
}

// undrain insists, since a later fault may need the node's room.
func (r *run) undrain(ctx context.Context, name string) error {
	ctx, cancel := context.WithTimeout(ctx, r.Patience)
	defer cancel()
	for {
		err := r.cluster.Client().Do(ctx, admin.Request{Op: admin.OpUndrain, Node: name}, nil)
		if err == nil || ctx.Err() != nil {
			return err
		}
		sleep(ctx, 200*time.Millisecond)
	}
}
