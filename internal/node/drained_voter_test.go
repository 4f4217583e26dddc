//go:build !race

package node_test

import (
	"slices"
	"testing"
	"time"

	"example.com/baton/internal/cluster/admin"
	"example.com/baton/internal/control/controller"
)

// Votes are evened out only while every voter is up.
func TestADrainedVoterThatIsSwitchedOffPassesItsVoteOn(t *testing.T) {
	f := newFleet(t, controller.MaxVoters+2, 8)
	voting := func(s *admin.Status) []admin.Node {
		return slices.DeleteFunc(slices.Clone(s.Nodes), func(n admin.Node) bool { return !n.Voter || !n.Up })
	}
	allVote := func(s *admin.Status) bool { return s.Settled && len(voting(s)) == controller.MaxVoters }
	s := f.await("formed", time.Minute, 500*ms, allVote)
	off := f.named(voting(s)[1].Name)
	if err := f.operate(admin.Request{Op: admin.OpDrain, Node: off.Name}); err != nil {
		t.Fatal(err)
	}
	f.run(2 * time.Second)
	f.lose("the drained node", func(n *fleetNode) bool { return n == off })
	f.await("voting", 15*time.Second, 500*ms, allVote)
}
