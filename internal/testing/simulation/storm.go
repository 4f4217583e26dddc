package simulation

import (
	"time"

	"example.com/baton/internal/cluster/admin"
)

// storm is the state of a cluster's faults.
type storm struct {
	mix    []fault // nil before and after the storm
	undos  []func()
	strays int // machines whose time of day is wrong

	clocksStood time.Duration // the sum of the pauses that stopped one

	// badDisk is the one server whose disk may have lost what it synced. It stays so until it has
	// had the restart that brings the damage out, and the cluster has been healthy after that.
	badDisk  *server
	latent   bool
	dataLost bool // beyond what the promises cover
	held     bool // faults last until they are healed
}

// fault breaks something, or does what an operator might. It does nothing if it does not apply.
type fault func(*cluster, *server)

// weatherStorm is the plot of a seeded run.
func (c *cluster) weatherStorm() error {
	c.startLoad()
	c.startStorm()
	if c.shape.ballast {
		c.clients.Go(func() { c.writeBallast(c.clients) })
	}
	if c.shape.disaster {
		c.world.After(c.upTo(c.shape.storm), c.loseData)
	}
	if err := c.pass(c.shape.storm); err != nil {
		return err
	}
	c.heal()
	return inTurn(c.recoverByForce, c.settle, c.besiege, c.keepCalm)
}

func (c *cluster) startStorm() {
	c.mix = swarm(c.run, c.shape.faults)
	if c.relays != nil {
		c.mix = append(c.mix, swarm(c.run, gatewayFaults)...)
	}
	for range len(c.mix)/6 + 1 { // so that they keep their share
		c.mix = append(c.mix, c.shape.extraFaults...)
	}
	c.every(c.shape.gap, func() bool {
		c.strikeMidWrite(pick(c.run, c.inService()...), pick(c.run, 0, 500))
		return c.mix != nil
	})
	c.every(time.Second, func() bool {
		for _, s := range c.inService() {
			if c.latest.LaidOut() { // a disk from when its node was the only voter cannot be told from a current one
				s.images = append(s.images, s.Disk().Clone())
			}
		}
		return c.mix != nil
	})
	c.followBadDisk()
}

func (c *cluster) followBadDisk() {
	c.every(100*time.Millisecond, func() bool {
		c.checkBadDisk()
		return c.mix != nil || c.badDisk != nil
	})
}

func (c *cluster) strike(s *server) {
	if c.mix != nil && s.inService {
		pick(c.run, c.mix...)(c, s)
	}
}

// strikeMidWrite looks a number of times for a moment at which the server has records that it has not synced.
// At this gentle load, a random moment seldom finds any.
func (c *cluster) strikeMidWrite(s *server, looks int) {
	if looks > 0 && s.view() != nil && s.node.Keeper().Journal.Backlog() == 0 {
		c.world.After(c.upTo(400*time.Microsecond), func() { c.strikeMidWrite(s, looks-1) })
		return
	}
	if looks > 0 && s.view() != nil {
		c.counts["faults in mid-write"]++
	}
	c.strike(s)
}

// ambush sometimes follows a turning point on a server, such as a new map, with a fault.
func (c *cluster) ambush(s *server) {
	if c.mix == nil || c.shape.ambushOdds == 0 || !c.oneIn(c.shape.ambushOdds) {
		return
	}
	if c.oneIn(2) {
		s = pick(c.run, c.inService()...)
	}
	c.world.After(c.anyUpTo(200*time.Millisecond, 10), func() { c.strike(s) })
}

// outage is how long a fault lasts.
func (c *cluster) outage() time.Duration {
	if c.held {
		return time.Hour
	}
	if c.mix == nil {
		return c.upTo(50 * time.Millisecond)
	}
	return c.anyUpTo(c.shape.longest, pick(c.run, 0, 1, 6))
}

// forAWhile records a fault of some servers, and undoes it later, or when the storm ends.
func (c *cluster) forAWhile(what string, undo func(), victims ...*server) {
	c.forThisLong(c.outage(), what, undo, victims...)
}

func (c *cluster) forThisLong(d time.Duration, what string, undo func(), victims ...*server) {
	c.did(what, victims)
	var ends []func()
	for _, s := range victims {
		ends = append(ends, s.ail(what))
	}
	undone := false
	once := func() {
		if !undone {
			undone = true
			c.tracef("*** end of %s %v", what, victims)
			undo()
			for _, end := range ends {
				end()
			}
		}
	}
	c.undos = append(c.undos, once)
	c.world.After(d, once)
}

func (c *cluster) heal() {
	c.tracef("*** heal")
	c.mix, c.held = nil, false
	for _, undo := range c.undos {
		undo()
	}
	for _, s := range c.servers {
		s.start()
	}
	for _, g := range c.relays {
		g.start()
	}
}

// mayDamage makes s the server with the bad disk, if the promises still hold with that.
func (c *cluster) mayDamage(s *server) bool {
	if c.badDisk != nil && c.badDisk != s || c.dataLost || c.shape.Copies < 2 || !c.latest.Formed {
		return false
	}
	c.badDisk, s.everDamaged = s, true
	return true
}

func (c *cluster) checkBadDisk() {
	s, asked := c.badDisk, c.latest
	if s != nil && !s.inService {
		c.badDisk = nil
	}
	if c.badDisk == nil || c.latent || !s.caughtUp() {
		return
	}
	pick(c.run, c.inService()...).ask(admin.Request{Op: admin.OpStatus}, func(answer any, err error) {
		if err == nil && answer.(*admin.Status).Healthy && c.badDisk == s && !c.latent && s.caughtUp() && asked == c.latest && c.whole() {
			c.did("bad disks made good", s)
			c.badDisk = nil
		}
	})
}

// retire takes a removed node's machine out of service. Its process runs on until it finds out.
func (c *cluster) retire(name string) {
	s := c.named(name)
	s.inService, s.endRemoval = false, s.ail("removed")
	c.counts["nodes removed"]++
}

// readmit puts a retired machine back in service. Its folder was empty, so its process has joined as a new node.
func (c *cluster) readmit(name string) {
	if s := c.named(name); s.endRemoval != nil {
		s.endRemoval()
		s.inService, s.endRemoval = true, nil
		s.restartLater() // in case it has died since it asked
	}
}
