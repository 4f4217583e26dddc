package gateway_test

import (
	"testing"

	"example.com/baton/internal/front/gateway"
)

// phpredis's cluster client sends it, and after an error to it gets every reply one late.
func TestDiscardIsTakenAfterAnExecThatMetAnOutage(t *testing.T) {
	w := newWorld(t, gateway.Config{})
	c := w.dial().says("GET a", "_")
	w.outage(func() {
		c.says("MULTI", "+OK").says("INCR a", "+QUEUED").says("EXEC", "-UN…").says("DISCARD", "+OK").says("DISCARD", "-ERR…")
		c.says("GET a", "-UNAVAILABLE…")
	})
	c.says("MULTI", "+OK", "EXEC", "*[]", "DISCARD", "-ERR…")
}
