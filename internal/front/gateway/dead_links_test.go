package gateway_test

import (
	"testing"

	"example.com/baton/internal/front/gateway"
)

// An active that is cut off from its peers hears of no failover, so the gateway must learn of it from the others.
func TestIdleLinksThatHaveDiedHideNoFailover(t *testing.T) {
	w := newWorld(t, gateway.Config{})
	c, active := w.dial().says("INCR a", ":1"), w.active("a")
	for i, m := range w.machines {
		if m != active {
			m.PowerCut() // which resets no connection
			w.start(i)
			w.settle()
		}
	}
	for _, m := range w.machines {
		if m != active {
			w.Cut(active, m)
		}
	}
	c.says("INCR a", ":2")
}
