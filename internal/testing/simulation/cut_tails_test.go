package simulation

import (
	"testing"
	"time"

	"example.com/baton/internal/cluster/admin"
	"example.com/baton/internal/storage/history"
)

func TestAForcedRecoverySetsAsideWhatItCutsOff(t *testing.T) {
	t.Parallel()
	cuts := 0
	for seed := range uint64(12) {
		r := newRun(seed, nil)
		shape := shape{Init: admin.Init{Nodes: 9, Partitions: 1, Copies: 3, MinCopies: 2}, node: newShape(r).node, zones: 1}
		shape.node.RebuildAfter = time.Hour
		err := runDisasterIn(r, shape, func(c *cluster) {
			third := c.stopFirstSet(c.sellPastImagesTo("cat"))
			c.expect(c.pass(floorTime))
			for _, s := range c.membersOfFirst() {
				if s != third {
					s.end(true)
					s.endAbsence = s.ail("away")
				}
			}
			third.start()
			c.recoverFirst()
			if c.call(c.active()).send("GETDEL seat").next().Text != "cat" { // else the voters were lost too, with their floors
				c.expectSetAside(third, history.IsTail, "cat")
				cuts++
			}
		})
		if err != nil {
			t.Errorf("seed %d: %.600v", seed, err)
		}
	}
	if cuts == 0 {
		t.Error("no recovery cut anything off")
	}
}
