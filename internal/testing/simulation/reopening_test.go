package simulation

import (
	"fmt"
	"slices"
	"testing"

	"example.com/baton/internal/cluster/admin"
	"example.com/baton/internal/cluster/partmap"
)

func TestStreamsLetTheRequestsOfALargeFailoverGoFirst(t *testing.T) {
	play(t, admin.Init{Nodes: 3, Partitions: 128, Copies: 3, MinCopies: 2}, func(c *cluster) {
		survivor := c.activeFor("k")
		victim := c.others(survivor)[0]
		p := slices.IndexFunc(c.latest.Entries, func(e *partmap.Entry) bool { return c.serverOf(e.Active.Node) == survivor })
		consumer, comeBack := c.call(survivor), restartedLater(victim)
		defer victim.start()
		defer comeBack()
		c.expect(c.world.RunUntil(func() bool { return survivor.view().NodeNamed(victim.Name()).Down }, settleTime))
		consumer.send(fmt.Sprintf("CHANGES.OPEN %d NOW", p))
		if c.expect(c.pass(30 * ms)); len(consumer.replies) > 0 {
			c.violate("the stream has opened already")
		}
		consumer.expect("*")
	})
}
