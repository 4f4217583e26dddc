package simulation

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"example.com/baton/internal/cluster/admin"
)

// The three share a partition only with each other, so their own heartbeats bring them no clock that has kept running.
func TestASetThatRebootsWithWrongClocksTakesTheClustersTime(t *testing.T) {
	for _, wrong := range []time.Duration{24 * time.Hour, -24 * time.Hour} {
		for seed := range uint64(20) {
			t.Run(fmt.Sprint(wrong, ", seed ", seed), func(t *testing.T) {
				t.Parallel()
				r := newRun(seed, nil)
				shape := shape{Init: admin.Init{Nodes: 7, Partitions: 1, Copies: 3, MinCopies: 2}, node: newShape(r).node, zones: 1}
				err := runCluster(r, shape, func(c *cluster) error {
					c.held = true
					c.expect(c.settle())
					c.expect(c.pass(2 * time.Second)) // until the nodes that hold nothing have the time too
					c.askActive("+OK", "SET hold v PX 3600000")
					set := slices.Clone(c.membersOfFirst())
					c.crash("fault: power cut", true, set...)
					set[0].JumpWall(wrong)
					set[1].JumpWall(wrong)
					c.heal()
					c.expect(c.settle())
					c.askActive(":1", "EXISTS hold")
					return nil
				})
				if err != nil {
					t.Error(err)
				}
			})
		}
	}
}
