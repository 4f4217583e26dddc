package simulation

import (
	"strconv"
	"strings"
	"testing"
	"time"

	"example.com/baton/internal/testing/known"
)

// The power goes before the node has saved what it knows of the pause.
func TestKnownIssueAPowerCutRightAfterALongPauseEndsAHoldEarly(t *testing.T) {
	var most time.Duration
	for seed := range uint64(4) {
		onALoneNode(t, newRun(seed, nil), func(c *cluster) {
			c.askActive("+OK", "SET earlier ann EX 60")
			c.expect(c.pass(time.Second))
			s := c.active()
			shopper := c.call(s)
			s.Process().PauseWithClock()
			c.expect(c.pass(400 * ms))
			s.Process().Resume()
			given := c.world.Now()
			shopper.send("SET hold ann EX 60").expect("+OK")
			c.stopAllFor(0, func() {})
			left, _ := strconv.Atoi(strings.TrimPrefix(c.askActive(":", "PTTL hold"), ":"))
			most = max(most, given+time.Minute-c.world.Now()-time.Duration(left)*ms)
		})
	}
	known.Issue(t, most > 100*ms, "a hold ends %v early", most)
}
