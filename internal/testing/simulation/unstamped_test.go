package simulation

import (
	"slices"
	"testing"
	"time"

	"example.com/baton/internal/cluster/admin"
	"example.com/baton/internal/cluster/partmap"
	"example.com/baton/internal/format"
	"example.com/baton/internal/testing/known"
)

// afterAMissedUpgrade runs a plot once partition 0's set has been cut off just as an upgrade is finished, and a new
// line of maps has raised the level without it.
func afterAMissedUpgrade(t *testing.T, plot func(c *cluster, set []*server)) {
	layout := pairAmongFive
	layout.Level = format.Level3
	playDisaster(t, layout, func(c *cluster) {
		set := c.membersOfFirst()
		rest := slices.DeleteFunc(c.inService(), func(s *server) bool { return slices.Contains(set, s) })
		finishing := false
		rest[0].ask(admin.Request{Op: admin.OpFinishUpgrade}, func(_ any, err error) {
			c.expect(err)
			c.strand(set)
			finishing = true
		})
		c.expect(c.await("the first stamp", roleLimit, func() bool { return finishing }))
		c.expect(c.pass(time.Second))
		c.loseRaftFile(rest[1])
		c.heal()
		c.expect(c.pass(2 * time.Second))
		c.forceVote(rest)
		c.expect(c.await("the level to rise", settleTime, func() bool { return c.latest.Level() == format.Level4 }))
		plot(c, set)
	})
}

func TestKnownIssueASetThatMissedTheUpgradeServesAfterARecovery(t *testing.T) {
	afterAMissedUpgrade(t, func(c *cluster, set []*server) {
		c.recoverFirst()
		reply := c.call(set[0]).send("SET seat bob").next().String()
		known.Issue(t, reply == "+OK", "the set that was given up answers %s", reply)
		for _, s := range set {
			if s.comeBack(); reply == "+OK" {
				c.expect(c.awaitOrphan("the acknowledged write to be set aside", s, 0, 1))
			}
		}
	})
}

func TestARecoveryNamesTheNodesThatMissedTheUpgradeUntilTheyReturn(t *testing.T) {
	afterAMissedUpgrade(t, func(c *cluster, set []*server) {
		var losses []admin.Loss
		c.every(300*ms, func() bool {
			c.present()[0].ask(admin.Request{Op: admin.OpRecover, DryRun: true}, func(answer any, _ error) {
				if foreseen, _ := answer.([]admin.Loss); len(foreseen) > 0 {
					losses = foreseen
				}
			})
			return losses == nil
		})
		c.expect(c.await("the losses", settleTime, func() bool { return losses != nil }))
		for _, l := range losses {
			if len(l.Unfenced) != 2 || !slices.Contains(l.Unfenced, set[0].Name()) || !slices.Contains(l.Unfenced, set[1].Name()) {
				c.violate("the operator is told to stop %v, and not %v", l.Unfenced, set)
			}
		}
		c.recoverFirst()
		for _, s := range set {
			s.comeBack()
		}
		c.expect(c.await("them to count as fenced", settleTime, func() bool {
			return !slices.ContainsFunc(c.latest.Nodes, func(n *partmap.Node) bool { return n.Unfenced })
		}))
	})
}
