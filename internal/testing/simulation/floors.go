package simulation

import (
	"slices"
	"time"

	"example.com/baton/internal/cluster/partmap"
	"example.com/baton/internal/storage/record"
	"example.com/baton/internal/testing/simhost"
)

// floorTime is how old an image must be for the voters of a small, healthy cluster to know that it is out of date.
const floorTime = 5 * time.Second

// forFloors makes a run in which a set is a minority of the voters.
func (s shape) forFloors(r *run) shape {
	s = s.forRecovery(r)
	s.Nodes, s.Copies = 7, pick(r, 2, 3, 3, 3)
	return s
}

// surviveOldDisks is the plot of the family Floors. A whole set stops, and two of it start on old disks. No saved write
// may be lost while another node has it, with or without an operator.
func (c *cluster) surviveOldDisks() error {
	c.startLoad()
	c.every(20*time.Millisecond, func() bool {
		c.guardTreasure()
		c.noteBranches()
		return true
	})
	if err := c.settle(); err != nil {
		return err
	}
	images, ends := map[*server]simhost.Image{}, map[holding]record.Index{}
	for _, s := range c.inService() {
		images[s] = s.Disk().Clone()
		for p := range c.latest.Used() {
			ends[holding{s, p}] = s.copyOf(p).Marks().Last
		}
	}
	err := inTurn(
		func() error { return c.endure(pick(c.run, 0, 2*time.Second, 4*time.Second)) },
		c.settle,
		func() error { return c.outgrow(ends) },
		func() error { return c.pass(floorTime) },
		c.mayChangeController,
	)
	if set := c.setWithoutController(); err == nil && set != nil {
		err = c.startOnOldDisks(set, images)
	}
	return err
}

// outgrow waits until every partition has saved more than the images hold. An idle one does so at a restart of its active.
func (c *cluster) outgrow(ends map[holding]record.Index) error {
	if err := c.pass(time.Second); err != nil {
		return err
	}
	for p := range c.latest.Used() {
		active := c.serverOf(c.latest.Entries[p].Active.Node)
		if active.view() != nil && !slices.ContainsFunc(c.inService(), func(s *server) bool { return ends[holding{s, p}] >= active.copyOf(p).Marks().Saved }) {
			continue
		}
		kill(c, active)
		if err := inTurn(func() error { return c.pass(time.Second) }, c.settle); err != nil {
			return err
		}
	}
	return nil
}

// mayChangeController leaves only the Raft log to know the floors.
func (c *cluster) mayChangeController() error {
	switch c.rand.IntN(3) {
	case 0:
		cutAllPower(c, c.inService()[0])
	case 1:
		kill(c, c.controller())
	}
	return inTurn(func() error { return c.pass(time.Second) }, c.settle)
}

// controller is the last node to have won an election.
func (c *cluster) controller() *server { return c.serverOf(c.leaders[c.highest].Node) }

func (c *cluster) setWithoutController() (set []*server) {
	for _, p := range c.rand.Perm(c.shape.Partitions) {
		if e := c.latest.Entries[p]; !e.Names(c.controller().id) {
			for _, i := range c.rand.Perm(len(e.Set)) {
				set = append(set, c.serverOf(e.Set[i].Node))
			}
			return set
		}
	}
	return nil
}

func (c *cluster) startOnOldDisks(set []*server, images map[*server]simhost.Image) error {
	c.beginRescue()
	before := c.latest
	for _, s := range set {
		end := s.ail("away")
		s.end(c.oneIn(2))
		s.endAbsence = end
	}
	old := set[:2]
	c.did("fault: two old disks", old)
	for _, s := range old {
		s.Disk().Restore(images[s])
		c.forgetDisk(s)
		c.world.After(c.upTo(2*time.Second), s.comeBack)
	}
	if err := c.pass(2 * roleLimit); err != nil {
		return err
	}
	for p, e := range before.Used() {
		if slices.ContainsFunc(e.Set, func(m partmap.Member) bool { return !slices.Contains(set, c.serverOf(m.Node)) }) {
			continue
		}
		c.counts["old disks held back"]++
		if slices.ContainsFunc(c.latest.Entries[p].Set, c.latest.Live) {
			c.violate("recover: partition %d has restarted from old disks", p)
		}
	}
	for _, s := range set {
		s.comeBack()
	}
	return inTurn(func() error { return c.pass(roleLimit) }, c.awaitRescue, c.settle, func() error { return c.pass(roleLimit) })
}
