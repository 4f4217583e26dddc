//go:build !race

package node_test

import (
	"maps"
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"example.com/baton/internal/cluster/admin"
)

// lag has each node wait for a core after each 5 ms that it has run. The longest wait grows to a second over six seconds.
// A controller has more to do, and waits five times as long.
func (f *fleet) lag() {
	dice, began := rand.New(rand.NewPCG(*fleetSeed, 0)), f.world.Now()
	for _, n := range f.nodes {
		f.keepStarving(n, func() time.Duration { return 5 * ms }, func() time.Duration {
			wait := time.Duration(dice.Int64N(int64(min((f.world.Now()-began)/6, time.Second))))
			if n.Controller() == n.Self() {
				wait *= 5
			}
			return wait
		})
	}
}

func TestManyStarvedNodesKeepTheirControllerAndReplaceItOnce(t *testing.T) {
	f := newFleet(t, 104, 256)
	first := f.named(f.awaitSettled().Controller)
	f.lag()
	controllers, blamed := map[string]bool{}, map[string]bool{}
	watch := func() {
		f.run(100 * ms)
		for _, n := range f.nodes {
			if n.Controller() == n.Self() {
				controllers[n.Name] = true
			}
			for _, other := range n.Map().Nodes {
				if !controllers[other.Name] && (other.Down || other.Slow != admin.KeepsUp) {
					blamed[other.Name] = true
				}
			}
		}
	}
	for range 150 {
		watch()
	}
	if len(controllers) != 1 {
		t.Errorf("with no fault, the controllers were %q", slices.Sorted(maps.Keys(controllers)))
	}
	first.process.Kill()
	f.nodes = slices.DeleteFunc(f.nodes, func(n *fleetNode) bool { return n == first })
	killed := f.world.Now()
	for slices.ContainsFunc(f.nodes, func(n *fleetNode) bool { return !n.Map().Node(first.Self()).Down }) {
		if watch(); f.world.Now()-killed > 25*time.Second {
			t.Fatalf("it is not failed over, after %d controllers", len(controllers))
		}
	}
	t.Log("failed over after", f.world.Now()-killed)
	if len(controllers) != 2 || len(blamed) > 0 {
		t.Errorf("the controllers were %q, and %q were taken for down or slow", slices.Sorted(maps.Keys(controllers)), slices.Sorted(maps.Keys(blamed)))
	}
}

func TestNodesWithoutAVoteLeaveALostZoneAtTheirFirstTry(t *testing.T) {
	f := newFleet(t, 180, 64)
	s := f.await("formed", 2*time.Minute, 500*ms, func(s *admin.Status) bool { return s.Settled })
	f.run(5 * time.Second)
	controller := f.named(s.Controller)
	lost := f.nodes[slices.IndexFunc(f.nodes, func(n *fleetNode) bool { return n.Zone != controller.Zone })].Zone
	old := controller.Map().Index
	f.freeze(func(n *fleetNode) bool { return n.Zone == lost })
	took := f.timeUntil("all have a new map", func() bool {
		return !slices.ContainsFunc(f.nodes, func(n *fleetNode) bool { return n.Map().Index == old })
	})
	if t.Log(took); took > 600*ms {
		t.Errorf("the last node had a new map after %v", took)
	}
}

func TestNodesWithoutAVoteStayAwayFromUpstreamsBehindACut(t *testing.T) {
	f := newFleet(t, 110, 8)
	s := f.await("formed", 2*time.Minute, 500*ms, func(s *admin.Status) bool { return s.Settled })
	f.run(5 * time.Second)
	holds := func(n *fleetNode) bool {
		return slices.ContainsFunc(s.Partitions, func(p admin.Partition) bool { return slices.Contains(p.Plan, n.Name) })
	}
	votes := func(n *fleetNode) bool { return n.Map().Node(n.Self()).Voter }
	controller := f.named(s.Controller)
	near := slices.DeleteFunc(slices.Clone(f.nodes), func(n *fleetNode) bool { return votes(n) || holds(n) })
	for _, n := range near {
		for _, far := range f.nodes {
			if far.Zone != controller.Zone && votes(far) {
				f.world.Cut(n.machine, far.machine)
			}
		}
	}
	unled := 0
	for round := range 30 {
		p := s.Partitions[0]
		if err := f.operate(admin.Request{Op: admin.OpMove, Partition: 0, Node: p.Plan[(round+1)%2]}); err != nil { // each map brings a review
			t.Fatal(err)
		}
		for range 10 {
			if f.run(100 * ms); round >= 20 && slices.ContainsFunc(near, func(n *fleetNode) bool { return n.Controller() == 0 }) {
				unled++
			}
		}
	}
	if unled > 0 {
		t.Errorf("after 20 s, some node still had no controller at %d looks of 100", unled)
	}
}

func TestALongTaskAmongStarvedNodesIsNoHang(t *testing.T) {
	f := newFleet(t, 80, 64)
	controller := f.named(f.awaitSettled().Controller)
	f.queue(150*ms, 100*ms)
	f.run(5 * time.Second)
	controller.process.Go(func() { controller.OnControlLoop(func() { controller.process.Sleep(2500 * ms) }) })
	for range 40 {
		if f.run(100 * ms); controller.Healthy() != nil {
			t.Fatal(controller.Healthy())
		}
	}
	if i := slices.IndexFunc(f.nodes, func(n *fleetNode) bool { return n != controller && n.Controller() == n.Self() }); i >= 0 {
		t.Errorf("%s has taken over", f.nodes[i].Name)
	}
}
