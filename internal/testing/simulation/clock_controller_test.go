package simulation

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"example.com/baton/internal/cluster/admin"
)

// With one copy no two nodes share a partition, just as a drained controller shares none.
func TestAControllerThatSharesNoPartitionNoticesThatTheClocksArePutRight(t *testing.T) {
	for _, by := range []time.Duration{-time.Hour, time.Hour} {
		t.Run(fmt.Sprint(by), func(t *testing.T) {
			t.Parallel()
			r := newRun(1, nil)
			shape := shape{Init: admin.Init{Nodes: 4, Partitions: 1, Copies: 1, MinCopies: 1}, node: newShape(r).node, zones: 1}
			err := runCluster(r, shape, func(c *cluster) error {
				c.held = true
				c.restartWithClocks(by)
				other := slices.IndexFunc(c.servers, func(s *server) bool { return s != c.activeFor("seat") })
				c.operate(admin.Request{Op: admin.OpMove, Node: c.servers[other].Name()}) // a new map ends the watches of a start
				c.expect(c.pass(2 * time.Second))
				c.setClocks(-by)
				c.expect(c.pass(5 * time.Second))
				c.expectRightDeadlines()
				return c.settle()
			})
			if err != nil {
				t.Error(err)
			}
		})
	}
}
