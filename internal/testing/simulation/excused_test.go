package simulation

import (
	"testing"
	"time"

	"example.com/baton/internal/cluster/admin"
	"example.com/baton/internal/testing/simhost"
)

// excuse kills a node, and waits until it has lost its vote.
func (c *cluster) excuse(s *server) {
	s.endAbsence = restartedLater(s)
	c.expect(c.await("the loss of its vote", settleTime, func() bool { return !c.latest.NodeNamed(s.Name()).Voter }))
}

func TestAnExcusedVoterAndOneOtherOfThreeCanBeRecovered(t *testing.T) {
	// The second fails before the other has heard that the change is committed, or after.
	for _, gap := range []time.Duration{0, time.Second} {
		for lost := range 2 {
			playDisaster(t, onePartition, func(c *cluster) {
				c.call(c.membersOfFirst()[0]).send("SET seat ann").expect("+OK")
				c.excuse(c.servers[2])
				c.expect(c.pass(gap))
				c.servers[lost].endAbsence = restartedLater(c.servers[lost])
				c.servers[2].comeBack()
				c.recoverFirst()
				c.call(c.membersOfFirst()[0]).send("GETDEL seat").expect(`$"ann"`)
			})
		}
	}
}

// The change stays in the controller's log, so that it never asks the third for a vote.
func TestAVoterWhoseExcusalWasNeverCommittedCanBeRecoveredWith(t *testing.T) {
	for silent := range 2 { // one of which is the controller
		playDisaster(t, onePartition, func(c *cluster) {
			c.call(c.membersOfFirst()[0]).send("SET seat ann").expect("+OK")
			c.servers[2].endAbsence = restartedLater(c.servers[2])
			c.expect(c.world.RunUntil(func() bool { return c.counts["excusals proposed"] > 0 }, settleTime))
			c.servers[silent].endAbsence = pausedUntilLater(c.servers[silent])
			c.servers[2].comeBack()
			c.recoverFirst()
			c.call(c.membersOfFirst()[0]).send("GETDEL seat").expect(`$"ann"`)
		})
	}
}

// It is half of the voters, but not of the electorate.
func TestOneOfTwoVotersHasStoppedBeforeTheOtherIsRecoveredWithTheExcused(t *testing.T) {
	playDisaster(t, admin.Init{Nodes: 3, Partitions: 1, Copies: 1, MinCopies: 1}, func(c *cluster) {
		active := c.membersOfFirst()[0]
		third := c.others(active)[0]
		c.excuse(third)
		c.expect(c.pass(time.Second))
		c.strand([]*server{active})
		shopper := c.call(active).send("SET seat ann").expect("+OK")
		third.comeBack()
		c.recoverFirst()
		shopper.send("SET seat bob").expect("-")
	})
}

func TestOldDisksOfTwoVotersWhoseThirdIsExcused(t *testing.T) {
	restore := func(c *cluster, images ...simhost.Image) {
		c.crash("fault: old disks", true, c.servers[:len(images)]...)
		for i, image := range images {
			c.servers[i].Disk().Restore(image)
		}
		c.heal()
	}
	wantSeat := func(c *cluster) {
		c.expect(c.await("the planned active to serve", settleTime, func() bool {
			return c.rescued() && c.latest.Entries[0].Active.Node == c.latest.Plan[0][0]
		}))
		c.call(c.membersOfFirst()[0]).send("GETDEL seat").expect(`$"ann"`)
	}
	t.Run("one loses nothing", func(t *testing.T) {
		playDisaster(t, onePartition, func(c *cluster) {
			c.excuse(c.servers[2])
			c.expect(c.pass(time.Second))
			old := c.servers[0].Disk().Clone()
			c.call(c.membersOfFirst()[0]).send("SET seat ann").expect("+OK")
			restore(c, old)
			wantSeat(c)
		})
	})
	t.Run("one loses nothing in a power cut of both, once the third is back", func(t *testing.T) {
		playDisaster(t, onePartition, func(c *cluster) {
			c.excuse(c.servers[2])
			c.expect(c.pass(time.Second))
			old := c.servers[0].Disk().Clone()
			c.call(c.membersOfFirst()[0]).send("SET seat ann").expect("+OK")
			c.crash("fault: power cut", true, c.servers[1])
			restore(c, old)
			c.servers[2].comeBack()
			wantSeat(c)
		})
	})
	for when, excused := range map[string]bool{"before": false, "after": true} {
		t.Run("two from "+when+" that wait for an operator", func(t *testing.T) {
			playDisaster(t, onePartition, func(c *cluster) {
				if excused {
					c.excuse(c.servers[2])
					c.expect(c.pass(time.Second))
				}
				first, second := c.servers[0].Disk().Clone(), c.servers[1].Disk().Clone()
				if !excused {
					c.excuse(c.servers[2])
				}
				c.call(c.membersOfFirst()[0]).send("SET seat ann", "DEL seat").expect("+OK", ":1")
				restore(c, first, second)
				if c.expect(c.pass(10 * time.Second)); c.servers[0].caughtUp() || c.servers[1].caughtUp() {
					c.violate("they vote")
				}
				c.recoverFirst()
			})
		})
	}
	t.Run("two learn of the later maps from the third", func(t *testing.T) {
		playDisaster(t, onePartition, func(c *cluster) {
			third := c.servers[2]
			c.excuse(third)
			c.expect(c.pass(time.Second))
			first, second := c.servers[0].Disk().Clone(), c.servers[1].Disk().Clone()
			third.comeBack()
			c.expect(c.settle())
			c.call(c.membersOfFirst()[0]).send("SET seat ann").expect("+OK")
			third.endAbsence = pausedUntilLater(third)
			restore(c, first, second)
			c.expect(c.pass(3 * time.Second))
			third.comeBack()
			wantSeat(c)
		})
	})
}

func TestAnExcusedVoterVotesInAMapThatIsMadeAfresh(t *testing.T) {
	playDisaster(t, onePartition, func(c *cluster) {
		c.excuse(c.servers[2])
		c.expect(c.pass(time.Second))
		c.servers[1].endAbsence = restartedLater(c.servers[1])
		c.loseRaftFile(c.servers[0])
		c.servers[2].comeBack()
		c.loseRaftFile(c.servers[2])
		c.heal()
		c.recoverFirst()
	})
}

// It would have completed a majority if it had kept its vote.
func TestAnExcusedVoterGetsItsVoteBackThoughTheOthersAreCutApart(t *testing.T) {
	for when, reached := range map[string]func(*cluster) bool{
		"as it is proposed":    func(c *cluster) bool { return c.counts["excusals proposed"] > 0 },
		"once it is committed": func(c *cluster) bool { return c.latest.Excused != 0 },
	} {
		t.Run(when, func(t *testing.T) {
			playDisaster(t, onePartition, func(c *cluster) {
				first, second, third := c.servers[0], c.servers[1], c.servers[2]
				c.call(c.membersOfFirst()[0]).send("SET seat ann").expect("+OK")
				third.endAbsence = restartedLater(third)
				c.expect(c.world.RunUntil(func() bool { return reached(c) }, settleTime))
				c.world.Cut(first.Machine, second.Machine)
				defer c.world.Heal(first.Machine, second.Machine)
				defer first.ail("cut")()
				defer second.ail("cut")()
				c.expect(c.pass(time.Second))
				third.comeBack()
				c.expect(c.await("it to vote and serve", 5*time.Second, func() bool {
					e := c.latest.Entries[0]
					return c.latest.NodeNamed(third.Name()).Voter && third.memberOf(e) && c.whyStuck(0, e) == ""
				}))
				c.call(c.membersOfFirst()[0]).send("GETDEL seat").expect(`$"ann"`)
			})
		})
	}
}

func TestTwoOfThreeRestartInTurnOnceTheThirdHasLongBeenSilent(t *testing.T) {
	playDisaster(t, onePartition, func(c *cluster) {
		c.call(c.membersOfFirst()[0]).send("SET seat ann").expect("+OK")
		c.servers[2].endAbsence = pausedUntilLater(c.servers[2])
		c.expect(c.pass(65 * time.Second))
		for _, s := range c.servers[:2] {
			kill(c, s)
			c.heal()
			c.expect(c.await("it to serve again", settleTime, func() bool { return c.rescued() && s.memberOf(c.latest.Entries[0]) }))
			c.expect(c.pass(3 * time.Second))
		}
		c.call(c.membersOfFirst()[0]).send("GETDEL seat").expect(`$"ann"`)
	})
}
