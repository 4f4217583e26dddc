package gateway_test

import (
	"testing"
	"time"

	"example.com/baton/internal/front/gateway"
)

// redis-cli reconnects by itself, so after a close or an extra reply it would run half of its next transaction.
func TestAnOutageGivesANamelessClientOneErrorAndNoMore(t *testing.T) {
	w := newWorld(t, gateway.Config{})
	first, second := w.dial(), w.dial().says("SELECT 1", "+OK", "GET a", "_")
	w.outage(func() {
		for _, c := range []*conn{first, second} {
			c.says("MULTI", "+OK").says("INCR a", "+QUEUED").says("GET a", "+QUEUED").says("EXEC", "-UN…")
			w.pass(2 * time.Second)
			c.says("PING", "+PONG").says("SCAN 0", "-UNAVAILABLE…")
		}
	})
}
