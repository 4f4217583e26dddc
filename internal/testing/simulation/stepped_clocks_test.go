package simulation

import (
	"fmt"
	"testing"
	"time"

	"example.com/baton/internal/cluster/admin"
)

func TestARestartOfAllNodesKeepsLifetimesThoughTheClocksWereSetBeforeIt(t *testing.T) {
	for _, steps := range [][]time.Duration{{900 * ms, 900 * ms, 900 * ms}, {0, time.Hour, 2 * time.Hour}, {time.Hour, time.Hour, time.Hour}, {900 * ms}} {
		underSeeds(t, fmt.Sprint(steps), 2, func(t *testing.T, r *run) {
			n := len(steps)
			shape := shape{Init: admin.Init{Nodes: n, Partitions: 1, Copies: n, MinCopies: min(n, 2)}, node: newShape(r).node, zones: 1}
			err := runCluster(r, shape, func(c *cluster) error {
				c.held = true
				c.expect(c.settle())
				for i, step := range steps {
					c.servers[i].JumpWall(step)
				}
				c.expect(c.pass(10 * time.Second))
				restart := func() {
					c.expect(c.pass(time.Second)) // until idle replicas have saved a time after the write, or a pause is allowed for
					c.restartWithClocks(0)
				}
				for range 2 {
					if lost := c.lifeLostIn(restart); lost.Abs() > 60*ms {
						c.violate("the restart took %v off a key's life", lost)
					}
				}
				if lost := c.lifeLostIn(func() { c.restartWithClocks(0) }); lost > 60*ms || lost < -250*ms {
					c.violate("a restart soon after the write took %v off a key's life", lost)
				}
				return c.settle()
			})
			if err != nil {
				t.Error(err)
			}
		})
	}
}
