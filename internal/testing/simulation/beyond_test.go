package simulation

import (
	"testing"
	"time"

	"example.com/baton/internal/cluster/admin"
	"example.com/baton/internal/testing/known"
	"example.com/baton/internal/testing/simhost"
)

// journal/bugs/limit-two-old-disks.md
func TestKnownIssueTwoOldDisksLoseAWriteWithoutAWord(t *testing.T) {
	playDisaster(t, admin.Init{Nodes: 7, Partitions: 1, Copies: 3, MinCopies: 2}, func(c *cluster) {
		set := c.membersOfFirst()
		shopper := c.call(set[0]).send("SET seat ann").expect("+OK")
		images := []simhost.Image{set[0].Disk().Clone(), set[1].Disk().Clone()}
		shopper.send("SET seat bob").expect("+OK")
		epoch := c.latest.Entries[0].Epoch
		c.crash("fault: old disk", true, set...)
		for i, image := range images {
			set[i].Disk().Restore(image)
			set[i].start()
		}
		c.expect(c.pass(roleLimit))
		seat := c.call(c.membersOfFirst()[0]).send("GET seat").next().String()
		known.Issue(t, seat == `$"ann"`, "after epoch %d, and with no operator, the seat is %s", epoch, seat)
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
