package simulation

import (
	"fmt"
	"slices"
	"strings"
	"testing"
	"time"

	"example.com/baton/internal/cluster/admin"
	"example.com/baton/internal/storage/history"
)

// sellAndDamage stops the active of a partition that has had three sales, and starts it with its snapshot damaged.
func (c *cluster) sellAndDamage() (s *server) {
	s = c.active()
	shopper := c.call(s).send("SET seat ann").expect("+OK")
	c.expect(c.pass(time.Second))
	c.snapshotAll()
	shopper.send("SET seat bob", "SET seat cat").expect("+OK", "+OK")
	c.crash("fault: crash", false, s)
	s.Disk().Flip(history.SnapshotName(0), 30)
	s.start()
	return s
}

// journal/bugs/salvage-erased-what-followed-the-damage.md
func TestWhatFollowsDamageIsSetAsideIfNoPeerHasIt(t *testing.T) {
	t.Run("with one copy", func(t *testing.T) {
		playTails(t, admin.Init{Nodes: 3, Partitions: 1, Copies: 1, MinCopies: 1}, 3, 0, func(c *cluster) {
			s := c.sellAndDamage()
			c.expect(c.pass(roleLimit))
			c.recoverFirst()
			c.expect(c.pass(roleLimit))
			c.expectSetAside(s, history.IsTail, "ann", "bob", "cat")
			c.expectWarningOfTails(s, true)
		})
	})
	t.Run("with three", func(t *testing.T) {
		playTails(t, setAmongSeven, 3, 0, func(c *cluster) {
			s := c.sellAndDamage()
			c.expect(c.pass(roleLimit))
			c.expect(c.settle())
			c.expect(c.pass(3 * time.Second))
			c.expectSetAside(s, orphanOrTail)
			c.call(c.active()).send("GETDEL seat").expect(`$"cat"`)
		})
	})
}

// journal/bugs/limit-two-old-disks.md
func TestTheThirdDiskSetsItsWritesAsideHoweverFarTwoOldOnesHaveOutgrownIt(t *testing.T) {
	underSeeds(t, "outgrown", 3, func(t *testing.T, r *run) {
		shape := shape{Init: setAmongSeven, node: newShape(r).node, zones: 1}
		shape.node.JournalBytes, shape.node.HistoryBudget, shape.node.BudgetIsDefault = 128<<10, 8<<10, false
		if err := runDisasterIn(r, shape, func(c *cluster) {
			third := c.startTwoOnOldDisks()
			for i := range 6 {
				to := c.membersOfFirst()[1]
				shopper := c.call(c.active())
				for range 20 {
					shopper.send(fmt.Sprint("SET seat ", i, strings.Repeat("x", 2<<10))).expect("+OK")
				}
				to.ask(admin.Request{Op: admin.OpMove, Node: to.Name()}, func(_ any, err error) { c.expect(err) })
				c.expect(c.await("the move", roleLimit, func() bool { return c.active() == to && to.answersReads(0) }))
				c.expect(c.pass(2 * time.Second))
			}
			third.start()
			c.expect(c.awaitOrphan("the sales to be set aside", third, 0, 4))
			c.expect(c.pass(time.Second)) // for the sync of its name
			if _, values := c.setAside(third, history.IsOrphan); !slices.Equal(values, []string{"bea", "bob", "cat"}) {
				c.violate("it has set aside %q", values)
			}
			c.call(c.active()).send("DEL seat").expect(":1")
		}); err != nil {
			t.Error(err)
		}
	})
}
