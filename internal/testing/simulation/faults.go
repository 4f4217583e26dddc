package simulation

import (
	"slices"
	"strings"
	"time"

	"example.com/baton/internal/cluster/admin"
	"example.com/baton/internal/testing/check"
	"example.com/baton/internal/testing/simhost"
	"example.com/baton/internal/testing/workload"
)

var faults = []fault{
	kill, cutPower, cutAllPower, killSeveral, stop, pause, starve, jumpWall,
	isolate, split, cutLink, delay, resetConnections,
	stallDisk, hangReads, slowDisk, fillDisk, failWrite, failSync, corrupt, scrub, restoreOldDisk, wipe,
	move, join, drain, remove,
	moveFolders, swapAddresses, cloneFolder, changeCopies,
}

func (c *cluster) crash(what string, powerCut bool, victims ...*server) {
	c.did(what, victims)
	for _, s := range victims {
		s.end(powerCut)
		s.restartLater()
	}
}

// some returns s and a random choice of the others, and the rest.
func (c *cluster) some(s *server) (chosen, rest []*server) {
	for _, other := range c.inService() {
		if other == s || c.oneIn(3) {
			chosen = append(chosen, other)
		} else {
			rest = append(rest, other)
		}
	}
	return chosen, rest
}

func (c *cluster) others(s *server) []*server {
	return slices.DeleteFunc(slices.Clone(c.servers), func(other *server) bool { return other == s })
}

func kill(c *cluster, s *server)        { c.crash("fault: kill", false, s) }
func cutPower(c *cluster, s *server)    { c.crash("fault: power cut", true, s) }
func cutAllPower(c *cluster, _ *server) { c.crash("fault: power cut of all", true, c.inService()...) }

func killSeveral(c *cluster, s *server) {
	victims, _ := c.some(s)
	c.crash("fault: crash of several", c.oneIn(2), victims...)
}

func stop(c *cluster, s *server) {
	if n := s.node; n != nil && !s.stopping {
		c.did("operation: stop", s)
		s.stopping, s.endOutage = true, s.ail("stopping")
		s.Process().Go(func() {
			n.Stop()
			s.err = errStopped
		})
	}
}

func pause(c *cluster, s *server) {
	if c.shape.stopsClocks && !s.usesLeases() {
		pauseWithClock(c, s)
	} else if p := s.Process(); p != nil {
		p.Pause()
		c.forAWhile("fault: pause", p.Resume, s)
	}
}

// starve leaves a server only its pulse. It is late if that ends soon, and else hung.
func starve(c *cluster, s *server) {
	if p := s.Process(); p != nil {
		p.Starve()
		c.forAWhile("fault: starvation", p.Resume, s)
	}
}

const clockStopped = "fault: pause with the clock stopped"

func pauseWithClock(c *cluster, s *server) {
	if p := s.Process(); p != nil {
		p.PauseWithClock()
		began := c.world.Now()
		c.forAWhile(clockStopped, func() {
			c.clocksStood += c.world.Now() - began
			p.Resume()
		}, s)
	}
}

// withReads gives one seed in three some nodes with read-leases. In one of two, a pause stops the other nodes' clocks.
func (s shape) withReads(seed uint64) shape {
	s.mixedLeases, s.stopsClocks = seed%3 == 0, seed%2 == 0
	return s
}

// usesLeases picks every other node, if leases are mixed, and changes its setting at each start.
func (s *server) usesLeases() bool {
	c := s.cluster
	return c.shape.node.ReadLeases || c.shape.mixedLeases && (slices.Index(c.servers, s)+s.starts)%2 == 0
}

// jumpWall keeps to a minority of the clocks, since the cluster goes by their median. Only a majority of the voters is sure to be up.
func jumpWall(c *cluster, s *server) {
	if c.strays > 0 || len(c.latest.Voters()) < 3 {
		return
	}
	by := pick(c.run, -time.Hour, -time.Second, time.Second, time.Hour)
	c.strays++
	s.JumpWall(by)
	c.forAWhile("fault: wall clock jump", func() {
		c.strays--
		s.JumpWall(-by)
	})
}

// cut parts two groups, in one direction or both. Clients still reach them all.
func (c *cluster) cut(what string, from, to []*server, victims ...*server) {
	each := func(do func(a, b *simhost.Machine)) {
		for _, a := range from {
			for _, b := range to {
				do(a.Machine, b.Machine)
			}
		}
	}
	switch c.rand.IntN(4) {
	case 0:
		from, to = to, from
		fallthrough
	case 1:
		what += ", one way"
		each(c.world.CutOneWay)
	default:
		each(c.world.Cut)
	}
	c.tracef("*** cutting %v from %v", from, to)
	c.forAWhile(what, func() { each(c.world.Heal) }, victims...)
}

func isolate(c *cluster, s *server) { c.cut("fault: isolation", []*server{s}, c.others(s), s) }

func split(c *cluster, s *server) {
	chosen, rest := c.some(s)
	c.cut("fault: split", chosen, rest, c.inService()...)
}

func cutLink(c *cluster, s *server) {
	other := pick(c.run, c.others(s)...)
	c.cut("fault: cut link", []*server{s}, []*server{other}, s, other)
}

// delay makes what a server hears, maps included, or what it says, come late.
func delay(c *cluster, s *server) {
	peers, inbound := c.others(s), c.oneIn(2)
	if c.oneIn(2) {
		peers = []*server{pick(c.run, peers...)}
	}
	slow := func(by, jitter time.Duration) {
		for _, other := range peers {
			if inbound {
				c.world.Slow(other.Machine, s.Machine, by, jitter)
			} else {
				c.world.Slow(s.Machine, other.Machine, by, jitter)
			}
		}
	}
	slow(c.anyUpTo(800*time.Millisecond, 4), c.anyUpTo(200*time.Millisecond, 6))
	c.forAWhile("fault: delay", func() { slow(0, 0) }, append(slices.Clone(peers), s)...)
}

// resetConnections makes both ends send again what they cannot know to have arrived.
func resetConnections(c *cluster, s *server) {
	if p := s.Process(); p != nil {
		c.did("fault: connections reset", s)
		s.ail("reset")()
		p.ResetConnections(pick(c.run, 0.2, 1))
	}
}

func stallDisk(c *cluster, s *server) {
	s.Disk().Stall(time.Hour)
	c.forAWhile("fault: stalled disk", func() { s.Disk().Stall(0) }, s)
}

func hangReads(c *cluster, s *server) {
	s.Disk().HangReads(time.Hour)
	c.forAWhile("fault: hung reads", func() { s.Disk().HangReads(0) }, s)
}

func slowDisk(c *cluster, s *server) {
	extra := c.anyUpTo(600*time.Millisecond, 4)
	s.Disk().SyncLatency += extra
	c.forAWhile(check.SlowDisk, func() { s.Disk().SyncLatency -= extra }, s)
}

func fillDisk(c *cluster, s *server) {
	d := s.Disk()
	d.CopyOnWrite = c.oneIn(3)
	d.Capacity = d.Used() + pick[int64](c.run, 0, 8<<10, 64<<10)
	s.diskShortUntil = c.world.Now() + time.Hour
	c.forAWhile(check.FullDisk, func() { d.Capacity, s.diskShortUntil = 1<<40, c.world.Now() }, s)
}

func failWrite(c *cluster, s *server) {
	s.Disk().FailWrites = 1
	c.forAWhile("fault: failed write", func() { s.Disk().FailWrites = 0 }, s)
}

// damage records harm that may lie hidden until the machine has lost its page cache and restarted.
func (c *cluster) damage(what string, s *server, undo func()) {
	c.latent = true
	c.forAWhile(what, func() {
		undo()
		c.latent = false
		s.end(true)
		s.restartLater()
	}, s)
}

func failSync(c *cluster, s *server) {
	if !c.latent && c.mayDamage(s) {
		s.Disk().FailSyncs = 1
		c.damage("fault: failed sync", s, func() { s.Disk().FailSyncs = 0 })
	}
}

func corrupt(c *cluster, s *server) {
	d := s.Disk()
	if c.latent || len(d.Files()) == 0 || !c.mayDamage(s) {
		return
	}
	defer s.noteShrinking(s.historySizes())
	for range 1 + c.rand.IntN(3) {
		name := pick(c.run, d.Files()...)
		if c.oneIn(6) && !strings.HasSuffix(name, ".tmp") {
			c.tracef("*** lost %s", name)
			d.Lose(name)
			break
		}
		switch offset, other := d.AnyOffset(name), pick(c.run, d.Files()...); c.rand.IntN(8) {
		case 0, 1:
			c.tracef("*** broke the sector of %s at offset %d", name, offset)
			d.BreakSector(name, offset)
		case 2:
			c.tracef("*** zeroed the block of %s at offset %d", name, offset)
			d.Zero(name, offset)
		case 3:
			c.tracef("*** cut %s short at offset %d", name, offset)
			d.Truncate(name, offset)
		case 4:
			c.tracef("*** copied %s over %s", other, name)
			d.Replace(name, d.Clone(), other)
		default:
			c.tracef("*** flipped a bit in %s at offset %d", name, offset)
			d.Flip(name, offset)
		}
	}
	if c.oneIn(2) {
		scrub(c, s)
	}
	c.damage("fault: corruption", s, func() {})
}

func scrub(c *cluster, s *server) {
	c.did("operation: scrub", s)
	s.ask(admin.Request{Op: admin.OpScrub}, func(any, error) {})
}

func restoreOldDisk(c *cluster, s *server) {
	if len(s.images) > 0 && c.mayDamage(s) {
		c.crash("fault: old disk", c.oneIn(2), s)
		image := pick(c.run, s.images...)
		if c.oneIn(4) { // only its copies are old, or only its votes
			now := s.Disk().Clone()
			image = pick(c.run, image.With("raft", now), now.With("raft", image))
		}
		s.Disk().Restore(image)
	}
}

func wipe(c *cluster, s *server) {
	if c.mayDamage(s) {
		c.crash("fault: empty disk", c.oneIn(2), s)
		s.Disk().Wipe()
	}
}

// operate sends a request through any node. A refusal is as good an outcome as any.
func (c *cluster) operate(q admin.Request) {
	c.tracef("*** asking to %s %s (partition %d)", q.Op, q.Node, q.Partition)
	pick(c.run, c.inService()...).ask(q, func(_ any, err error) {
		if err == nil {
			c.did("operation: "+string(q.Op), q.Node)
		}
	})
}

func move(c *cluster, s *server) {
	op, partitions := pick(c.run, admin.OpMove, admin.OpMove, admin.OpMove, admin.OpRebalance), workload.Config{Databases: c.shape.databases, Cache: c.shape.cache.database}.Partitions(c.shape.Partitions)
	c.operate(admin.Request{Op: op, Node: s.Name(), Partition: pick(c.run, partitions...)})
}

func join(c *cluster, _ *server) {
	if i := slices.IndexFunc(c.servers, func(s *server) bool { return s.starts == 0 }); i >= 0 {
		c.did("operation: join", c.servers[i])
		c.servers[i].inService = true
		c.servers[i].start()
	}
}

func drain(c *cluster, s *server) {
	c.operate(admin.Request{Op: pick(c.run, admin.OpDrain, admin.OpDrain, admin.OpUndrain), Node: s.Name()})
}

// remove spares the first two nodes, which clients know, and a cluster that is still waiting for its founders.
func remove(c *cluster, s *server) {
	if !c.latest.LaidOut() || slices.Index(c.servers, s) < 2 {
		return
	}
	c.operate(admin.Request{Op: admin.OpDrain, Node: s.Name()})
	c.world.After(c.outage(), func() {
		if c.mix != nil {
			c.operate(admin.Request{Op: admin.OpRemove, Node: s.Name()})
		}
	})
}
