//go:build !race

package node_test

import (
	"fmt"
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"example.com/baton/internal/cluster/admin"
	"example.com/baton/internal/cluster/partmap"
)

// Delays have raised the timeout so far that each freeze ends before the node can be failed over.
func TestANodeThatKeepsFreezingLosesItsRolesUnderOverload(t *testing.T) {
	f, controller, victim := busy(t, 5)
	f.queue(5*ms, 50*ms)
	f.run(2 * time.Second)
	for freezes := 1; freezes <= 6; freezes++ {
		f.pause(victim, 600*ms)
		if f.run(900 * ms); freezes >= 3 && !f.dropped(victim) {
			t.Fatalf("it has a role after %d freezes", freezes)
		}
	}
	if i := slices.IndexFunc(controller.Map().Nodes, func(n *partmap.Node) bool { return n.Shunned && n.ID != victim.Self() }); i >= 0 {
		t.Errorf("%s is shunned too", controller.Map().Nodes[i].Name)
	}
	f.await("whole again", 6*time.Second, 100*ms, func(s *admin.Status) bool { return s.Healthy })
}

func TestNoActiveUsesASlowLinkUntilItRecovers(t *testing.T) {
	for _, nodes := range []int{4, 5} {
		t.Run(fmt.Sprint(nodes), func(t *testing.T) {
			f, controller, a := busy(t, nodes)
			b := f.nodes[slices.IndexFunc(f.nodes, func(n *fleetNode) bool { return n != a && n != controller })]
			f.world.Slow(a.machine, b.machine, 20*ms, 0) // by degrees, so that it is never taken for cut
			f.run(time.Second)
			f.world.Slow(a.machine, b.machine, 55*ms, 0)
			f.run(3 * time.Second)
			for range 50 {
				if f.run(100 * ms); slices.ContainsFunc(controller.Map().Entries, func(e *partmap.Entry) bool {
					return e.Names(a.Self()) && e.Names(b.Self()) && (e.Active.Node == a.Self() || e.Active.Node == b.Self())
				}) {
					t.Fatal("an active waits for that link")
				}
			}
			f.world.Slow(a.machine, b.machine, 0, 0)
			f.await("whole again", 10*time.Second, 100*ms, func(s *admin.Status) bool { return s.Healthy })
		})
	}
}

func TestASlowLinkIsUsedOnceNoOtherIsLeft(t *testing.T) {
	f, a, b := busy(t, 3)
	f.world.Slow(a.machine, b.machine, 20*ms, 0)
	f.run(time.Second)
	f.world.Slow(a.machine, b.machine, 55*ms, 0)
	f.run(3 * time.Second)
	if slices.ContainsFunc(a.Map().Entries, func(e *partmap.Entry) bool { return e.Epoch != 0 && len(e.Set) < 3 }) {
		t.Error("a copy was dropped, though no node can replace it")
	}
	f.lose("the third node", func(n *fleetNode) bool { return n != a && n != b })
}

// burden has whichever node is the controller stop for 90 ms in every 130, as if the post's work starved its machine.
// It returns how often the controller changed.
func (f *fleet) burden(span time.Duration) (changes int) {
	var last *fleetNode
	for began := f.world.Now(); f.world.Now()-began < span; f.run(40 * ms) {
		if i := slices.IndexFunc(f.nodes, func(n *fleetNode) bool { return n.Controller() == n.Self() }); i >= 0 {
			if last != nil && last != f.nodes[i] {
				changes++
			}
			last = f.nodes[i]
			f.pause(last, 90*ms)
		}
	}
	return changes
}

func TestAPostThatSlowsWhoeverHoldsItIsNotPassedRound(t *testing.T) {
	f, _ := settled(t)
	f.run(11 * time.Second) // so the first has shown that it can keep up in the post, and must make way
	if changes := f.burden(30 * time.Second); changes < 1 || changes > 2 {
		t.Errorf("the controller changed %d times", changes)
	}
}

// A host that takes a machine's cores stops its pulse too.
func TestALargeClusterLearnsFromTwoFalseFailovers(t *testing.T) {
	f, observer := settled(t)
	controller, failedOver := f.controller(), 0
	failures, _ := f.writers(observer)
	for _, n := range slices.DeleteFunc(slices.Clone(f.nodes[12:]), func(n *fleetNode) bool { return n == controller })[:8] {
		f.pause(n, 110*ms)
		if f.run(700 * ms); controller.Map().Node(n.Self()).Shunned {
			failedOver++
		}
	}
	if failedOver != 2 || len(*failures) > 0 {
		t.Errorf("%d live nodes were failed over, and these writes failed: %q", failedOver, *failures)
	}
}

// keepStarving has a node wait for a core for so long, whenever it has run for so long.
func (f *fleet) keepStarving(n *fleetNode, runs, waits func() time.Duration) {
	f.world.After(runs(), func() {
		n.process.Starve()
		f.world.After(waits(), func() {
			n.process.Resume()
			f.keepStarving(n, runs, waits)
		})
	})
}

// about returns times within a tenth of a mean.
func about(dice *rand.Rand, mean time.Duration) func() time.Duration {
	return func() time.Duration { return mean*9/10 + time.Duration(dice.Int64N(int64(mean/5))) }
}

// crowd leaves all nodes but the controller short of cores, and returns them.
func (f *fleet) crowd(dice *rand.Rand) (controller *fleetNode, others []*fleetNode) {
	controller = f.controller()
	others = slices.DeleteFunc(slices.Clone(f.nodes), func(n *fleetNode) bool { return n == controller })
	for _, n := range others {
		f.keepStarving(n, about(dice, 100*ms), about(dice, 35*ms))
	}
	f.run(11 * time.Second) // so it has shown that it can keep up in the post
	return controller, others
}

// It admits to pauses as they all do, but another would do better.
func TestAControllerWhoseDiskHangsResignsAmongCrowdedPeers(t *testing.T) {
	f, observer := settled(t)
	dice := rand.New(rand.NewPCG(*fleetSeed, 0))
	controller, _ := f.crowd(dice)
	f.keepStarving(controller, about(dice, 100*ms), about(dice, 60*ms))
	failures, longest := f.writers(controller)
	f.run(time.Second)
	controller.machine.Disk().Stall(time.Hour)
	f.timeUntil("it is shunned", func() bool { return observer.Map().Node(controller.Self()).Shunned })
	if f.run(500 * ms); len(*failures) > 0 || *longest > time.Second {
		t.Errorf("the slowest write took %v, and these failed: %q", *longest, *failures)
	}
}

func TestASlowControllerStaysWhileTheOthersAreShortOfCoresToo(t *testing.T) {
	f, observer := settled(t)
	dice := rand.New(rand.NewPCG(*fleetSeed, 0))
	controller, others := f.crowd(dice)
	f.keepStarving(controller, about(dice, 30*ms), about(dice, 330*ms))
	f.timeUntil("it is found slow", func() bool { return observer.Map().Node(controller.Self()).Slow == admin.SlowProcess })
	victim := others[len(others)-1]
	victim.process.Kill()
	took := f.timeUntil("a dead node is down", func() bool { return observer.Map().Node(victim.Self()).Down })
	if took > 1500*ms {
		t.Errorf("a failover took %v", took)
	}
	if controller.Controller() != controller.Self() {
		t.Error("the controller has changed")
	}
}

// A voter that is cut off from the controller alone stands again and again, so one of its candidacies meets each hiccup.
func TestAVoterThatCannotHearTheControllerDoesNotDeposeItAtAHiccup(t *testing.T) {
	f, controller, cutOff := busy(t, 5)
	f.world.Cut(controller.machine, cutOff.machine)
	f.run(time.Second)
	settled := controller.Map().Index
	for hiccup := range time.Duration(20) {
		f.pause(controller, 30*ms)
		f.run((200 + hiccup*3) * ms) // so that they fall at all times between two heartbeats
		if cutOff.Map().Index != settled {
			t.Fatalf("after hiccup %d the map has changed, and the controller is %s", hiccup, cutOff.Map().Name(cutOff.Controller()))
		}
	}
}

// The controller does not watch a voter that holds nothing. After a cut of 7 s, TCP's next resend is over 5 s away.
func TestAVoterThatNobodyWatchesHearsTheControllerSoonAfterALongCut(t *testing.T) {
	f, controller, _ := busyWith(t, 6, 1)
	idle := slices.DeleteFunc(slices.Clone(f.nodes), func(n *fleetNode) bool { return n == controller || n.Map().Entries[0].Holds(n.Self()) })
	f.world.BacksOff, f.world.ResetOnHeal = true, 0
	f.world.Cut(controller.machine, idle[0].machine)
	f.run(7 * time.Second)
	f.world.HealAll()
	f.run(time.Second)
	f.isolate(idle[0]) // from its upstream too
	f.world.Heal(controller.machine, idle[0].machine)
	before := controller.Map().Index
	f.nodes[slices.IndexFunc(f.nodes, func(n *fleetNode) bool { return n != controller && !slices.Contains(idle, n) })].process.Kill()
	if took := f.timeUntil("it has a new map", func() bool { return idle[0].Map().Index > before }); took > 100*ms {
		t.Errorf("that took %v", took)
	}
}
