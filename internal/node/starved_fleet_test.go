//go:build !race

package node_test

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"example.com/baton/internal/cluster/admin"
	"example.com/baton/internal/cluster/timing"
	"example.com/baton/internal/control/agent"
	"example.com/baton/internal/testing/simhost"
)

// newStarvedFleet has all the voters that there can be, on machines that heartbeats alone keep half busy, and on which
// handshakes are dear. Whatever it does more of when it has no controller may keep it from electing one.
func newStarvedFleet(t *testing.T) *fleet {
	f := newFleet(t, *fleetNodes, *fleetPartitions)
	f.world.Delay, f.world.ShortIO = time.Millisecond, 0
	f.await("formed", 2*time.Minute, 500*time.Millisecond, func(s *admin.Status) bool { return s.Settled })
	f.sharePorts(simhost.Port{PerPacket: 170 * time.Microsecond, PerHandshake: 4 * time.Millisecond})
	return f
}

func (n *fleetNode) lacksPermit() bool { return !n.Keeper().Copies.Permit().Covers(n.process.Now()) }

// freeze stops some nodes for good, and leaves them out of the fleet.
func (f *fleet) freeze(victim func(*fleetNode) bool) {
	f.nodes = slices.DeleteFunc(f.nodes, func(n *fleetNode) bool {
		frozen := victim(n)
		if frozen {
			n.process.Pause()
		}
		return frozen
	})
}

// awaitOrder waits until every node has a permit, and nine in ten follow one of them. The controller's neighbours may not.
func (f *fleet) awaitOrder(limit time.Duration) {
	for began := f.world.Now(); ; f.run(100 * time.Millisecond) {
		led, lacking := 0, 0
		leader := slices.IndexFunc(f.nodes, func(n *fleetNode) bool { return n.Controller() == n.Self() })
		for _, n := range f.nodes {
			if leader >= 0 && n.Controller() == f.nodes[leader].Self() {
				led++
			}
			if n.lacksPermit() {
				lacking++
			}
		}
		if took := f.world.Now() - began; lacking == 0 && 10*led >= 9*len(f.nodes) {
			f.Logf("had a controller and permits after %v", took)
			return
		} else if took > limit {
			f.Fatalf("after %v, %d of %d nodes have a controller, and %d lack a permit", limit, led, len(f.nodes), lacking)
		}
	}
}

func (f *fleet) expectPermits(throughout time.Duration) {
	for began := f.world.Now(); f.world.Now()-began < throughout; f.run(50 * time.Millisecond) {
		if i := slices.IndexFunc(f.nodes, (*fleetNode).lacksPermit); i >= 0 {
			f.Fatalf("%s has no permit after %v", f.nodes[i].Name, f.world.Now()-began)
		}
	}
}

func TestAStarvedFleetReplacesItsController(t *testing.T) {
	f := newStarvedFleet(t)
	f.freeze(func(n *fleetNode) bool { return n.Controller() == n.Self() })
	f.awaitOrder(5 * time.Second)
	f.expectPermits(timing.PermitTime)
}

func TestAStarvedFleetRecoversAfterAllItsPermitsHaveEnded(t *testing.T) {
	f := newStarvedFleet(t)
	for _, n := range f.nodes {
		for _, other := range f.nodes {
			if n.Zone != other.Zone {
				f.world.Cut(n.machine, other.machine)
			}
		}
	}
	f.run(timing.PermitTime)
	for _, n := range f.nodes {
		if !n.lacksPermit() {
			t.Fatalf("%s has kept its permit among a third of the voters", n.Name)
		}
	}
	f.world.HealAll()
	f.awaitOrder(15 * time.Second)
	f.expectPermits(timing.PermitTime / 2)
}

// Half the voters can elect nobody. They are too many to all poll each other, and the turns of the other half are lost.
func TestHalfOfManyVotersKeepTheirPermitsWithNoController(t *testing.T) {
	const voters = 36
	for _, run := range []int{1, voters / 2} {
		t.Run(fmt.Sprint("lost in runs of ", run), func(t *testing.T) {
			f := newFleet(t, voters, 64)
			f.await("formed", time.Minute, 500*time.Millisecond, func(s *admin.Status) bool { return s.Settled })
			leader := int(f.nodes[0].Controller())
			f.freeze(func(n *fleetNode) bool { return (int(n.Self())+voters-leader)/run%2 == 0 })
			f.expectPermits(5 * timing.PermitTime / 2)
			if slices.ContainsFunc(f.nodes, func(n *fleetNode) bool { return n.Controller() != 0 }) {
				t.Error("half the voters have a controller")
			}
		})
	}
}

func TestPermitsOutlastTheLossOfTheHalfOfTheVotersThatPollsFirst(t *testing.T) {
	for _, voters := range []int{36, 100} {
		t.Run(fmt.Sprint(voters), func(t *testing.T) {
			f := newFleet(t, voters, 64)
			f.await("formed", time.Minute, 500*time.Millisecond, func(s *admin.Status) bool { return s.Settled && len(f.nodes[0].Map().Voters()) == voters })
			f.freeze(func(n *fleetNode) bool {
				rank, _ := agent.PollRank(n.Map(), n.Self())
				return rank < voters/2-1 || n.Controller() == n.Self()
			})
			f.expectPermits(2 * timing.PermitTime)
		})
	}
}
