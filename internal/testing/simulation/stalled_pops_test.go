package simulation

import (
	"strings"
	"testing"
	"time"
)

func TestAPoppedValueInOthersWayIsKeptForAMinute(t *testing.T) {
	for name, pause := range map[string]time.Duration{"and then read": 8 * time.Second, "and no longer": 61 * time.Second} {
		t.Run(name, func(t *testing.T) {
			playSmall(t, func(c *cluster, s *server) {
				other, worker := c.call(s), c.call(s)
				for range 70 {
					part := strings.Repeat("x", 100_000)
					other.send(asArrays("APPEND job "+part, "APPEND big "+part)).expect(":", ":")
				}
				worker.deaf = true
				worker.send("GETDEL job")
				c.expect(c.pass(time.Second))
				other.send("GET big", "DEL big")
				if c.expect(c.pass(pause)); (len(other.replies) > 0) != (pause > time.Minute) {
					c.violate("after %v, the other client has %d replies", pause, len(other.replies))
				}
				if worker.deaf = false; pause < time.Minute {
					worker.expect("$")
				}
				other.expect("$", ":1")
			})
		})
	}
}
