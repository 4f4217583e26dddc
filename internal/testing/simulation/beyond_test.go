package simulation

import (
	"testing"
	"time"

	"example.com/baton/internal/cluster/admin"
	"example.com/baton/internal/testing/known"
)

// startTwoOnOldDisks stops partition 0's set, and starts two of it on disks that have only the first of four sales.
// Those are too recent for a floor. Two must follow the second for every disk to know that it is saved.
func (c *cluster) startTwoOnOldDisks() (third *server) {
	return c.stopFirstSet(c.sellPastImagesTo("bea", "bob", "cat"))
}

var setAmongSeven = admin.Init{Nodes: 7, Partitions: 1, Copies: 3, MinCopies: 2}

// journal/bugs/limit-two-old-disks.md
func TestKnownIssueTwoDisksFromAMomentAgoPassForCurrentOnes(t *testing.T) {
	playDisaster(t, setAmongSeven, func(c *cluster) {
		c.startTwoOnOldDisks()
		seat := c.call(c.membersOfFirst()[0]).send("GET seat").next().String()
		known.Issue(t, seat == `$"ann"`, "with no operator, the seat is %s", seat)
	})
}

func TestTheLastCurrentDiskSetsAsideWhatTwoOldOnesLost(t *testing.T) {
	t.Run("before it is refilled", func(t *testing.T) {
		playDisaster(t, setAmongSeven, func(c *cluster) {
			third := c.startTwoOnOldDisks()
			third.start()
			c.expect(c.awaitOrphan("the sales to be set aside", third, 0, 4))
		})
	})
	t.Run("before it is removed", func(t *testing.T) {
		playDisaster(t, setAmongSeven, func(c *cluster) {
			third := c.startTwoOnOldDisks()
			c.membersOfFirst()[0].ask(admin.Request{Op: admin.OpDrain, Node: third.Name()}, func(_ any, err error) { c.expect(err) })
			c.expect(c.pass(roleLimit))
			third.start()
			c.expect(c.awaitOrphan("the sales to be set aside", third, 0, 4))
		})
	})
}

// journal/bugs/limit-a-set-whose-clocks-stood-still.md
func TestKnownIssueASetWhoseClocksStoodStillServesAfterARecovery(t *testing.T) {
	playDisaster(t, pairAmongFive, func(c *cluster) {
		set := c.membersOfFirst()
		shopper := c.call(set[0]).send("SET seat ann").expect("+OK")
		c.expect(c.pass(time.Second))
		c.strand(set)
		for _, s := range set {
			s.Process().PauseWithClock()
		}
		c.recoverFirst()
		for _, s := range set {
			s.Process().Resume()
		}
		reply := shopper.send("SET seat bob").next().String()
		known.Issue(t, reply == "+OK", "the set that was given up answers %s", reply)
	})
}
