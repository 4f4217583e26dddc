package simulation

import (
	"slices"
	"testing"
	"time"

	"example.com/baton/internal/cluster/admin"
	"example.com/baton/internal/format"
	"example.com/baton/internal/platform/host"
)

// With one copy, no nodes share a partition, and so none exchange heartbeats.
func TestAnUpgradeFinishesOnNodesThatShareNoPartition(t *testing.T) {
	layout := nodes(4)
	layout.Copies, layout.MinCopies, layout.Level = 1, 1, format.Oldest
	underLoad(t, layout, func(c *cluster, pass func(time.Duration)) {
		pass(time.Second)
		c.servers[1].ask(admin.Request{Op: admin.OpFinishUpgrade}, func(_ any, err error) { c.expect(err) })
		c.expect(c.await("the level to rise", roleLimit, func() bool { return c.latest.Level() == format.Latest }))
	})
}

// One that paused just then would otherwise outlast any fence.
func TestEveryPermitIsLimitedByTheTimeTheLevelRises(t *testing.T) {
	layout := nodes(4)
	layout.Level = format.Oldest
	play(t, layout, func(c *cluster) {
		c.servers[1].ask(admin.Request{Op: admin.OpFinishUpgrade}, func(_ any, err error) { c.expect(err) })
		c.expect(c.world.RunUntil(func() bool { return c.latest.Level() == format.Latest }, roleLimit))
		for _, s := range c.inService() {
			if s.node.Keeper().Copies.Permit().Until() == host.Never {
				c.violate("%s has an unlimited permit", s)
			}
		}
	})
}

// The set is cut off just as the upgrade is finished, and a new line of maps raises the level without it.
func TestASetThatMissedTheUpgradeHasStoppedBeforeItsSuccessorServes(t *testing.T) {
	layout := pairAmongFive
	layout.Level = format.Oldest
	playDisaster(t, layout, func(c *cluster) {
		set := c.membersOfFirst()
		rest := slices.DeleteFunc(c.inService(), func(s *server) bool { return slices.Contains(set, s) })
		finishing := false
		rest[0].ask(admin.Request{Op: admin.OpFinishUpgrade}, func(_ any, err error) {
			c.expect(err)
			c.strand(set)
			finishing = true
		})
		c.expect(c.await("the first stamp", roleLimit, func() bool { return finishing }))
		c.expect(c.pass(time.Second))
		c.loseRaftFile(rest[1])
		c.heal()
		c.expect(c.pass(2 * time.Second))
		c.forceVote(rest)
		c.expect(c.await("the level to rise", settleTime, func() bool { return c.latest.Level() == format.Latest }))
		c.recoverFirst()
		c.call(set[0]).send("SET seat bob", "GET seat").expect("-", "-")
	})
}
