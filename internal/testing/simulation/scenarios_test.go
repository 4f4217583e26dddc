package simulation

import (
	"errors"
	"fmt"
	"slices"
	"strings"
	"testing"
	"time"

	"example.com/baton/internal/cluster/admin"
	"example.com/baton/internal/cluster/timing"
	"example.com/baton/internal/platform/host"
	"example.com/baton/internal/replica/partition"
	"example.com/baton/internal/testing/simhost"
)

// scenario scripts what a search once found, since a seed stops finding it when the code changes.
type scenario struct {
	name   string
	layout admin.Init
	plot   func(c *cluster, wait func(time.Duration))
}

const ms = time.Millisecond

var scenarios = []scenario{
	{"the founder's Raft file is damaged", admin.Init{Nodes: 3, Copies: 3, MinCopies: 2}, func(c *cluster, wait func(time.Duration)) {
		founder := c.servers[0]
		founder.end(false)
		p := founder.Boot()
		f, err := p.Disk().Open("raft", host.Buffered)
		if err == nil {
			_, err = f.WriteAt([]byte("damage"), 300+c.rand.Int64N(600))
		}
		if p.Kill(); err != nil {
			c.violate("%v", err)
		}
		isolate(c, founder)
		founder.start()
		wait(3 * time.Second)
	}},
	{"the last but one voter is removed, and the power fails", admin.Init{Nodes: 2, Copies: 1, MinCopies: 1}, func(c *cluster, wait func(time.Duration)) {
		c.servers[0].ask(admin.Request{Op: admin.OpDrain, Node: "n2"}, func(any, error) {})
		wait(time.Second)
		c.servers[0].ask(admin.Request{Op: admin.OpRemove, Node: "n2"}, func(any, error) {})
		c.expect(c.await("the removal", time.Second, func() bool { return len(c.latest.Nodes) == 1 }))
		c.servers[1].end(false)
		cutPower(c, c.servers[0])
	}},
	{"a member restarts while a handover waits for it", admin.Init{Nodes: 3, Copies: 3, MinCopies: 3}, func(c *cluster, wait func(time.Duration)) {
		c.startLoad()
		successor, third := c.replicas()
		stallDisk(c, third)
		wait(800 * ms)
		successor.ask(admin.Request{Op: admin.OpMove, Node: successor.Name()}, func(any, error) {})
		wait(200 * ms)
		kill(c, third)
	}},
	{"a member loses power while an idle link waits for it", admin.Init{Nodes: 3, Copies: 3, MinCopies: 3}, func(c *cluster, wait func(time.Duration)) {
		first, third := c.replicas()
		successor := c.serverOf(c.latest.Entries[0].Active.Node) // it has a link to third already
		first.ask(admin.Request{Op: admin.OpMove, Node: first.Name()}, func(any, error) {})
		wait(time.Second)
		pause(c, third)
		successor.ask(admin.Request{Op: admin.OpMove, Node: successor.Name()}, func(any, error) {})
		c.expect(c.await("the handover", time.Second, func() bool { return c.serverOf(c.latest.Entries[0].Active.Node) == successor }))
		wait(20 * ms)
		cutPower(c, third)
		c.heal()
		wait(roleLimit)
		c.expectServing()
	}},
	{"two nodes start first, and one has a wrong clock", admin.Init{Nodes: 3, Copies: 3, MinCopies: 2}, func(c *cluster, wait func(time.Duration)) {
		cutAllPower(c, nil)
		c.servers[0].JumpWall(-time.Hour)
		c.servers[0].start()
		c.servers[1].start()
		wait(3 * time.Second)
		c.heal()
		c.expect(c.settle())
		lacksClock := func(s *server) bool { return s.node.ClockMs(s.Process().Now()) == 0 }
		if s := c.serverOf(c.latest.Entries[0].Active.Node); lacksClock(s) {
			c.violate("%s is the active, and has no clock", s)
		}
		// A replica can be whole before its next round of heartbeats sets its clock.
		c.expect(c.await("the clocks", 100*ms, func() bool { return !slices.ContainsFunc(c.inService(), lacksClock) }))
		for _, s := range c.inService() {
			if off := c.clients.Wall().Sub(time.UnixMilli(s.node.ClockMs(s.Process().Now()))); off.Abs() > 100*ms {
				c.violate("the clock of %s is %v behind", s, off)
			}
		}
	}},
	{"a node fails as soon as a restart looks done", admin.Init{Nodes: 3, Copies: 3, MinCopies: 2}, func(c *cluster, wait func(time.Duration)) {
		kill(c, c.servers[1])
		c.heal()
		c.expect(c.settle())
		c.held = true
		kill(c, c.servers[0])
		wait(roleLimit)
		c.expectServing()
	}},
	{"a new node is slow to make its files", admin.Init{Nodes: 3, Copies: 3, MinCopies: 2}, func(c *cluster, wait func(time.Duration)) {
		join(c, nil)
		c.expect(c.await("the join", time.Second, func() bool { return len(c.latest.Nodes) == 4 }))
		c.servers[3].Disk().Stall(time.Second)
		wait(200 * ms)
		var status *admin.Status
		c.servers[0].ask(admin.Request{Op: admin.OpStatus}, func(answer any, _ error) { status, _ = answer.(*admin.Status) })
		if wait(200 * ms); status == nil || !status.Healthy || status.Settled {
			c.violate("the cluster should be healthy but not settled, since baton rebalance waits for that: %+v", status)
		}
	}},
	{"the map is lost on its way to a node that holds no copy", admin.Init{Nodes: 4, Copies: 2, MinCopies: 2}, func(c *cluster, wait func(time.Duration)) {
		idle := c.servers[1+slices.IndexFunc(c.servers[1:], func(s *server) bool { return !c.latest.Entries[0].Holds(c.latest.NodeNamed(s.Name()).ID) })]
		idle.end(false)
		idle.Disk().Wipe()
		idle.start()
		c.expect(c.await("its join", time.Second, func() bool { return idle.node != nil && idle.node.Self() != 0 }))
		cuts := func(do func(a, b *simhost.Machine)) {
			for _, s := range c.others(idle) {
				do(s.Machine, idle.Machine)
			}
		}
		for range 200 { // each reset loses what the cut has held up
			wait(c.upTo(ms / 2))
			cuts(c.world.CutOneWay)
			wait(ms)
			idle.Process().ResetConnections(1)
			cuts(c.world.Heal)
		}
	}},
	{"an old disk names no voter that is left", admin.Init{Nodes: 2, Copies: 2, MinCopies: 2}, func(c *cluster, wait func(time.Duration)) {
		old, leaver := c.servers[0], c.servers[1]
		join(c, nil)
		c.expect(c.await("the join", time.Second, func() bool { return len(c.latest.Nodes) == 3 }))
		c.servers[2].Disk().Stall(time.Second) // so that it is in the map, but does not vote yet
		old.ask(admin.Request{Op: admin.OpMove, Node: leaver.Name()}, func(any, error) {})
		old.ask(admin.Request{Op: admin.OpMove, Node: old.Name()}, func(any, error) {})
		wait(200 * ms)
		image := old.Disk().Clone() // a later entry has put the join's commit on it
		c.expect(c.settle())
		for _, op := range []admin.Op{admin.OpDrain, admin.OpRemove} {
			old.ask(admin.Request{Op: op, Node: leaver.Name()}, func(_ any, err error) { c.expect(err) })
			wait(2 * time.Second)
		}
		old.end(false)
		old.Disk().Restore(image)
	}},
	{"an old disk takes the one voter that is left for failed", admin.Init{Nodes: 4, Copies: 2, MinCopies: 2}, func(c *cluster, wait func(time.Duration)) {
		old, stayer, leavers := c.servers[0], c.servers[1], c.servers[2:4]
		tell := func(op admin.Op, s *server) {
			err := admin.ErrRetry
			for i := 0; i < 2 && errors.Is(err, admin.ErrRetry); i++ { // a controller resigns first
				old.ask(admin.Request{Op: op, Node: s.Name()}, func(_ any, answer error) { err = answer })
				wait(2 * time.Second)
			}
			c.expect(err)
		}
		for _, s := range leavers {
			tell(admin.OpDrain, s) // so that nothing but the map says whether they are up
		}
		stayer.end(false)
		wait(time.Second)
		leavers[0].end(false)
		leavers[0].start() // a later entry puts the failure's commit on the disk
		wait(time.Second)
		image := old.Disk().Clone()
		stayer.start()
		c.expect(c.settle())
		for _, s := range leavers {
			tell(admin.OpRemove, s)
		}
		old.end(false)
		old.Disk().Restore(image)
	}},
	{"a node is removed in the command in which it joins", admin.Init{Nodes: 3, Copies: 3, MinCopies: 2}, func(c *cluster, wait func(time.Duration)) {
		slow := func(by time.Duration) {
			for _, s := range c.inService()[:3] {
				s.Disk().SyncLatency += by
			}
		}
		slow(80 * ms) // so that requests queue behind the move
		successor, _ := c.replicas()
		successor.ask(admin.Request{Op: admin.OpMove, Node: successor.Name()}, func(any, error) {})
		wait(10 * ms)
		join(c, nil)
		wait(30 * ms)
		c.operate(admin.Request{Op: admin.OpRemove, Node: "n4"})
		wait(time.Second)
		slow(-80 * ms)
	}},
	{"a voter loses its disk while a removal waits for its vote", admin.Init{Nodes: 3, Copies: 2, MinCopies: 2}, func(c *cluster, wait func(time.Duration)) {
		controller, emptied, leaver := c.servers[0], c.servers[1], c.servers[2]
		controller.ask(admin.Request{Op: admin.OpDrain, Node: leaver.Name()}, func(_ any, err error) { c.expect(err) })
		wait(2 * time.Second)
		emptied.Disk().Stall(100 * ms)
		controller.ask(admin.Request{Op: admin.OpRemove, Node: leaver.Name()}, func(any, error) {})
		wait(20 * ms)
		emptied.end(true)
		emptied.Disk().Wipe()
	}},
	{"a node that never finished joining reaches only one with an old map", admin.Init{Nodes: 3, Copies: 3, MinCopies: 2}, func(c *cluster, wait func(time.Duration)) {
		join(c, nil)
		stale, joiner := c.servers[2], c.servers[3]
		c.expect(c.await("the join", time.Second, func() bool { return len(c.latest.Nodes) == 4 }))
		joiner.end(true)
		joiner.Disk().Wipe()
		wait(100 * ms)
		for _, s := range c.servers[:2] {
			c.world.Cut(s.Machine, stale.Machine)
			c.world.Cut(s.Machine, joiner.Machine)
		}
		wait(time.Second)
		joiner.start()
		if wait(5 * time.Second); joiner.node.Self() != 0 {
			c.violate("it took an id that the controller may have removed")
		}
		c.world.HealAll()
	}},
	{"the other disk is lost as soon as a damaged one looks mended", admin.Init{Nodes: 2, Copies: 2, MinCopies: 2}, func(c *cluster, wait func(time.Duration)) {
		c.startLoad()
		wait(time.Second)
		mended, lost := c.servers[0], c.servers[1]
		mended.end(false)
		p := mended.Boot()
		f, err := p.Disk().Open("journal", host.Buffered)
		if err == nil {
			_, err = f.WriteAt(make([]byte, 2*host.BlockBytes), 0)
		}
		p.Kill()
		c.expect(err)
		c.heal()
		c.expect(c.settle())
		cutAllPower(c, nil)
		lost.Disk().Wipe()
	}},
	{"the failure timeout is lowered on all but a cut-off active", admin.Init{Nodes: 5, Copies: 3, MinCopies: 2}, func(c *cluster, wait func(time.Duration)) {
		usual := c.shape.node.FailureTimeout
		c.shape.node.FailureTimeout, c.shape.node.ReadLeases = 30*time.Second, true
		defer c.servers[0].ail("the failure timeout outlasts a role change's deadline")()
		cutAllPower(c, nil)
		c.heal()
		c.expect(c.settle())
		c.held, c.shape.node.FailureTimeout = true, usual
		active := c.serverOf(c.latest.Entries[0].Active.Node)
		c.expect(c.await("a lease", time.Second, func() bool { return active.answersReads(0) })) // at rest it holds none
		isolate(c, active)
		for _, s := range c.others(active) {
			s.end(false)
			s.start()
		}
		wait(timing.Outwait(partition.MaxLease))
		if active.answersReads(0) {
			c.violate("a lease lasts longer than a restarted node waits")
		}
		wait(25 * time.Second)
		active.end(false)
	}},
}

// replicas returns those of partition 0. The second is never the founder, which is the controller.
func (c *cluster) replicas() (first, second *server) {
	active := c.serverOf(c.latest.Entries[0].Active.Node)
	rest := slices.DeleteFunc(c.inService(), func(s *server) bool { return s == active })
	return rest[0], rest[1]
}

func (c *cluster) expect(err error) {
	if err != nil {
		c.violate("%v", err)
	}
}

func (c *cluster) expectServing() {
	if why := c.whyStuck(0, c.latest.Entries[0]); why != "" {
		c.violate("the partition is not serving: %s", why)
	}
}

func TestScenarios(t *testing.T) {
	for _, s := range slices.Concat(scenarios, pipelineScenarios) {
		t.Run(s.name, func(t *testing.T) {
			t.Parallel()
			for seed := range uint64(6) {
				r := newRun(seed, nil)
				shape := shape{Init: s.layout, node: newShape(r).node, zones: 1}
				shape.Partitions = 1
				err := runCluster(r, shape, func(c *cluster) error {
					c.held = true
					s.plot(c, func(d time.Duration) { c.expect(c.pass(d)) })
					c.heal()
					return c.settle()
				})
				if err != nil {
					t.Errorf("seed %d: %v", seed, err)
				}
			}
		})
	}
}

// TestARunCanFail breaks the promises' limits on purpose, and expects each kind of check to notice.
func TestARunCanFail(t *testing.T) {
	for want, plot := range map[string]func(*cluster) error{
		"P1": func(c *cluster) error { // every copy goes back in time, and the floors too
			var images []simhost.Image
			for _, s := range c.inService() {
				images = append(images, s.Disk().Clone())
			}
			c.startLoad()
			err := c.pass(2 * time.Second)
			for i, s := range c.inService() {
				s.end(true)
				s.Disk().Restore(images[i])
			}
			c.heal()
			return errors.Join(err, c.settle())
		},
		"raft": func(c *cluster) error { // every voter goes back in time
			var images []simhost.Image
			for _, s := range c.inService() {
				images = append(images, s.Disk().Clone())
			}
			kill(c, c.servers[1])
			err := c.settle()
			for i, s := range c.inService() {
				s.end(true)
				s.Disk().Restore(images[i])
			}
			c.heal()
			return errors.Join(err, c.settle())
		},
		"no progress": func(c *cluster) error {
			c.world.Isolate(c.servers[2].Machine)
			c.servers[2].end(true)
			return c.settle()
		},
	} {
		r := newRun(1, nil)
		shape := shape{Init: admin.Init{Nodes: 3, Partitions: 2, Copies: 3, MinCopies: 2}, node: newShape(r).node, zones: 1}
		if err := runCluster(r, shape, plot); !strings.Contains(fmt.Sprint(err), want) {
			t.Errorf("want a failure of %s, got: %v", want, err)
		}
	}
}
