package gateway_test

import (
	"testing"
	"time"

	"example.com/baton/internal/front/gateway"
)

// A power cut closes no connection. Only one worker sends reports, and so finds out by itself.
func TestAWorkerGetsAMapThoughItsLinkDiesWhileItAsksForOne(t *testing.T) {
	w := newWorld(t, gateway.Config{Workers: 2})
	w.dial().says("SET a 1", "+OK")
	w.Cut(w.machines[0], w.machines[1])
	w.Cut(w.machines[0], w.machines[2])
	w.pass(12 * time.Second) // after which it gives no map
	w.restartGateway("n0:7000")
	w.pass(300 * ms)
	w.machines[0].Process().Pause()
	w.pass(50 * ms)
	w.machines[0].PowerCut()
	w.HealAll()
	w.start(0)
	w.settle()
	w.pass(2 * time.Second)
	for range w.config.Workers {
		w.dial().says("GET a", `$"1"`)
	}
}
