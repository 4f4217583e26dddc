package simulation

import (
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
