package simulation

import (
	"testing"
	"time"

	"example.com/baton/internal/control/admin"
)

func TestOfTwoClocksTheOneThatIsBehindTheLogLoses(t *testing.T) {
	underSeeds(t, "a full stop", 4, func(t *testing.T, r *run) {
		shape := shape{Init: admin.Init{Nodes: 2, Partitions: 1, Copies: 2, MinCopies: 2}, node: newShape(r).node, zones: 1}
		err := runCluster(r, shape, func(c *cluster) error {
			c.held = true
			c.expect(c.settle())
			cutAllPower(c, nil)
			wrong := pick(c.run, c.servers[:2]...)
			wrong.JumpWall(-time.Hour)
			c.heal()
			c.expect(c.settle())
			c.expect(c.pass(200 * time.Second)) // in which the clock must not be drawn towards it either
			c.expectRightDeadlines()
			wrong.JumpWall(time.Hour)
			return c.settle()
		})
		if err != nil {
			t.Error(err)
		}
	})
}
