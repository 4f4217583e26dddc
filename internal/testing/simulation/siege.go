package simulation

import (
	"fmt"
	"slices"
	"time"

	"example.com/baton/internal/cluster/admin"
	"example.com/baton/internal/cluster/partmap"
	"example.com/baton/internal/storage/record"
)

// sieges are the faults of one node or one link that a cluster must work around while they last.
var sieges = []fault{kill, cutPower, pause, isolate, cutLink, stallDisk}

// besiege holds one fault on a healthy cluster, and requires every partition to serve again in time.
func (c *cluster) besiege() error {
	victim := pick(c.run, c.inService()...)
	spare := slices.DeleteFunc(slices.Clone(c.latest.Nodes), func(n *partmap.Node) bool { return n.Drained || n.Name == victim.Name() })
	if !c.shape.siege || c.shape.Copies < 2 || len(c.latest.Nodes) < 3 || len(spare) < c.shape.MinCopies {
		return nil
	}
	c.counts["sieges"]++
	c.held = true
	pick(c.run, sieges...)(c, victim)
	if err := c.pass(roleLimit); err != nil {
		return err
	}
	var stuck []string
	for p, e := range c.latest.Used() {
		if why := c.whyStuck(p, e); why != "" {
			stuck = append(stuck, fmt.Sprintf("partition %d, %s: %s", p, describeEntry(c.latest, e), why))
		}
	}
	if len(stuck) > 0 {
		return fmt.Errorf("P5: %v after one fault of %s: %q", roleLimit, victim, stuck)
	}
	c.heal()
	return c.settle()
}

// whyStuck asks a partition's active whether it serves, unless a planned step is too new to say.
func (c *cluster) whyStuck(p int, e *partmap.Entry) string {
	s := c.serverOf(e.Active.Node)
	recent := func(at time.Duration) bool { return c.world.Now()-at < 500*time.Millisecond }
	if state := c.epochs[epochID{uint64(p), uint64(e.Epoch)}]; recent(state.began) && state.served || recent(state.handingOver) {
		return ""
	}
	if s.view() == nil {
		return "its active is down"
	}
	info, active := s.node.Keeper().Copies.Peek(record.PartitionID(p)).Info(c.latest)
	if !active {
		return "its active does not know"
	}
	return info.Problem
}

// loseData empties the copies on most machines, which is more than the promises cover. The Raft files stay.
func (c *cluster) loseData() {
	if c.mix == nil || c.badDisk != nil || !c.latest.Formed {
		return
	}
	c.beginDisaster()
	victims := slices.DeleteFunc(c.inService(), func(*server) bool { return c.oneIn(4) })
	c.crash("fault: data lost", true, victims...)
	for _, s := range victims {
		for _, name := range s.Disk().Files() {
			if name != "identity" && name != "raft" {
				s.Disk().Lose(name)
			}
		}
	}
}

// recoverByForce is the operator who accepts the loss, once all the nodes are back.
func (c *cluster) recoverByForce() error {
	if !c.dataLost {
		return nil
	}
	if err := c.pass(roleLimit); err != nil {
		return err
	}
	c.every(time.Second, func() bool {
		c.operate(admin.Request{Op: admin.OpRecover})
		return !c.whole()
	})
	if err := c.settle(); err != nil {
		return err
	}
	c.endDisaster()
	return c.pass(roleLimit) // for fresh keys, which can be checked
}
