package faults

import (
	"context"
	"fmt"
	"math/rand/v2"
	"time"

	"example.com/baton/internal/testing/check"
	"example.com/baton/internal/testing/testcluster"
)

func (r *run) startGateways(ctx context.Context) error {
	for range r.Gateways {
		g, err := r.cluster.NewGateway("--timeout", r.Workload.GatewayTimeout.String())
		if err != nil {
			return err
		}
		r.chooseRelease(g.Node)
		if err := g.Restart(ctx); err != nil {
			return err
		}
		r.gateways, r.Workload.Gateways = append(r.gateways, g), append(r.Workload.Gateways, g.Addr)
	}
	return nil
}

// recordStalls notes when this process is kept from running. A gateway on the same machine may be as late as that.
func recordStalls(ctx context.Context, record *check.Recorder) {
	const nap = 5 * time.Millisecond
	for last := record.Now(); ctx.Err() == nil; {
		time.Sleep(nap)
		due, now := last+int64(nap), record.Now()
		if last = now; now-due > int64(nap) {
			record.Add(check.Event{Kind: check.KindStall, Sent: due, Got: now})
		}
	}
}

// strikeGateways follows a plan of its own, so that these faults meet the nodes' at any point.
func (r *run) strikeGateways(ctx context.Context) (err error) {
	plan := planner{random: rand.New(rand.NewPCG(r.Seed, 1)), nodes: len(r.gateways)}
	kinds := []Kind{Kill, Freeze, Terminate}
	for i, end := 0, time.Now().Add(r.Duration); len(r.gateways) > 0 && err == nil && ctx.Err() == nil && time.Now().Before(end); i++ {
		f := plan.draw(kinds[i%len(kinds)])
		sleep(ctx, f.lasts)
		err = r.strikeGateway(ctx, r.gateways[f.nodes[0]], f)
	}
	return err
}

func (r *run) strikeGateway(ctx context.Context, g *testcluster.Gateway, f fault) error {
	what := fmt.Sprintf("%s gateway %s for %v", f.kind, g.Name, f.lasts.Round(time.Millisecond))
	r.Logf("%s", what)
	if f.kind == Terminate {
		defer r.record.Drain(what, g.Addr)()
	} else {
		defer r.record.Fault(what, g.Addr)()
	}
	switch f.kind {
	case Freeze:
		g.Freeze()
		sleep(ctx, f.lasts)
		g.Thaw()
		return nil
	case Terminate:
		if err := g.Terminate(); err != nil {
			return fmt.Errorf("%s: %w", what, err)
		}
	}
	g.Kill()
	sleep(ctx, f.lasts)
	r.changeRelease(g.Node)
	return g.Restart(ctx)
}

// keepCalm strikes a healthy cluster with one fault at a time, and tells the checker that no client of a gateway may notice.
// Each outlasts the gateways' timeout, so only a failover can hide it.
func (r *run) keepCalm(ctx context.Context) error {
	if len(r.gateways) == 0 {
		return nil
	}
	defer r.record.Calm()()
	plan := planner{random: rand.New(rand.NewPCG(r.Seed, 2)), nodes: r.Cluster.Nodes}
	for _, kind := range []Kind{Kill, Freeze} {
		f := plan.draw(kind)
		f.lasts = r.Workload.GatewayTimeout * 5 / 4
		if err := r.strike(ctx, f); err != nil {
			return err
		}
		if err := r.awaitHealth(ctx); err != nil {
			return err
		}
	}
	return nil
}
