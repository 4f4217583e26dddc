package gateway_test

import (
	"testing"

	"example.com/baton/internal/front/gateway"
)

// At level 3 the nodes wait before they vote, and at level 4 a message waits for subscribers. Both would be too long.
func TestAShortRestartOfAllFailsNoWriteBehindAMessage(t *testing.T) {
	atEachLevel(t, gateway.Config{}, func(w *world) {
		c := w.dial().says("INCR a", ":1")
		for _, m := range w.machines {
			m.Process().Kill()
		}
		c.send("PUBLISH {a}news x", "INCR a")
		w.pass(500 * ms)
		for i := range w.machines {
			w.start(i)
		}
		c.expect(":0", ":2")
	})
}
