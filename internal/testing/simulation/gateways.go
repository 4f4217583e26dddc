package simulation

import (
	"slices"
	"time"

	"example.com/baton/internal/front/gateway"
	"example.com/baton/internal/testing/simhost"
)

// shortestTimeout is one that slow disks and preempted threads can outlast by themselves.
const shortestTimeout = 200 * time.Millisecond

// withGateways puts gateways before a cluster. A short timeout leaves many more writes in doubt.
func (s shape) withGateways(r *run) shape {
	s.gateways = pick(r, 1, 2, 2)
	s.gateway = gateway.Config{
		Workers: pick(r, 1, 2), RefuseAfter: gateway.DefaultRefuseAfter, Crossings: true, ShareAbove: 1, // since its few clients would seldom reach more
		Timeout: pick(r, shortestTimeout, 700*time.Millisecond, gateway.DefaultTimeout, gateway.DefaultTimeout),
	}
	s.gateway.GeneralWay = r.seed%5 == 4
	s.siege = false // the calm takes its place
	return s
}

// withBeats has two seeds in five take their few clients for a crowd, so that beats and shared threads come and go. It draws nothing.
func (s shape) withBeats(seed uint64) shape {
	if seed%5 >= 3 {
		s.gateway.Magnify, s.node.Magnify = 500, 500
	}
	return s
}

// countNaps shows that there were beats.
func (c *cluster) countNaps() {
	for _, g := range c.relays {
		c.counts["gateways' naps in a beat"] += g.Naps
	}
	for _, s := range c.servers {
		c.counts["nodes' naps in a beat"] += s.Naps
	}
}

// relay is a machine, and the gateway that its service manager keeps running.
type relay struct {
	*simhost.Machine
	cluster   *cluster
	addr      string
	gateway   *gateway.Gateway // nil unless it serves
	endOutage func()           // nil while it does
}

func (g *relay) String() string { return g.Name() }

func (g *relay) ail(what string) (end func()) { return g.cluster.record.Fault(what, g.addr) }

func (c *cluster) addGateway(name string) {
	g := &relay{Machine: c.world.NewMachine(name), cluster: c, addr: name + ":6379"}
	if c.shape.drifts {
		g.SetClockRate(pick(c.run, 0.976, 1, 1.024))
	}
	g.endOutage = g.ail("not started")
	c.relays = append(c.relays, g)
	g.start()
}

func (g *relay) start() {
	if g.Process() != nil {
		return
	}
	c, p := g.cluster, g.Boot()
	c.tracef("*** start %s", g)
	cfg := c.shape.gateway
	cfg.Nodes, cfg.Addr = c.addrs[:c.shape.Nodes], g.addr
	cfg.Log = c.logger(g.String(), func(logLine) {})
	p.Go(func() {
		listener, err := p.Listen(g.addr)
		if err == nil {
			g.gateway, err = gateway.Start(p, cfg, listener, nil)
		}
		if err != nil {
			c.violate("gateway: %s cannot start: %v", g, err)
		}
		g.endOutage()
		g.endOutage = nil
	})
}

// end kills the process, or cuts the power. The gateway starts again later.
func (g *relay) end(powerCut bool) {
	if g.endOutage == nil {
		g.endOutage = g.ail("down")
	}
	if p := g.Process(); powerCut {
		g.PowerCut()
	} else if p != nil {
		p.Kill()
	}
	g.gateway = nil
	g.cluster.world.After(g.cluster.outage(), g.start)
}

// gatewayFaults strike a gateway, or its way to a server.
var gatewayFaults = []fault{killGateway, drainGateway, pauseGateway, cutGateway, cutGateway, delayGateway, resetGateway}

func killGateway(c *cluster, _ *server) {
	g := pick(c.run, c.relays...)
	c.did("fault: gateway killed", g)
	g.end(c.oneIn(3))
}

func drainGateway(c *cluster, _ *server) {
	g := pick(c.run, c.relays...)
	if running, p := g.gateway, g.Process(); running != nil {
		c.did("operation: gateway drained", g)
		g.gateway, g.endOutage = nil, c.record.Drain("draining", g.addr)
		p.Go(func() {
			running.Drain()
			c.world.After(0, func() {
				if p.Alive() {
					g.end(false)
				}
			})
		})
	}
}

func pauseGateway(c *cluster, _ *server) {
	g := pick(c.run, c.relays...)
	if p := g.Process(); p != nil {
		p.Pause()
		end := g.ail("paused")
		c.forAWhile("fault: gateway paused", func() { p.Resume(); end() })
	}
}

// cutGateway parts a gateway from a node that the others still reach, so no failover comes to its help.
// What the cut holds up arrives when it heals, perhaps long after the gateway has sent it again.
func cutGateway(c *cluster, s *server) {
	g := pick(c.run, c.relays...)
	a, b := g.Machine, s.Machine
	cut := pick(c.run, c.world.Cut, c.world.CutOneWay, c.world.CutOneWay)
	if c.oneIn(2) {
		a, b = b, a
	}
	c.tracef("*** cutting %s from %s", a.Name(), b.Name())
	cut(a, b)
	end := c.record.LinkFault("cut", g.addr, s.profile.Addr)
	c.forAWhile("fault: gateway cut off", func() { c.world.Heal(a, b); end() })
}

func delayGateway(c *cluster, s *server) {
	g := pick(c.run, c.relays...)
	a, b := g.Machine, s.Machine
	if c.oneIn(2) {
		a, b = b, a
	}
	c.tracef("*** slowing %s to %s", a.Name(), b.Name())
	c.world.Slow(a, b, c.anyUpTo(2*time.Second, 4), c.anyUpTo(200*time.Millisecond, 6))
	arrived := c.record.LinkFault("packets are late", g.addr, s.profile.Addr)
	c.forAWhile("fault: gateway delayed", func() {
		c.world.Slow(a, b, 0, 0)
		c.world.After(c.world.StillSlowFor(a, b), arrived)
	})
}

func resetGateway(c *cluster, _ *server) {
	g := pick(c.run, c.relays...)
	if p := g.Process(); p != nil {
		c.did("fault: gateway's connections reset", g)
		g.ail("reset")()
		p.ResetConnections(0.5)
	}
}

// hidden is some faults that a gateway must hide, if they last no longer than this.
type hidden struct {
	faults        []fault
	lasts         time.Duration
	least         time.Duration // that one lasts
	includesLoads bool          // the time to load is part of that
}

var (
	interruptions = hidden{faults: []fault{pause, starve, resetConnections, stallDisk, move, pauseGateway, killGateway, cutGateway}, lasts: time.Second}
	// Restarted nodes outwait any election before they vote, and that is part of the outage.
	restarts = hidden{faults: []fault{kill, cutPower, cutAllPower, killSeveral, stop}, lasts: 600 * time.Millisecond, includesLoads: true}
	// A cut outlasts its end by a dial's gap, and then by any election and role change.
	cuts = hidden{faults: []fault{isolate, split}, lasts: 1400 * time.Millisecond}
	// These need a cluster that can spare a node.
	losses = hidden{faults: []fault{kill, cutPower, stop, pause, starve, isolate, stallDisk, refill}, lasts: 4 * gateway.DefaultTimeout}
)

func refill(c *cluster, s *server) {
	wipe(c, s)
	c.followBadDisk()
}

// keepCalm strikes a healthy cluster with one fault at a time, and tells the checker that no client of a gateway may notice.
func (c *cluster) keepCalm() error {
	if c.shape.gateway.Timeout < gateway.DefaultTimeout || c.dataLost {
		return nil
	}
	if err := c.pass(3 * time.Second); err != nil { // for a dial that the storm has held up
		return err
	}
	c.world.BacksOff = true
	if c.isOverloaded() { // so calls may be refused, but every other rule holds. The calm follows, with shorter preemptions.
		c.counts["overloads before a calm"]++
		if err := c.strikeThrice(); err != nil {
			return err
		}
		defer func(longest time.Duration) {
			c.world.MaxPreempt = longest
			c.record.Fault("overload")
		}(c.world.MaxPreempt)
		c.endOverload()
		c.world.MaxPreempt = time.Millisecond
		if err := c.pass(3 * time.Second); err != nil { // for the queues to empty
			return err
		}
	}
	defer c.record.Calm()()
	return c.strikeThrice()
}

// isOverloaded reports that tiny sockets and many long preemptions leave the links too slow for large values, with no fault.
func (c *cluster) isOverloaded() bool {
	w := c.world
	return c.shape.bulky && w.SocketBytes == tinySocketBytes && w.MaxPreempt > time.Millisecond && w.Preempt > fewPreemptions
}

func (c *cluster) strikeThrice() error {
	for range 3 {
		spare := slices.DeleteFunc(c.inService(), func(s *server) bool { return c.latest.NodeNamed(s.Name()).Drained })
		choice := pick(c.run, interruptions, interruptions, interruptions, restarts, restarts, cuts)
		if c.shape.Copies > c.shape.MinCopies && len(spare) > max(2, c.shape.MinCopies) && c.oneIn(2) {
			choice = losses
		}
		if err := c.strikeInCalm(choice); err != nil {
			return err
		}
	}
	return nil
}

// strikeInCalm causes one of the faults, ends it in time, and lets the cluster settle.
func (c *cluster) strikeInCalm(h hidden) error {
	c.counts["faults in a calm"]++
	c.held = true
	if h.includesLoads {
		c.loadedBy = c.world.Now() + h.lasts
		defer func() { c.loadedBy = 0 }()
	}
	pick(c.run, h.faults...)(c, pick(c.run, c.inService()...))
	if err := c.pass(h.least + c.upTo(h.lasts-h.least)); err != nil {
		return err
	}
	c.heal()
	return inTurn(c.settle, func() error { return c.pass(time.Second) })
}
