package simulation

import (
	"fmt"
	"strings"
	"testing"
	"time"

	"example.com/baton/internal/cluster/admin"
	"example.com/baton/internal/testing/known"
)

// The median of the clocks is right throughout, but the first node's saved clock carries its old error over the reboot.
func TestKnownIssueOneWrongClockBeforeAPowerCutAndAnotherAfterItEndEveryHold(t *testing.T) {
	const day = 24 * time.Hour
	holdEnds := func(firstError time.Duration) (ended bool) {
		r := newRun(1, nil)
		shape := shape{Init: admin.Init{Nodes: 3, Partitions: 1, Copies: 3, MinCopies: 2}, node: newShape(r).node, zones: 1}
		err := runCluster(r, shape, func(c *cluster) error {
			c.held = true
			c.expect(c.settle())
			c.servers[0].JumpWall(firstError)
			c.expect(c.pass(15 * time.Second))
			c.askActive("+OK", "SET hold ann EX 3600")
			cutAllPower(c, nil)
			c.servers[0].JumpWall(-firstError)
			c.servers[1].JumpWall(day)
			c.heal()
			c.expect(c.settle())
			ended = c.askActive(":", "EXISTS hold") == ":0"
			return nil
		})
		// The checker sees the early end too.
		if err != nil && (!ended || !strings.Contains(fmt.Sprint(err), "is not due at")) {
			t.Error(err)
		}
		return ended
	}
	if holdEnds(0) {
		t.Error("one wrong clock alone ended the hold")
	}
	known.Issue(t, holdEnds(-day), "a hold of an hour should outlast the power cut")
}
