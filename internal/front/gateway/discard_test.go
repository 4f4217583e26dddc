package gateway_test

import (
	"strings"
	"testing"
	"time"

	"example.com/baton/internal/front/gateway"
	"example.com/baton/internal/node"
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

func TestDiscardIsTakenAfterAnExecThatMetALimit(t *testing.T) {
	atEachDoor(t, gateway.Config{Timeout: 15 * time.Second}, func(w *world, dial func() *conn) {
		c, other := dial(), "b"
		for w.active(other) != w.active("a") {
			other += "b"
		}
		fails := func(command, reply string) {
			c.says("MULTI", "+OK", command, "+QUEUED", "EXEC", reply).says("DISCARD", "+OK").says("DISCARD", "-ERR…")
		}
		fails("EVAL while~true~do~end 1 {a}", "-ERR script ran…")
		c.says("MULTI", "+OK", "KEYS *", "-…", "EXEC", "-EXECABORT…", "DISCARD", "+OK", "DISCARD", "-ERR…")
		if strings.HasSuffix(w.t.Name(), "gateway") { // where only a watch in another database is too far away
			c.says("SELECT 1", "+OK", "WATCH {a}", "+OK", "SELECT 0", "+OK")
		}
		c.says("WATCH {a}", "+OK", "WATCH "+other, "+OK", "MULTI", "+OK", "EXEC", "-CROSSSLOT…", "DISCARD", "+OK")
		c.says("SET {a} "+strings.Repeat("v", 1<<20), "+OK")
		for i, m := range w.machines {
			m.Process().Go(func() { w.nodes[i].Reconfigure(node.Limits{MemoryLimit: 1, MaxConnections: 100}) })
		}
		w.pass(2 * time.Second)
		fails("SET {a} 1", "-OOM…")
	})
}
