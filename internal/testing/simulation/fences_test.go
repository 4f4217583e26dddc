package simulation

import (
	"maps"
	"slices"
	"strings"
	"testing"
	"time"

	"example.com/baton/internal/cluster/admin"
)

var pairAmongFive = admin.Init{Nodes: 5, Partitions: 1, Copies: 2, MinCopies: 2}

// playDisaster runs a plot in which the operator may lose data, and lets the cluster settle afterwards.
func playDisaster(t *testing.T, layout admin.Init, plot func(*cluster)) {
	underSeeds(t, "disaster", 3, func(t *testing.T, r *run) {
		if err := runDisaster(r, layout, plot); err != nil {
			t.Error(err)
		}
	})
}

func runDisaster(r *run, layout admin.Init, plot func(*cluster)) error {
	return runDisasterIn(r, shape{Init: layout, node: newShape(r).node, zones: 1}, plot)
}

func runDisasterIn(r *run, shape shape, plot func(*cluster)) error {
	return runCluster(r, shape, func(c *cluster) error {
		c.held = true
		c.expect(c.settle())
		c.beginRescue()
		c.treasure = nil
		plot(c)
		c.endDisaster()
		for _, s := range c.inService() {
			s.comeBack()
		}
		c.heal()
		return c.settle()
	})
}

// membersOfFirst returns those of partition 0, the active first.
func (c *cluster) membersOfFirst() []*server {
	e := c.latest.Entries[0]
	members := []*server{c.serverOf(e.Active.Node)}
	for _, m := range e.Set {
		if m != e.Active {
			members = append(members, c.serverOf(m.Node))
		}
	}
	return members
}

// recoverUntil has an operator run baton recover until something holds.
func (c *cluster) recoverUntil(done func() bool) {
	operating := true
	c.every(300*ms, func() bool {
		c.runRecover(&operating)
		return operating
	})
	c.expect(c.await("the recovery", settleTime, done))
	operating = false
}

func (c *cluster) recoverFirst() {
	was := c.latest.Entries[0].Index
	c.recoverUntil(func() bool { return c.latest.Entries[0].Index != was && c.latest.ForcedEpoch(0) != 0 && c.rescued() })
}

func TestASetThatIsCutOffHasStoppedBeforeItsSuccessorServes(t *testing.T) {
	playDisaster(t, pairAmongFive, func(c *cluster) {
		set := c.membersOfFirst()
		consumer := c.call(set[0]).send("CHANGES.OPEN 0 NOW").expect("*")
		c.strand(set)
		c.expect(c.pass(time.Second))
		shopper := c.call(set[0]).send("SET seat ann").expect("+OK")
		consumer.send("CHANGES.READ").expect(`*[*[:0 $"changes"`)
		c.recoverFirst()
		shopper.send("SET seat bob", "GET seat").expect("-", "-")
		if end := consumer.send("CHANGES.READ").next().String(); !strings.Contains(end, "lost-lease") {
			c.violate("the stream gives %s", end)
		}
		for _, s := range set {
			s.comeBack()
			c.expect(c.awaitOrphan("the acknowledged write to be set aside", s, 0, 1))
		}
	})
}

// The active cannot tell that any time has passed, so it is up to the replica.
func TestAnActiveWhoseClockStoodStillThroughARecoverySavesNothing(t *testing.T) {
	playDisaster(t, pairAmongFive, func(c *cluster) {
		set := c.membersOfFirst()
		shopper := c.call(set[0]).send("SET seat ann").expect("+OK")
		c.expect(c.pass(time.Second))
		c.strand(set)
		set[0].Process().PauseWithClock()
		c.recoverFirst()
		set[0].Process().Resume()
		shopper.send("GET seat").expect("-").send("SET seat bob").expect("-")
	})
}

func TestASetThatReturnsWhileItIsBeingFencedLosesNothing(t *testing.T) {
	playDisaster(t, pairAmongFive, func(c *cluster) {
		set := c.membersOfFirst()
		c.call(set[0]).send("SET seat ann").expect("+OK")
		c.strand(set)
		c.recoverUntil(func() bool { return c.latest.Entries[0].Fenced() })
		for _, s := range set {
			s.comeBack()
		}
		c.expect(c.settle())
		c.call(c.membersOfFirst()[0]).send("GETDEL seat").expect(`$"ann"`)
		if epoch := c.latest.LossEpoch(0); epoch != 0 {
			c.violate("consumers are told of a loss in epoch %d", epoch)
		}
	})
}

func TestHalfTheVotersServeOnWithNoController(t *testing.T) {
	playDisaster(t, admin.Init{Nodes: 4, Partitions: 1, Copies: 2, MinCopies: 2}, func(c *cluster) {
		set := c.membersOfFirst()
		for _, s := range c.inService() {
			if !slices.Contains(set, s) {
				s.endAbsence = restartedLater(s)
			}
		}
		shopper := c.call(set[0])
		for range 60 {
			shopper.send("SET seat ann", "DEL seat").expect("+OK", ":1")
			c.expect(c.pass(500 * ms))
		}
	})
}

func TestACommandWaitsForThePermitAfterALongPauseOfAllNodes(t *testing.T) {
	playDisaster(t, admin.Init{Nodes: 1, Partitions: 1, Copies: 1, MinCopies: 1}, func(c *cluster) {
		only := c.servers[0]
		shopper := c.call(only)
		only.endAbsence = pausedUntilLater(only)
		c.expect(c.pass(time.Minute))
		shopper.send("SET seat ann", "DEL seat")
		only.comeBack()
		shopper.expect("+OK", ":1")
	})
}

// forgetARecovery has two of three nodes recover from disks that predate an earlier recovery, which only the third,
// which is down, remembers. The first gave the seat to Ann, and the second to Bob.
func (c *cluster) forgetARecovery(clocksBy time.Duration) (third *server) {
	first, second, third := c.servers[0], c.servers[1], c.servers[2]
	old := first.Disk().Clone()
	c.loseRaftFile(first)
	c.loseRaftFile(second)
	c.heal()
	c.recoverFirst()
	c.expect(c.settle())
	c.call(c.membersOfFirst()[0]).send("SET seat ann", "SET seat ann").expect("+OK", "+OK")
	c.expect(c.pass(time.Second))

	restart := restartedLater(third)
	c.strand([]*server{third}) // so that it keeps its vote
	reconnect := third.endAbsence
	third.endAbsence = func() {
		reconnect()
		restart()
	}
	c.crash("fault: old disks", true, first, second)
	first.Disk().Restore(old)
	second.Disk().Wipe()
	c.setClocks(clocksBy)
	c.forgetLine()
	c.heal()
	c.recoverFirst()
	c.call(c.membersOfFirst()[0]).send("SET seat bob").expect("+OK")
	return third
}

// forgetLine has the ledger go back to the first line too.
func (c *cluster) forgetLine() {
	c.forgotten = c.latest.Line
	c.latest = c.maps[slices.Max(slices.DeleteFunc(slices.Collect(maps.Keys(c.maps)), func(i uint64) bool { return c.maps[i].Line != 0 }))]
}

func TestANodeFromAForgottenRecoveryUndoesNoLaterOne(t *testing.T) {
	for name, clocksBy := range map[string]time.Duration{"clocks right": 0, "clocks set back": -time.Hour} {
		t.Run(name+", with a controller", func(t *testing.T) {
			playDisaster(t, onePartition, func(c *cluster) {
				third := c.forgetARecovery(clocksBy)
				third.comeBack()
				c.expect(c.pass(5 * time.Second))
				c.call(c.membersOfFirst()[0]).send("GET seat").expect(`$"bob"`)
				if clocksBy != 0 { // as the log tells the operator
					c.loseRaftFile(third)
					c.heal()
				}
				c.expect(c.settle())
				c.call(c.membersOfFirst()[0]).send("GETDEL seat").expect(`$"bob"`)
				c.expect(c.awaitOrphan("Ann's seat to be set aside", third, 0, 2))
			})
		})
		t.Run(name+", with none", func(t *testing.T) {
			playDisaster(t, onePartition, func(c *cluster) {
				third := c.forgetARecovery(clocksBy)
				c.servers[1].endAbsence = restartedLater(c.servers[1])
				third.comeBack()
				c.recoverUntil(func() bool { return c.counts["rivals met"] > 0 })
				c.preferred = []string{c.servers[0].Name()}
				c.recoverFirst()
				c.call(c.membersOfFirst()[0]).send("GETDEL seat").expect(`$"bob"`)
				c.expect(c.awaitOrphan("Ann's seat to be set aside", third, 0, 2))
			})
		})
	}
}
