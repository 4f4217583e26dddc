package simulation

import (
	"slices"
	"testing"
	"time"

	"example.com/baton/internal/cluster/admin"
	"example.com/baton/internal/testing/known"
)

// journal/bugs/stuck-fill-kept-a-partition-out.md
func TestKnownIssueAMoveWaitsForAFillThatHangs(t *testing.T) {
	play(t, oneCopySpare, func(c *cluster) {
		active, set := c.outgrowTheJournal(), c.membersOfFirst()
		to := c.inService()[slices.IndexFunc(c.inService(), func(s *server) bool { return !slices.Contains(set, s) })]
		defer to.ail("its folder's syncs hang")()
		to.Disk().FolderSyncLatency = 15 * time.Second
		active.ask(admin.Request{Op: admin.OpMove, Node: to.Name()}, func(_ any, err error) { c.expect(err) })
		c.expect(c.pass(10 * time.Second))
		e := c.latest.Entries[0]
		known.Issue(t, slices.Contains(e.Pending, to.id), "after 10 s the pending copies are %v", e.Pending)
		to.Disk().FolderSyncLatency = 0
		c.expect(c.pass(15 * time.Second))
	})
}

// journal/bugs/a-short-disk-flapped-roles-and-gave-history-up.md
func TestKnownIssueWithNoSpareADrainWaitsForACopyWithNoRoom(t *testing.T) {
	playWithAName(t, admin.Init{Nodes: 4, Copies: 3, MinCopies: 2}, 1<<30, func(c *cluster) {
		first := c.active()
		defer c.crowdOut(first)()
		c.readFromTheStart()
		set := c.membersOfFirst()
		drained := set[slices.IndexFunc(set, func(s *server) bool { return s != first })]
		drained.ask(admin.Request{Op: admin.OpDrain, Node: drained.Name()}, func(_ any, err error) { c.expect(err) })
		c.expect(c.pass(20 * time.Second))
		e := c.latest.Entries[0]
		known.Issue(t, e.Holds(drained.id), "after 20 s the set has %d members", len(e.Set))
	})
}
