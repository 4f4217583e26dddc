package simulation

import (
	"errors"
	"fmt"
	"time"

	"example.com/baton/internal/control/finder"
	"example.com/baton/internal/testing/simhost"
)

// The faults here start a folder at another peer address. Its client address stays, since clients know no other way in.

// Name is that of the node, which a clone shares.
func (s *server) Name() string { return s.profile.Name }

// seedAddr is a name that follows the server wherever it goes.
func (s *server) seedAddr() string { return s.Name() + ":8000" }

// readdress gives a stopped server a new peer address. Its old one is silent, or refuses connections.
func (s *server) readdress() {
	c := s.cluster
	s.moves++
	if old := s.profile.PeerAddr; old != s.seedAddr() {
		c.world.Route(old, c.vacancy())
	}
	s.profile.PeerAddr = fmt.Sprintf("%s.%d:8000", s.Name(), s.moves)
	c.world.Route(s.profile.PeerAddr, s.Machine)
}

// vacancy returns a machine that runs nothing, and may be turned off.
func (c *cluster) vacancy() *simhost.Machine {
	c.counts["addresses given up"]++
	m := c.world.NewMachine(fmt.Sprint("vacant", c.counts["addresses given up"]))
	if c.oneIn(2) {
		m.PowerCut()
	}
	return m
}

func moveFolders(c *cluster, s *server) {
	victims, _ := c.some(s)
	victims = pick(c.run, []*server{s}, victims, c.inService())
	c.crash("fault: new addresses", c.oneIn(2), victims...)
	for _, s := range victims {
		s.readdress()
	}
}

func swapAddresses(c *cluster, a *server) {
	if b := pick(c.run, c.inService()...); a != b && a.moves > 0 && b.moves > 0 {
		c.crash("fault: swapped addresses", c.oneIn(2), a, b)
		a.profile.PeerAddr, b.profile.PeerAddr = b.profile.PeerAddr, a.profile.PeerAddr
		c.world.Route(a.profile.PeerAddr, a.Machine)
		c.world.Route(b.profile.PeerAddr, b.Machine)
	}
}

// clone starts a copy of the server's folder, on a machine that no cut touches.
func (s *server) clone() *server {
	c := s.cluster
	c.counts["clones"]++
	name := fmt.Sprint("clone", c.counts["clones"])
	twin := &server{Machine: c.world.NewMachine(name), cluster: c, profile: s.profile, inService: true, id: s.id}
	twin.starts = 1000 * c.counts["clones"] // which stands for its boot id
	twin.moves = twin.starts                // so that it never moves to an address of the original
	twin.profile.Addr, twin.profile.PeerAddr = name+":7000", name+":8000"
	twin.Disk().Restore(s.Disk().Clone())
	twin.ail("a clone") // for good, since nothing is promised to its clients but right answers
	twin.endOutage = func() {}
	twin.start()
	return twin
}

// cloneFolder runs a clone for a while. If the original is down or cut off the clone may take its place,
// and then both of their disks are old: they count as the one bad disk.
func cloneFolder(c *cluster, s *server) {
	if c.latent || !c.mayDamage(s) {
		return
	}
	twin, tookOver := s.clone(), false
	if s.cloned = true; c.oneIn(2) {
		c.world.Cut(s.Machine, twin.Machine)
		pick(c.run, kill, cutPower, pause, isolate, split)(c, s)
	}
	c.every(20*time.Millisecond, func() bool {
		if twin.view() != nil && !tookOver {
			tookOver = true
			c.did("clones that took over", twin)
		}
		if err := twin.failure(); errors.Is(err, finder.ErrDuplicate) {
			c.did("clones refused", twin)
			twin.end(false)
		} else if err != nil {
			twin.end(false) // its disk may have been damaged, or its node removed
		}
		return twin.Process() != nil
	})
	c.damage("fault: clone", s, func() {
		twin.inService = false // or a restart that is due after some other fault would bring it back for good
		twin.end(c.oneIn(2))
	})
}
