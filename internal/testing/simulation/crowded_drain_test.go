package simulation

import (
	"slices"
	"testing"
	"time"

	"example.com/baton/internal/cluster/admin"
)

func TestADrainEndsBesideACopyWithNoRoomForANamesHistory(t *testing.T) {
	for name, drainsActive := range map[string]bool{"a replica": false, "the active": true} {
		t.Run(name, func(t *testing.T) {
			playWithAName(t, admin.Init{Nodes: 5, Copies: 3, MinCopies: 2}, 1<<30, func(c *cluster) {
				first := c.active()
				defer c.crowdOut(first)()
				c.readFromTheStart()
				set := c.membersOfFirst()
				drained := set[slices.IndexFunc(set, func(s *server) bool { return s != first && (s == c.active()) == drainsActive })]
				drained.ask(admin.Request{Op: admin.OpDrain, Node: drained.Name()}, func(_ any, err error) { c.expect(err) })
				c.expect(c.await("the drain", 30*time.Second, func() bool { return !c.latest.Entries[0].Holds(drained.id) }))
				if whole := slices.DeleteFunc(c.membersOfFirst(), func(s *server) bool { return s.copyOf(0).LacksHistory() }); len(whole) != 3 {
					c.violate("%d copies have the history", len(whole))
				}
				epoch := c.latest.Entries[0].Epoch
				if c.expect(c.pass(10 * time.Second)); c.latest.Entries[0].Epoch > epoch+1 {
					c.violate("the roles have not come to rest")
				}
				c.readFromTheStart()
			})
		})
	}
}
