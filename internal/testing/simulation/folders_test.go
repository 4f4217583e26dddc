package simulation

import (
	"errors"
	"fmt"
	"slices"
	"strings"
	"testing"
	"time"

	"example.com/baton/internal/cluster/admin"
	"example.com/baton/internal/cluster/partmap"
	"example.com/baton/internal/control/finder"
)

func nodes(n int) admin.Init {
	return admin.Init{Nodes: n, Partitions: 4, Copies: min(n, 3), MinCopies: min(n, 2)}
}

// underLoad runs a plot with clients at work, on several seeds, and requires the cluster to settle afterwards.
func underLoad(t *testing.T, layout admin.Init, plot func(c *cluster, wait func(time.Duration))) {
	t.Parallel()
	for seed := range uint64(4) {
		r := newRun(seed, nil)
		err := runCluster(r, shape{Init: layout, node: newShape(r).node, zones: 1}, func(c *cluster) error {
			c.expect(c.settle())
			c.startLoad()
			c.held = true
			c.expect(c.pass(500 * ms))
			plot(c, func(d time.Duration) { c.expect(c.pass(d)) })
			c.heal()
			return c.settle()
		})
		if err != nil {
			t.Errorf("seed %d: %v", seed, err)
		}
	}
}

func (c *cluster) status(through *server) (status *admin.Status) {
	through.ask(admin.Request{Op: admin.OpStatus}, func(answer any, _ error) { status, _ = answer.(*admin.Status) })
	if err := c.await("a status", roleLimit, func() bool { return status != nil }); err != nil {
		c.expect(err)
		return &admin.Status{}
	}
	return status
}

func (c *cluster) expectAllServingWithin(limit time.Duration, twins ...*server) {
	served := map[int]*server{}
	c.expect(c.await("every partition to serve", limit, func() bool {
		for p, e := range c.latest.Used() {
			s := c.serverOf(e.Active.Node)
			if len(twins) > 0 && twins[0].Name() == s.Name() {
				s = twins[0]
			}
			if !s.memberOf(e) || c.latest.Node(e.Active.Node).PeerAddr != s.profile.PeerAddr {
				return false
			}
			if served[p] != s && !s.answersReads(p) {
				return false
			}
			served[p] = s
		}
		return true
	}))
}

func (c *cluster) expectDuplicate(s *server, within time.Duration) {
	c.expect(c.await(s.String()+" to stop as a duplicate", within, func() bool { return errors.Is(s.failure(), finder.ErrDuplicate) }))
	s.end(false)
}

func (c *cluster) expectAt(s *server) {
	c.expect(c.await(s.String()+" to be in the map", roleLimit, func() bool {
		n := c.latest.NodeNamed(s.Name())
		return !n.Down && n.PeerAddr == s.profile.PeerAddr && s.view() != nil
	}))
}

// Their machines lose power while they call its old address, so nothing ends its connections to them.
func TestAMovedNodeAsksAgainWhenItsWitnessesFallSilent(t *testing.T) {
	underLoad(t, nodes(3), func(c *cluster, wait func(time.Duration)) {
		mover := c.inService()[0]
		move := func() {
			c.crash("fault: new addresses", true, mover)
			mover.readdress()
			mover.start()
		}
		move()
		c.expect(c.settle())
		old, silent := mover.profile.PeerAddr, c.world.NewMachine("silent")
		silent.PowerCut()
		move()
		c.world.Route(old, silent)
		wait(500 * ms)
		c.crash("fault: power cut", true, c.others(mover)...)
		c.heal()
		c.expect(c.await("its new address", 7*time.Second, func() bool { return c.latest.NodeNamed(mover.Name()).PeerAddr != old }))
	})
}

func TestNodesFindEachOtherAtNewAddresses(t *testing.T) {
	for _, size := range [][2]int{{1, 1}, {2, 2}, {4, 2}, {3, 3}, {4, 4}, {9, 9}} {
		t.Run(fmt.Sprintf("%d of %d", size[1], size[0]), func(t *testing.T) {
			underLoad(t, nodes(size[0]), func(c *cluster, wait func(time.Duration)) {
				movers := c.inService()[:size[1]]
				for range 2 { // the second time, their old addresses may be silent
					c.crash("fault: new addresses", true, movers...)
					for _, s := range movers {
						s.readdress()
						s.seeds = []string{c.inService()[size[0]-1].seedAddr()}
					}
					for _, s := range movers {
						wait(c.upTo(2 * time.Second))
						s.start()
					}
					c.expectAllServingWithin(5 * time.Second)
					c.expect(c.settle())
				}
			})
		})
	}
}

func TestNodesSwapAddressesAndNeedNoSeed(t *testing.T) {
	underLoad(t, nodes(4), func(c *cluster, _ func(time.Duration)) {
		all := c.inService()
		c.crash("fault: swapped addresses", false, all...)
		for i, s := range all {
			s.profile.PeerAddr, s.seeds = all[(i+1)%len(all)].seedAddr(), []string{}
			c.world.Route(s.profile.PeerAddr, s.Machine)
			s.start()
		}
		c.expectAllServingWithin(5 * time.Second)
	})
}

func TestANodeThatWasDownFindsThoseThatMoved(t *testing.T) {
	underLoad(t, nodes(5), func(c *cluster, _ func(time.Duration)) {
		all := c.inService()
		c.crash("fault: new addresses", true, all...)
		for _, s := range all {
			s.readdress()
		}
		for _, s := range all[1:] {
			s.start()
		}
		c.expectAllServingWithin(10 * time.Second)
		all[0].seeds = []string{all[3].seedAddr()}
		all[0].start()
		c.expectAt(all[0])
	})
}

func TestAMovedNodeSaysWhatItWaitsFor(t *testing.T) {
	underLoad(t, nodes(4), func(c *cluster, wait func(time.Duration)) {
		c.crash("fault: new addresses", false, c.inService()...)
		for _, s := range c.servers[:2] {
			s.readdress()
			s.start()
		}
		wait(3 * time.Second)
		if got := c.status(c.servers[0]).Nodes[0].Problem; !strings.Contains(got, "waits until 1 more of the nodes have found nothing at its old one, n1:8000") {
			c.violate("its problem is %q", got)
		}
	})
}

func TestClonesOfRunningNodesStopAndDisturbNobody(t *testing.T) {
	for _, size := range []int{1, 4} {
		t.Run(fmt.Sprint(size), func(t *testing.T) {
			underLoad(t, nodes(size), func(c *cluster, wait func(time.Duration)) {
				before, elections := c.latest, c.counts["elections"]
				var twins []*server
				for i, s := range c.inService() {
					if twins = append(twins, s.clone()); i == 1 { // others must tell this one
						c.world.Cut(s.Machine, twins[i].Machine)
					}
				}
				for _, twin := range twins {
					c.expectDuplicate(twin, 2*time.Second)
				}
				if wait(2 * time.Second); c.latest != before || c.counts["elections"] != elections {
					c.violate("the map went from %d to %d, with %d elections", before.Index, c.latest.Index, c.counts["elections"]-elections)
				}
			})
		})
	}
}

func TestACloneThatAdvertisesTheSameAddressStops(t *testing.T) {
	underLoad(t, nodes(3), func(c *cluster, _ func(time.Duration)) {
		twin := c.servers[1].clone()
		twin.end(false)
		twin.profile, twin.endOutage = c.servers[1].profile, func() {}
		twin.start()
		c.expectDuplicate(twin, time.Second)
	})
}

// Whichever wins, exactly one of them runs on, and no promise is broken.
func TestACloneArrivesWhileTheOriginalRestarts(t *testing.T) {
	for _, lead := range []time.Duration{0, 2 * ms, 20 * ms, 60 * ms, 400 * ms, 3 * time.Second} {
		t.Run(lead.String(), func(t *testing.T) {
			underLoad(t, nodes(4), func(c *cluster, wait func(time.Duration)) {
				original := c.servers[1]
				original.cloned, original.faults = true, original.faults+1
				kill(c, original)
				twin := original.clone()
				wait(lead)
				original.start()
				wait(6 * time.Second)
				winner, lost := twin, c.counts["exits of replaced processes"] > 0
				if !lost {
					winner = original
					c.expectDuplicate(twin, ms)
				}
				if c.expectAt(winner); lost == (original.Process() != nil) || lead > time.Second && !lost {
					c.violate("the winner is %s, and the original runs: %t", winner, original.Process() != nil)
				}
				c.expectAllServingWithin(time.Second, winner)
				twin.end(false) // then the original takes its place back
			})
		})
	}
}

func TestAReplacedProcessStopsWhenItWakes(t *testing.T) {
	for name, silence := range map[string]fault{"paused": pause, "cut off": isolate} {
		t.Run(name, func(t *testing.T) {
			underLoad(t, nodes(4), func(c *cluster, wait func(time.Duration)) {
				original := c.servers[0] // the controller
				original.cloned, original.faults = true, original.faults+1
				silence(c, original)
				twin := original.clone()
				c.world.Cut(original.Machine, twin.Machine)
				c.expectAt(twin)
				wait(2 * time.Second)
				boot := c.latest.Node(1).Boot
				c.heal()
				c.expect(c.await("the original to stop", roleLimit, func() bool { return c.counts["exits of replaced processes"] > 0 }))
				if wait(3 * time.Second); c.latest.Node(1).Boot != boot || c.latest.Node(1).Down || twin.failure() != nil {
					c.violate("the clone lost its place: %v", twin.failure())
				}
				twin.end(false)
			})
		})
	}
}

func TestANewNodeAtAnAbsentNodesAddressIsNotThatNode(t *testing.T) {
	underLoad(t, nodes(4), func(c *cluster, _ func(time.Duration)) {
		absent, newcomer := c.servers[2], c.servers[4]
		kill(c, absent)
		newcomer.profile.PeerAddr = absent.profile.PeerAddr
		c.world.Route(newcomer.profile.PeerAddr, newcomer.Machine)
		join(c, nil)
		c.expect(c.await("the join", roleLimit, func() bool { return newcomer.view() != nil }))
		if id := newcomer.node.Self(); id != 5 {
			c.violate("it became node %d", id)
		}
		absent.moves, absent.profile.PeerAddr = 1, "elsewhere:8000"
		c.world.Route(absent.profile.PeerAddr, absent.Machine)
		absent.start()
		c.expectAt(absent)
	})
}

func TestANodeJoinsNoneOfTwoClusters(t *testing.T) {
	underLoad(t, nodes(3), func(c *cluster, wait func(time.Duration)) {
		stranger, joiner := c.servers[3], c.servers[4]
		other := &cluster{ledger: newLedger(c.run), shape: c.shape, record: c.record, epochs: map[epochID]*epoch{}, servers: []*server{stranger}}
		c.servers = slices.Delete(c.servers, 3, 4)
		stranger.cluster, stranger.inService = other, true
		stranger.start()
		wait(100 * ms)
		stranger.ask(admin.Request{Op: admin.OpInit, Init: new(nodes(2))}, func(_ any, err error) { c.expect(err) })
		wait(500 * ms)
		joiner.inService, joiner.seeds = true, []string{stranger.seedAddr(), c.servers[0].seedAddr()}
		joiner.start()
		if wait(3 * time.Second); joiner.node.Self() != partmap.NodeID(0) {
			c.violate("it joined one of them")
		}
		stranger.end(false) // which leaves one
	})
}
