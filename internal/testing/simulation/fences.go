package simulation

import (
	"slices"
	"time"

	"example.com/baton/internal/replica/partition"
)

// strandASet cuts a partition's whole set off from the other nodes, but not from each other or from the clients.
// It reports whether it has, which takes a majority of other nodes.
func (c *cluster) strandASet() bool {
	e := c.latest.Entries[c.rand.IntN(c.shape.Partitions)]
	if 2*len(e.Set) >= len(c.latest.Voters()) {
		return false
	}
	c.beginRescue()
	var stranded []*server
	for _, m := range e.Set {
		stranded = append(stranded, c.serverOf(m.Node))
	}
	c.strand(stranded)
	return true
}

func (c *cluster) strand(servers []*server) {
	c.did("fault: a set is cut off", servers)
	rest := slices.DeleteFunc(slices.Clone(c.servers), func(s *server) bool { return slices.Contains(servers, s) })
	for _, s := range servers {
		end := s.ail("away")
		s.endAbsence = func() {
			for _, other := range rest {
				c.world.Heal(s.Machine, other.Machine)
			}
			end()
		}
		c.every(time.Millisecond, func() bool { // again and again, since the end of another cut heals this one
			for i := 0; i < len(rest) && s.endAbsence != nil; i++ {
				c.world.Cut(s.Machine, rest[i].Machine)
			}
			return s.endAbsence != nil
		})
	}
}

// auditFences requires every active that a forced recovery has replaced to have stopped taking commands.
func (c *cluster) auditFences() {
	for p, e := range c.latest.Used() {
		forced := c.forced[p]
		if forced.epoch == 0 || e.Fenced() {
			continue
		}
		for _, s := range c.inService() {
			if s.view() == nil {
				continue
			}
			opened, r := s.copyOf(p).Marks().Opened, partition.Request{Now: s.Process().Now(), Waker: nobody{}}
			if opened != 0 && opened < forced.epoch && s.copyOf(p).Admission(&r).Outcome == partition.Go {
				c.violate("P4: %s takes commands in epoch %d of partition %d, after a recovery in epoch %d", s, opened, p, forced.epoch)
			}
		}
	}
}
