package simulation

import (
	"errors"
	"testing"
	"time"

	"example.com/baton/internal/control/admin"
	"example.com/baton/internal/control/controller"
	"example.com/baton/internal/testing/known"
)

// Restarted nodes go by the median of their clocks, and nothing in the log says how far the last active had drifted
// from that. Once this holds, remove mostJump.
func TestKnownIssueARestartAfterDriftEndsAHoldEarly(t *testing.T) {
	var lost time.Duration
	err := driftApart(newRun(1, nil), 0.976, 1.024, func(c *cluster) { lost = c.lifeLostIn(func() { c.restartWithClocks(0) }) })
	if err != nil {
		t.Fatal(err)
	}
	known.Issue(t, lost > 250*ms, "the restart took %v off a key's life", lost)
}

// lifeGainedIn is the opposite of lifeLostIn, on a cluster of three.
func lifeGainedIn(t *testing.T, event func(*cluster)) (gained time.Duration) {
	r := newRun(1, nil)
	shape := shape{Init: admin.Init{Nodes: 3, Partitions: 1, Copies: 3, MinCopies: 2}, node: newShape(r).node, zones: 1}
	err := runCluster(r, shape, func(c *cluster) error {
		c.held = true
		c.expect(c.settle())
		gained = -c.lifeLostIn(func() { event(c) })
		return c.settle()
	})
	if err != nil {
		t.Fatal(err)
	}
	return gained
}

// The clock then starts from the newest record, which on an idle cluster is long before the stop.
func TestKnownIssueClocksSetBackDuringAStopLengthenLives(t *testing.T) {
	var stop time.Duration
	gained := lifeGainedIn(t, func(c *cluster) {
		c.expect(c.pass(30 * time.Second))
		began := c.world.Now()
		c.restartWithClocks(-time.Hour)
		stop = c.world.Now() - began
	})
	known.Issue(t, gained > stop+250*ms, "a stop of at most %v added %v to a key's life", stop, gained)
}

// A restart drops what was left to slew.
func TestKnownIssueClocksSetBackJustBeforeAStopLengthenLives(t *testing.T) {
	gained := lifeGainedIn(t, func(c *cluster) {
		c.setClocks(-900 * ms)
		c.expect(c.pass(10 * time.Second))
		c.restartWithClocks(0)
	})
	known.Issue(t, gained > 250*ms, "the restart added %v to a key's life", gained)
}

// An identity file lists only voters, so a full list of them may leave nodes out.
func TestKnownIssueALargeClusterCannotRecoverWithNoRaftFile(t *testing.T) {
	r, over := newRun(1, nil), errors.New("the test is over")
	shape := shape{Init: admin.Init{Nodes: controller.MaxVoters, Partitions: 1, Copies: 3, MinCopies: 2}, node: newShape(r).node, zones: 1}
	err := runCluster(r, shape, func(c *cluster) error {
		c.held = true
		c.expect(c.settle())
		c.rescuing = true
		for _, s := range c.inService() {
			c.loseRaftFile(s)
		}
		c.heal()
		c.expect(c.pass(2 * time.Second))
		c.forceVote(c.inService())
		if err := c.pass(2 * time.Second); err != nil || c.counts["operation: new map"] == 0 {
			return errors.Join(err, errors.New("no node was told to make a map"))
		}
		known.Issue(t, c.latest.Line == 0, "%d nodes made %d new maps", shape.Nodes, c.counts["lines of maps"])
		return over
	})
	if !errors.Is(err, over) {
		t.Fatal(err)
	}
}
