package simulation

import (
	"fmt"
	"testing"
	"time"
)

// The median of the clocks is right throughout, but the first node's saved clock carries its old error over the reboot.
func TestOneWrongClockBeforeAPowerCutAndAnotherAfterItEndNoHold(t *testing.T) {
	for _, by := range []time.Duration{3 * time.Second, 24 * time.Hour} {
		underSeeds(t, fmt.Sprint(by), 6, func(t *testing.T, r *run) {
			onThree(t, r, func(c *cluster) {
				before, after := c.servers[r.seed%3], c.servers[(r.seed+1+r.seed%2)%3]
				before.JumpWall(-by)
				c.expect(c.pass(15 * time.Second))
				given := c.world.Now()
				c.askActive("+OK", "SET hold ann EX 120")
				c.stopAllFor(5*time.Second, func() {
					before.JumpWall(by)
					after.JumpWall(by)
				})
				c.expectLife(c.call(c.active()), "hold", given, 2*time.Minute)
			})
		})
	}
}
