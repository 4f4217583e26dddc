package simulation

import (
	"testing"

	"example.com/baton/internal/cluster/admin"
	"example.com/baton/internal/format"
)

func TestHistoryThatANodeTrimsBeforeItsFirstMapIsFetchedBack(t *testing.T) {
	layout := setOfThree
	layout.Level = format.Oldest
	playWithAName(t, layout, 1<<30, func(c *cluster) {
		c.servers[0].ask(admin.Request{Op: admin.OpFinishUpgrade}, func(_ any, err error) { c.expect(err) })
		c.expect(c.await("the level to rise", roleLimit, func() bool { return c.latest.Level() == format.Latest }))
		c.expect(c.settle())
		first := c.active()
		c.loseRaftFile(first)
		c.world.Isolate(first.Machine)
		first.start()
		c.crowdOut(first)()
		c.world.HealAll()
		c.expect(c.settle())
		c.awaitActive(first)
		c.readFromTheStart()
	})
}
