package gateway_test

import (
	"testing"

	"example.com/baton/internal/front/gateway"
)

// A message waits for its subscribers to come back. That and a wait before the nodes vote would together be too long.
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
