package gateway_test

import (
	"strings"
	"testing"

	"example.com/baton/internal/front/gateway"
)

// phpredis 5.3 takes an error from EXEC for the start of an array, and waits for the rest.
func TestAClientThatMayBePhpRedisIsClosedAfterAFailedExec(t *testing.T) {
	w := newWorld(t, gateway.Config{})
	php, greeted, pipelining := w.dial(), w.dial().says("HELLO 2", "*[…"), w.dial()
	split := w.dial()
	w.outage(func() {
		php.says("MULTI", "+OK").says("INCR a", "+QUEUED").says("GET a", "+QUEUED").says("EXEC", "-UN…").expect("-UN…").expectEnd()
		if !strings.HasPrefix(string(php.in), "-UN") {
			t.Errorf("the last command's reply is %q", php.in)
		}
		greeted.says("MULTI", "+OK").says("INCR a", "+QUEUED").says("EXEC", "-UN…")
		split.says("MULTI", "+OK", "INCR a", "+QUEUED").says("EXEC", "-UN…") // as when a packet ends before the EXEC
		pipelining.send("MULTI", "INCR a", "EXEC").expect("+OK", "+QUEUED", "-UN…")
	})
	greeted.says("PING", "+PONG")
	pipelining.says("PING", "+PONG")
	split.says("PING", "+PONG")
}
