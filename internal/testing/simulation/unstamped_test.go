package simulation

import (
	"slices"
	"testing"
	"time"

	"example.com/baton/internal/cluster/admin"
	"example.com/baton/internal/cluster/partmap"
	"example.com/baton/internal/cluster/timing"
	"example.com/baton/internal/format"
	"example.com/baton/internal/testing/simhost"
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

func TestASetThatMissedTheUpgradeHasStoppedBeforeItsSuccessorServes(t *testing.T) {
	afterAMissedUpgrade(t, func(c *cluster, set []*server) {
		c.recoverFirst()
		c.call(set[0]).send("SET seat bob", "GET seat").expect("-", "-")
	})
}

// At level 3 a change of voters is no fence. The set and the voter that joins it are half of the five that it knows.
func TestASetThatMissedNewVotersAtLevel3GetsNoPermitFromTheOldOnes(t *testing.T) {
	layout := pairAmongFive
	layout.Level = format.Level3
	playDisaster(t, layout, func(c *cluster) {
		set, rest := c.besideFirst()
		link := func(change func(x, y *simhost.Machine), these, those []*server) {
			for _, s := range these {
				for _, other := range those {
					change(s.Machine, other.Machine)
				}
			}
		}
		for _, s := range append(rest[:1:1], set...) {
			defer s.ail("cut")()
		}
		rest = append(rest, c.servers[layout.Nodes:]...)
		link(c.world.Cut, set, rest)
		c.expect(c.pass(roleLimit))
		c.addNode()
		c.addNode()
		c.expect(c.await("their votes", settleTime, func() bool { return len(rest[0].view().Voters()) == 7 }))
		link(c.world.Cut, rest[:1], rest[1:])
		link(c.world.Heal, rest[:1], set)
		c.expect(c.pass(timing.PermitTime * 3 / 2))
		c.call(set[0]).send("GET seat").expect("-")
		link(c.world.Heal, append(set, rest[0]), rest[1:])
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
