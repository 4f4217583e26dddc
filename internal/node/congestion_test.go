//go:build !race

package node_test

import (
	"flag"
	"slices"
	"testing"
	"time"

	"example.com/baton/internal/cluster/admin"
	"example.com/baton/internal/cluster/partmap"
	"example.com/baton/internal/testing/simhost"
)

var perPacket = flag.Duration("per-packet", 130*time.Microsecond, "what a packet costs a machine of the congested fleet")

// The nodes of each machine share a slow port, which the controller's duties alone fill by half. Whatever
// it is sent at a fixed rate, or again because it was late, then starts a queue that never drains.
func TestTheControllerKeepsUpOnASlowNetwork(t *testing.T) {
	f := newFleet(t, max(*fleetNodes, 240), max(*fleetPartitions, 1024))
	f.world.Delay, f.world.ShortIO = time.Millisecond, 0
	s := f.await("formed", 2*time.Minute, 500*time.Millisecond, func(s *admin.Status) bool { return s.Settled })
	f.sharePorts(simhost.Port{PerPacket: *perPacket})
	f.run(time.Second)

	leading := f.named(s.Controller)
	term := f.cutAndHeal("the controller's machine", func(n *fleetNode) bool { return n.Machine == leading.Machine })

	s = f.await("heard from every node", 2*time.Second, time.Millisecond, func(s *admin.Status) bool { return s.Healthy })

	elsewhere := f.nodes[slices.IndexFunc(f.nodes, func(n *fleetNode) bool { return n.Zone != f.named(s.Controller).Zone })]
	if later := f.cutAndHeal("a tenth of the machines", f.aTenthIn(elsewhere.Zone)); later != term {
		t.Errorf("the controller was replaced, in term %d after %d, though it was never cut off", later, term)
	}
}

// sharePorts gives the nodes of each machine one such port.
func (f *fleet) sharePorts(kind simhost.Port) {
	ports := map[string]*simhost.Port{}
	for _, n := range f.nodes {
		if ports[n.Machine] == nil {
			ports[n.Machine] = new(kind)
		}
		n.machine.Port = ports[n.Machine]
	}
}

// cutAndHeal cuts some nodes off until they are failed over, and waits until they have their roles back.
// It goes by one node's map, since asking for a status would add to the traffic. It returns the last term.
func (f *fleet) cutAndHeal(what string, victim func(*fleetNode) bool) uint64 {
	lost := map[partmap.NodeID]bool{}
	for _, n := range f.nodes {
		lost[n.Self()] = victim(n)
	}
	var observer *fleetNode
	for _, n := range f.nodes {
		for _, other := range f.nodes {
			if lost[n.Self()] && !lost[other.Self()] {
				f.world.Cut(n.machine, other.machine)
				observer = other
			}
		}
	}
	awaitMap := func(what string, limit time.Duration, wrong func(plan []partmap.NodeID, e *partmap.Entry) bool) {
		for began := f.world.Now(); ; f.run(50 * time.Millisecond) {
			m, done := observer.Map(), true
			if i := slices.IndexFunc(m.Nodes, func(n *partmap.Node) bool { return n.Down && !lost[n.ID] }); i >= 0 {
				f.Fatalf("%s was taken for failed before the fleet had %s", m.Nodes[i].Name, what)
			}
			for p, e := range m.Used() {
				done = done && !wrong(m.Plan[p], e)
			}
			if took := f.world.Now() - began; done {
				f.Logf("%s after %v", what, took)
				return
			} else if took > limit {
				f.Fatalf("not %s within %v", what, limit)
			}
		}
	}
	awaitMap("failed over from "+what, 3*time.Second, func(_ []partmap.NodeID, e *partmap.Entry) bool {
		return slices.ContainsFunc(e.Set, func(m partmap.Member) bool { return lost[m.Node] })
	})
	f.run(2 * time.Second)
	f.world.HealAll()
	awaitMap("taken back "+what, 15*time.Second, func(plan []partmap.NodeID, e *partmap.Entry) bool {
		return len(e.Set) != len(plan) || e.Active.Node != plan[0]
	})
	return observer.Map().Term
}
