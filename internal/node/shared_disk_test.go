//go:build !race

package node_test

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"example.com/baton/internal/cluster/admin"
)

// electAfterStall stalls every disk as the voters save a command, and then freezes the controller. It returns how long after
// the stall's end there was another.
func electAfterStall(t *testing.T, nodes int, stall time.Duration) time.Duration {
	f := newFleet(t, nodes, 64)
	s := f.await("formed", time.Minute, 100*ms, func(s *admin.Status) bool { return s.Settled })
	f.run(time.Second)
	for _, n := range f.nodes {
		n.machine.Disk().Stall(stall)
	}
	controller := f.named(s.Controller)
	controller.process.Go(func() { _, _ = controller.Admin(admin.Request{Op: admin.OpMove, Node: s.Partitions[0].Replicas[0]}) })
	f.run(50 * ms)
	controller.process.Pause()
	f.run(stall - 50*ms)
	return f.timeUntil("there is a controller", func() bool {
		return slices.ContainsFunc(f.nodes, func(n *fleetNode) bool { return n.Name != s.Controller && n.Controller() == n.Self() })
	})
}

func TestAControllerIsElectedSoonAfterEveryDiskHasStalledOnce(t *testing.T) {
	for _, nodes := range []int{3, 5, 24, 60} {
		for _, stall := range []time.Duration{time.Second, 2500 * ms} {
			t.Run(fmt.Sprint(nodes, " nodes for ", stall), func(t *testing.T) {
				if took := electAfterStall(t, nodes, stall); took > 800*ms {
					t.Errorf("it took %v", took)
				}
			})
		}
	}
}
