//go:build !race

package node_test

import (
	"cmp"
	"errors"
	"flag"
	"fmt"
	"log/slog"
	"slices"
	"testing"
	"time"

	"example.com/baton/internal/cluster/admin"
	"example.com/baton/internal/cluster/partmap"
	"example.com/baton/internal/control/controller"
	"example.com/baton/internal/node"
	"example.com/baton/internal/storage/store"
	"example.com/baton/internal/testing/simhost"
)

var (
	fleetNodes      = flag.Int("nodes", 144, "nodes in the simulated fleet, eight to a machine")
	fleetPartitions = flag.Int("partitions", 256, "partitions in the simulated fleet")
	fleetSeed       = flag.Uint64("fleet-seed", 1, "the seed of the simulated fleet")
)

type fleetNode struct {
	*node.Node
	machine *simhost.Machine
	process *simhost.Process
	meter   meter
	arena   *store.Arena
	partmap.Profile
}

type fleet struct {
	*testing.T
	world       *simhost.World
	nodes       []*fleetNode
	init        admin.Init
	memoryLimit int64 // of the nodes that are added next, if not the usual
	adjust      []func(i int, cfg *node.Config)
}

func newFleet(t *testing.T, nodes, partitions int, adjust ...func(i int, cfg *node.Config)) *fleet {
	f := &fleet{T: t, world: simhost.NewWorld(*fleetSeed), init: admin.Init{Nodes: nodes, Partitions: partitions, Copies: 3, MinCopies: 2}, adjust: adjust}
	for i := range nodes {
		f.add(i)
	}
	t.Cleanup(f.world.Close)
	return f
}

func (f *fleet) add(i int) {
	name, machine := fmt.Sprint("n", i), i/8
	n := &fleetNode{machine: f.world.NewMachine(name), Profile: partmap.Profile{
		Name: name, Addr: name + ":7000", PeerAddr: name + ":8000", Machine: fmt.Sprint("m", machine), Zone: fmt.Sprint("z", machine%3),
	}}
	f.nodes = append(f.nodes, n)
	f.boot(i, n, i == 0)
}

func (f *fleet) boot(i int, n *fleetNode, founds bool) {
	cfg := node.Config{
		Profile: n.Profile, Join: []string{"n0:8000"}, Log: slog.New(slog.DiscardHandler), Arena: store.NewArena(),
		Workers: 1, MaxConnections: node.DefaultMaxConnections,
		MemoryLimit: cmp.Or(f.memoryLimit, 1<<30), JournalBytes: 1 << 20, HistoryBudget: 1 << 30, FailureTimeout: node.DefaultFailureTimeout, RebuildAfter: 10 * time.Second,
	}
	for _, adjust := range f.adjust {
		adjust(i, &cfg)
	}
	n.arena = cfg.Arena
	f.Cleanup(cfg.Arena.Close)
	n.process = n.machine.Boot()
	n.meter.Host = n.process
	n.process.Go(func() {
		clients, clientsErr := n.process.Listen(n.Addr)
		peers, peersErr := n.process.Listen(n.PeerAddr)
		var err error
		if n.Node, err = node.Start(&n.meter, cfg, clients, peers); err == nil && founds {
			_, err = n.Admin(admin.Request{Op: admin.OpInit, Init: &f.init})
		}
		if err = errors.Join(clientsErr, peersErr, err); err != nil {
			panic(err)
		}
	})
}

// await runs the world until the last node's status is accepted, and logs how long that took in simulated time.
func (f *fleet) await(what string, limit, interval time.Duration, accept func(*admin.Status) bool) (status *admin.Status) {
	began, done := f.world.Now(), false
	observer := f.nodes[len(f.nodes)-1]
	observer.process.Go(func() {
		for !done {
			observer.process.Sleep(interval)
			if s, err := observer.Admin(admin.Request{Op: admin.OpStatus}); err == nil {
				status = s.(*admin.Status)
				done = accept(status)
			}
		}
	})
	if err := f.world.RunUntil(func() bool { return done }, limit); err != nil || !done {
		f.Fatalf("not %s within %v: %v", what, limit, err)
	}
	f.Logf("%s after %v", what, (f.world.Now() - began).Round(time.Millisecond))
	return status
}

func (f *fleet) named(name string) *fleetNode {
	return f.nodes[slices.IndexFunc(f.nodes, func(n *fleetNode) bool { return n.Name == name })]
}

// aTenthIn chooses the nodes of a tenth of the machines, all in one zone.
func (f *fleet) aTenthIn(zone string) func(*fleetNode) bool {
	chosen := slices.DeleteFunc(slices.Clone(f.nodes), func(n *fleetNode) bool { return n.Zone != zone })[:max(1, f.init.Nodes/80)*8]
	return func(n *fleetNode) bool { return slices.Contains(chosen, n) }
}

// lose silences some nodes for good, and waits until no partition is served by them or waits for them.
func (f *fleet) lose(what string, victim func(*fleetNode) bool) {
	lost := map[string]bool{}
	f.nodes = slices.DeleteFunc(f.nodes, func(n *fleetNode) bool {
		if lost[n.Name] = victim(n); lost[n.Name] {
			n.process.Pause()
		}
		return lost[n.Name]
	})
	f.await("failed over from "+what, 5*time.Second, 100*time.Millisecond, func(s *admin.Status) bool {
		return s.Controller != "" && !slices.ContainsFunc(s.Nodes, func(n admin.Node) bool { return n.Up && lost[n.Name] }) &&
			!slices.ContainsFunc(s.Partitions, func(p admin.Partition) bool { return !p.Serving || len(p.Replicas) == 0 })
	})
}

// A fleet has more nodes than votes, so some get the map through voters, and lost voters are replaced.
func TestAFleetWithMoreNodesThanVotesFormsAndHeals(t *testing.T) {
	f := newFleet(t, *fleetNodes, *fleetPartitions)
	s := f.await("formed", 2*time.Minute, 500*time.Millisecond, func(s *admin.Status) bool { return s.Settled })

	leading := f.named(s.Controller)
	f.lose("the controller's machine", func(n *fleetNode) bool { return n.Machine == leading.Machine })
	f.lose("a tenth of the machines, in one zone", f.aTenthIn(leading.Zone))

	f.await("rebuilt, with every vote in use", time.Minute, time.Second, func(s *admin.Status) bool {
		voters := slices.DeleteFunc(slices.Clone(s.Nodes), func(n admin.Node) bool { return !n.Voter || !n.Up })
		return s.Settled && len(voters) == min(controller.MaxVoters, len(f.nodes))
	})
}
