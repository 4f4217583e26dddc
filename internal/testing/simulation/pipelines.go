package simulation

import (
	"time"

	"example.com/baton/internal/testing/simhost"
	"example.com/baton/internal/testing/workload"
)

// pipelineFaults leave a cluster whole again soon.
var pipelineFaults = []fault{kill, cutPower, pause, isolate, delay, slowDisk, resetConnections, move}

// forPipelines makes a run in which gateways' links are busy with plain commands, and the cluster is mostly whole.
//
// Other runs seldom get there. Their links carry one request at a time, and their nodes are often short of room or of copies.
func (s shape) forPipelines(r *run) shape {
	const ms = time.Millisecond
	s.Nodes, s.Copies, s.MinCopies = pick(r, 3, 3, 4), 3, 2
	s.node.JournalBytes, s.node.HistoryBudget, s.node.LongBytes = 4<<20, 1<<30, 0
	s.gateways, s.stopsClocks = 3, !r.oneIn(4)
	if r.oneIn(2) {
		s.gateway.ShareAbove = 0 // the default
	}
	if !r.oneIn(4) {
		s.faults = pipelineFaults
	}
	s.extraFaults = []fault{strand, strand, blackOut}
	s.storm, s.gap, s.longest = 3*time.Second, pick(r, 400*ms, 800*ms), 500*ms
	s.pipelines = workload.Pipelines{Clients: 3, Depth: pick(r, 8, 32, 64), Lasts: s.storm + s.longest}
	s.pipelines.Pause = time.Duration(s.pipelines.Depth) * ms / 2
	s.faultsWhileFresh, s.ballast, s.disaster = false, false, false
	return s
}

// addPipelines leaves the gateways to those clients, and spreads them over more keys, which keeps the histories short.
func addPipelines(config *workload.Config, p workload.Pipelines) {
	config.Pipelines, config.GatewayClients = p, 0
	config.Groups, config.GroupLife = 8, 400*time.Millisecond
	config.Families = []workload.Family{workload.Strings, workload.Deadlines, workload.Hashes, workload.Lists, workload.Transactions, workload.Scripts}
}

// strand cuts a server and the readers' gateway off from the rest, so that the gateway goes on asking it after it has
// been replaced. The writers' gateways lose it first, since reads would wait for any write that it cannot save. Mostly it
// is also paused, or it would give up by itself before it had a successor.
func strand(c *cluster, s *server) {
	writers, readers := c.relays[:len(c.relays)-1], c.relays[len(c.relays)-1]
	var cuts [][2]*simhost.Machine
	cut := func(a, b *simhost.Machine) {
		c.world.Cut(a, b)
		cuts = append(cuts, [2]*simhost.Machine{a, b})
	}
	var ends []func()
	cutOff := func(g *relay, s *server) {
		cut(g.Machine, s.Machine)
		ends = append(ends, c.record.LinkFault("cut", g.addr, s.profile.Addr))
	}
	for _, g := range writers {
		cutOff(g, s)
	}
	over := false
	c.forThisLong(c.shape.longest+c.upTo(c.shape.longest/4), "fault: stranded with a gateway", func() {
		for _, pair := range cuts {
			c.world.Heal(pair[0], pair[1])
		}
		for _, end := range ends {
			end()
		}
		over = true
	}, s)
	c.world.After(c.upTo(60*time.Millisecond), func() {
		if over {
			return
		}
		for _, other := range c.others(s) {
			cut(s.Machine, other.Machine)
			cutOff(readers, other)
		}
		if !c.oneIn(4) {
			pause(c, s)
		}
	})
}

// blackOut lets writes gather that every copy has heard of and none has synced, and then cuts all power. The gateways
// lose theirs too, or they would send those writes again.
func blackOut(c *cluster, _ *server) {
	c.did("fault: blackout")
	warning := c.upTo(60 * time.Millisecond)
	for _, s := range c.inService() {
		s.Disk().Stall(time.Hour)
		c.forThisLong(warning+time.Millisecond, "fault: stalled disk", func() { s.Disk().Stall(0) }, s)
	}
	c.world.After(warning, func() {
		if c.mix == nil {
			return
		}
		cutAllPower(c, nil)
		for _, g := range c.relays {
			g.end(true)
		}
	})
}
