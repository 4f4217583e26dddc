package simulation

import (
	"testing"
	"time"

	"example.com/baton/internal/cluster/admin"
)

func TestADrainDoesNotWaitForAFillThatHangs(t *testing.T) {
	play(t, oneCopySpare, func(c *cluster) {
		active := c.outgrowTheJournal()
		drained := c.membersOfFirst()[1]
		if drained == active {
			drained = c.membersOfFirst()[0]
		}
		drained.ask(admin.Request{Op: admin.OpDrain, Node: drained.Name()}, func(_ any, err error) { c.expect(err) })
		if c.expect(c.await("a fill", settleTime, func() bool { return len(c.latest.Entries[0].Pending) > 0 })); len(c.latest.Entries[0].Pending) == 0 {
			return
		}
		planned := c.serverOf(c.latest.Entries[0].Pending[0])
		defer planned.ail("its folder's syncs hang")()
		planned.Disk().FolderSyncLatency = 15 * time.Second
		c.expect(c.await("the drain", 10*time.Second, func() bool { return !c.latest.Entries[0].Holds(drained.id) }))
		if e := c.latest.Entries[0]; len(e.Set) != 3 || e.Names(planned.id) {
			c.violate("the set is %v", e.Set)
		}
		planned.Disk().FolderSyncLatency = 0
		c.expect(c.pass(15 * time.Second))
	})
}
