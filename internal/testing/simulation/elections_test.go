package simulation

import (
	"slices"
	"strings"
	"testing"
	"time"

	"example.com/baton/internal/cluster/admin"
	"example.com/baton/internal/cluster/partmap"
)

// One of three voters is silent, and another has restarted. Status must say why there is no controller, and
// the check of P5 must not expect one.
func TestARestartedVoterBlocksAnElectionAndStatusSaysSo(t *testing.T) {
	underLoad(t, nodes(3), func(c *cluster, wait func(time.Duration)) {
		const want = "2 of the 3 voters are up, but those that have restarted (n2) may not vote until enough others have reported to them: start one more of n1"
		says := func() bool { return strings.Contains(strings.Join(c.status(c.servers[2]).Problems, "\n"), want) }
		defer c.servers[0].ail("silent")()
		defer pausedUntilLater(c.servers[0])()
		if wait(roleLimit + time.Second); says() || !c.canElect() {
			c.violate("two voters that have not restarted are taken to be blocked")
		}
		defer c.servers[2].ail("no controller")()
		kill(c, c.servers[1])
		c.servers[1].start()
		if wait(2 * time.Second); !says() {
			c.violate("status does not name the cause: %q", c.status(c.servers[2]).Problems)
		}
	})
}

func TestTheCheckOfRoleChangesCountsNoVoterThatAbstains(t *testing.T) {
	r := newRun(1, nil)
	err := runCluster(r, shape{Init: nodes(3), node: newShape(r).node, zones: 1}, func(c *cluster) error {
		c.expect(c.settle())
		c.held = true
		c.crash("fault: crash of several", false, c.servers[:2]...)
		c.servers[1].start()
		if c.expect(c.pass(roleLimit + time.Second)); c.countWell(roleLimit) != 2 || c.canElect() {
			c.violate("with %d nodes well, the check expects an election: %t", c.countWell(roleLimit), c.canElect())
		}
		c.heal()
		return c.settle()
	})
	if err != nil {
		t.Error(err)
	}
}

// The simulator must put such a machine back in service, or it waits for ever for a node that nothing restarts.
func TestANodeThatIsRemovedWhileItsFolderIsEmptyJoinsAsANewOne(t *testing.T) {
	underLoad(t, nodes(4), func(c *cluster, wait func(time.Duration)) {
		emptied := c.servers[3]
		emptied.end(false)
		emptied.Disk().Wipe()
		isolate(c, emptied)
		emptied.start()
		wait(time.Second)
		c.servers[0].ask(admin.Request{Op: admin.OpRemove, Node: emptied.Name()}, func(any, error) {})
		c.expect(c.await("the removal", roleLimit, func() bool { return len(c.latest.Nodes) == 3 }))
		c.heal()
		c.expect(c.await("the join", roleLimit, func() bool { return c.latest.Node(5) != nil }))
		kill(c, emptied)
		c.expectAt(emptied)
	})
}

// Raft takes no proposal while it hands over, and a frozen successor never answers.
func TestAStoppingControllerFailsItsFrozenSuccessorOver(t *testing.T) {
	underLoad(t, nodes(7), func(c *cluster, _ func(time.Duration)) {
		controller := c.named(c.status(c.servers[0]).Controller)
		voters := slices.DeleteFunc(c.latest.Voters(), func(id partmap.NodeID) bool { return id == controller.id })
		successor := c.serverOf(voters[0])
		for _, id := range voters[1:] { // so that the successor is among the first to have the whole log
			c.serverOf(id).Disk().SyncLatency = successor.Disk().SyncLatency + 10*ms
		}
		stop(c, controller)
		c.expect(c.await("the stop to begin", time.Second, func() bool { return controller.view().Node(controller.id).Stopping }))
		defer pausedUntilLater(successor)()
		c.expect(c.await("the failover", 2*time.Second, func() bool { return c.latest.Node(successor.id).Down }))
	})
}

// It keeps resigning, and Raft counts the time without a majority afresh at each attempt.
func TestAControllerThatIsCutOffStepsDown(t *testing.T) {
	underLoad(t, nodes(5), func(c *cluster, wait func(time.Duration)) {
		controller := c.named(c.status(c.servers[0]).Controller)
		defer controller.ail("cut off")()
		defer c.world.HealAll()
		for _, other := range c.others(controller) {
			c.world.Cut(controller.Machine, other.Machine)
		}
		if wait(2 * time.Second); c.status(controller).Controller == controller.Name() {
			c.violate("%s still takes itself for the controller", controller)
		}
	})
}
