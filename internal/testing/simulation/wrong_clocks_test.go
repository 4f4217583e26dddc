package simulation

import (
	"fmt"
	"strconv"
	"strings"
	"testing"
	"time"

	"example.com/baton/internal/cluster/admin"
	"example.com/baton/internal/testing/known"
)

// holdForAMinute gives a key a true date as its deadline, and returns how late it is to expire after an event.
func (c *cluster) holdForAMinute(event func()) (late time.Duration) {
	due := c.clients.Wall().Add(time.Minute)
	c.askActive("+OK", "SET hold ann PXAT %d", due.UnixMilli())
	event()
	left, err := strconv.Atoi(strings.TrimPrefix(c.askActive(":", "PTTL hold"), ":"))
	c.expect(err)
	return c.clients.Wall().Add(time.Duration(left) * ms).Sub(due)
}

// journal/bugs/two-clocks.md
func TestKnownIssueOfTwoClocksOneThatIsBehindByLessThanTheStopWins(t *testing.T) {
	r := newRun(1, nil)
	shape := shape{Init: admin.Init{Nodes: 2, Partitions: 1, Copies: 2, MinCopies: 2}, node: newShape(r).node, zones: 1}
	err := runCluster(r, shape, func(c *cluster) error {
		c.held = true
		c.expect(c.settle())
		cutAllPower(c, nil)
		c.expect(c.pass(20 * time.Second))
		c.servers[0].JumpWall(-10 * time.Second)
		c.heal()
		c.expect(c.settle())
		late := c.holdForAMinute(func() {})
		known.Issue(t, late > time.Second, "a hold ends %v after its date", late)
		return nil
	})
	if err != nil {
		t.Error(err)
	}
}

// journal/clocks.md
func TestKnownIssueADateThatWasGivenUnderWrongClocksIsNotCorrected(t *testing.T) {
	onThree(t, newRun(1, nil), func(c *cluster) {
		set := func(by time.Duration) {
			c.setClocks(by)
			c.expect(c.pass(5 * time.Second))
			c.expect(c.settle())
		}
		set(-time.Hour)
		late := c.holdForAMinute(func() { set(time.Hour) })
		known.Issue(t, late > time.Second, "a hold ends %v after its date", late)
	})
}

// journal/roll-calls.md
func TestKnownIssueWithReadLeasesANodeWhoseClockStoppedGivesAStaleRead(t *testing.T) {
	r := newRun(1, nil)
	shape := shape{Init: admin.Init{Nodes: 3, Partitions: 1, Copies: 3, MinCopies: 2}, node: newShape(r).node, zones: 1}
	shape.node.ReadLeases = true
	err := runCluster(r, shape, func(c *cluster) error {
		c.held = true
		c.expect(c.settle())
		old := c.activeFor("seat")
		c.askActive("+OK", "SET seat free")
		pauseWithClock(c, old)
		c.awaitSuccessor(old)
		return c.pass(time.Second) // in which the simulator tries a read on each deposed active
	})
	stale := strings.Contains(fmt.Sprint(err), "answers reads of partition 0")
	if known.Issue(t, stale, "%v", err); err != nil && !stale {
		t.Error(err)
	}
}
