//go:build !race

package node_test

import (
	"fmt"
	"slices"
	"strings"
	"testing"
	"time"

	"example.com/baton/internal/cluster/admin"
	"example.com/baton/internal/cluster/partmap"
	"example.com/baton/internal/node"
)

// A small copy's refill is mostly two syncs, so one at a time would take their sum.
func TestPartitionsThatLoseTwoCopiesAreRefilledSideBySide(t *testing.T) {
	f := newFleet(t, 9, 512)
	s := f.awaitSettled()
	f.clients(f.nodes[0], 16, func(i int) {
		for k := range 200 {
			f.call(f.nodes[0], "SET", fmt.Sprint(i, ":", k), "value")
		}
	})()
	for _, n := range f.nodes {
		f.clients(n, 1, func(int) {
			for _, c := range n.Keeper().Copies.All() {
				if err := n.Keeper().Snapshot(c); err != nil {
					t.Error(err)
				}
			}
		})()
		n.machine.Disk().SyncLatency = 20 * ms
	}
	f.run(time.Second)

	f.nodes = slices.DeleteFunc(f.nodes, func(n *fleetNode) bool {
		lost := slices.Contains(s.Partitions[0].Replicas, n.Name)
		if lost {
			n.machine.PowerCut()
		}
		return lost
	})
	down, began := 0, f.world.Now()
	for n := 0; (down == 0 || n > 0) && f.world.Now()-began < time.Minute; f.run(20 * ms) {
		m := f.nodes[0].Map()
		n = 0
		for _, e := range m.Used() {
			if len(slices.DeleteFunc(slices.Clone(e.Set), func(member partmap.Member) bool { return !m.Live(member) })) < m.MinCopies {
				n++
			}
		}
		down = max(down, n)
	}
	if took := f.world.Now() - began; took > 1500*ms || down < 20 {
		t.Errorf("%d partitions were down, for up to %v", down, took)
	}
	t.Logf("%d partitions were down, for up to %v", down, f.world.Now()-began)
}

func TestALostZoneIsNotHealthyAndIsRebuiltLate(t *testing.T) {
	const grace = 400 * ms
	f := newFleet(t, 6, 16, func(i int, cfg *node.Config) { cfg.Zone, cfg.RebuildAfter = fmt.Sprint("z", i%3), grace })
	f.awaitSettled()
	zone, observer := []*fleetNode{f.nodes[1], f.nodes[4]}, f.nodes[5]
	isRebuilt := func() bool {
		return slices.ContainsFunc(observer.Map().Nodes, func(n *partmap.Node) bool { return n.Away })
	}
	lose := func() {
		for _, n := range zone {
			n.process.Pause()
		}
		if f.run(20 * grace); isRebuilt() {
			t.Fatal("a rebuild has begun")
		}
	}
	lose()
	for _, n := range zone {
		n.process.Resume()
		if f.run(3 * grace); isRebuilt() {
			t.Fatal("a rebuild has begun, since the zone's nodes came back in turn")
		}
	}
	f.await("healthy", time.Minute, 100*ms, func(s *admin.Status) bool { return s.Healthy })

	lose()
	s := f.await("rebuilt", 20*grace, 100*ms, func(s *admin.Status) bool { return s.Settled })
	if s.Healthy || len(s.Problems) != 1 || !strings.Contains(s.Problems[0], `zone "z1"`) {
		t.Errorf("healthy is %v, with the problems %q", s.Healthy, s.Problems)
	}
	observer.process.Go(func() {
		for _, n := range zone {
			if _, err := observer.Admin(admin.Request{Op: admin.OpDrain, Node: n.Name}); err != nil {
				t.Error(err)
			}
		}
	})
	f.await("healthy without it", 5*time.Second, 100*ms, func(s *admin.Status) bool { return s.Healthy })
}
