package simulation

import (
	"testing"
	"time"

	"example.com/baton/internal/testing/known"
)

// To the node that is cut off in the second test, the first looks just the same.
func TestNodesThatAreAllCutOffKeepTheirKeysPastTheLimitOnAge(t *testing.T) {
	playWithAge(t, threeCopies, func(c *cluster) {
		c.call(c.active()).send("SET k " + secret).expect("+OK")
		for _, s := range c.servers {
			c.world.Isolate(s.Machine)
		}
		c.expect(c.pass(2 * testAge))
		if len(c.filesWith(secret)) == 0 {
			c.violate("a value that nobody deleted is on no disk")
		}
		c.world.HealAll()
		c.expect(c.settle())
		c.call(c.active()).send("GET k").expect(`$"` + secret + `"`)
	})
}

func TestKnownIssueADeletedValueStaysOnANodeThatIsCutOff(t *testing.T) {
	playWithAge(t, threeCopies, func(c *cluster) {
		c.call(c.active()).send("SET k " + secret).expect("+OK")
		away, _ := c.replicas()
		c.world.Isolate(away.Machine)
		c.expect(c.pass(5 * time.Second))
		c.call(c.active()).send("DEL k").expect(":1")
		c.expect(c.pass(2 * testAge))
		files := c.filesWith(secret)
		known.Issue(t, len(files) > 0, "after twice the age, the value is in %s", files)
		c.world.HealAll()
	})
}
