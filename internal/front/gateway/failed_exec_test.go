package gateway_test

import (
	"strings"
	"testing"
	"time"

	"example.com/baton/internal/front/gateway"
)

// failsExec sends a transaction of two commands as phpredis does.
func (c *conn) failsExec() *conn {
	return c.says("MULTI", "+OK").says("INCR a", "+QUEUED").says("GET a", "+QUEUED").says("EXEC", "-UN…")
}

func (w *world) dialDatabase() *conn { return w.dial().says("SELECT 1", "+OK", "GET a", "_") }

// phpredis 5.3 takes an error from EXEC for the start of an array, and waits for the rest.
func TestAClientThatMayBePhpRedisIsClosedAfterAFailedExec(t *testing.T) {
	w := newWorld(t, gateway.Config{})
	php, greeted, pipelining, split := w.dialDatabase(), w.dialDatabase().says("HELLO 2", "*[…"), w.dialDatabase(), w.dialDatabase()
	w.outage(func() {
		if php.failsExec().expect("-UN…").expectEnd(); !strings.HasPrefix(string(php.in), "-UN") {
			t.Errorf("the last command's reply is %q", php.in)
		}
		greeted.failsExec()
		split.says("MULTI", "+OK", "INCR a", "+QUEUED").says("EXEC", "-UN…") // as when a packet ends before the EXEC
		pipelining.send("MULTI", "INCR a", "EXEC").expect("+OK", "+QUEUED", "-UN…")
		w.pass(2 * time.Second)
	})
	for _, c := range []*conn{greeted, pipelining, split} {
		c.says("PING", "+PONG")
	}
}

// redis-cli reconnects by itself, and would run the rest of its next transaction outside it.
func TestRedisCliIsNotTakenForPhpRedis(t *testing.T) {
	w := newWorld(t, gateway.Config{})
	script, typing, idle := w.dialDatabase(), w.dialDatabase(), w.dial()
	typing.send("COMMAND DOCS GET").next()
	w.outage(func() {
		script.failsExec().says("MULTI", "+OK")
		typing.failsExec()
		idle.failsExec()
		w.pass(2 * time.Second)
	})
	script.says("DISCARD", "+OK")
	typing.says("PING", "+PONG")
	idle.says("PING", "+PONG")
}

// phpredis 5.3 reads one byte of an error to a scan, and takes the rest for its next reply.
func TestAScanThatMayBeFromPhpRedisMeetsAnOutageWithAnEmptyStep(t *testing.T) {
	w := newWorld(t, gateway.Config{})
	php, greeted := w.dial().says("HSET h f v", ":1"), w.dial().says("HELLO 2", "*[…")
	const start = "9007199254740991"
	w.outage(func() {
		php.says("SCAN 0", `*[$"`+start+`" *[]]`).says("HSCAN h "+start, `*[$"`+start+`" *[]]`).says("SCAN 7", `*[$"7" *[]]`)
		php.says("SCAN 0", "-UNAVAILABLE…", "GET a", "-UNAVAILABLE…")
		greeted.says("SCAN 0", "-UNAVAILABLE…")
	})
	php.says("SCAN "+start+" COUNT 100", `*[$"0" *[$"h"]]`).says("HSCAN h "+start, `*[$"0" *[$"f" $"v"]]`)
}
