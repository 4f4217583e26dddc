package simulation

import (
	"testing"
	"time"

	"example.com/baton/internal/control/admin"
)

func TestANewControllerDoesNotStartTheGracePeriodAgain(t *testing.T) {
	underSeeds(t, "the controller restarts", 3, func(t *testing.T, r *run) {
		shape := shape{Init: admin.Init{Nodes: 5, Partitions: 2, Copies: 3, MinCopies: 2}, node: newShape(r).node, zones: 1}
		shape.node.RebuildAfter = 15 * time.Second
		err := runCluster(r, shape, func(c *cluster) error {
			c.expect(c.settle())
			c.held = true
			controller, dead := c.serverOf(c.leaders[c.highest].Node), c.servers[4]
			kill(c, dead)
			c.expect(c.pass(12 * time.Second))
			controller.end(false)
			controller.start()
			c.expect(c.await("the rebuild to start", 6*time.Second, func() bool { return c.latest.NodeNamed(dead.Name()).Away }))
			c.heal()
			return c.settle()
		})
		if err != nil {
			t.Error(err)
		}
	})
}
