package gateway_test

import (
	"slices"
	"strings"
	"testing"
	"time"

	"example.com/baton/internal/front/gateway"
)

func TestAnOutageThatHasEndedRefusesNoLongPipeline(t *testing.T) {
	w := newWorld(t, gateway.Config{})
	c, other := w.dial(), w.keyApartFrom("a")
	w.outage(func() { c.says("GET a", "-UNAVAILABLE…") })
	w.Slow(w.active(other), w.front, 100*ms, 0)
	const rounds = 30 // of 100 ms each, since a write waits for the read before it
	c.send(append(slices.Repeat([]string{"MGET " + other + " b", "DEL " + other}, rounds), "INCR a")...)
	c.expect(slices.Repeat([]string{"*[_ _]", ":0"}, rounds)...).expect(":1")
}

// stopNodes kills them all, and starts them again after a time.
func (w *world) stopNodes(d time.Duration) {
	for _, m := range w.machines {
		m.Process().Kill()
	}
	w.pass(d)
	for i := range w.machines {
		w.start(i)
	}
	w.settle()
	w.pass(65 * time.Second) // in which each partition drops its idle ids
}

func TestAnAbandonedWriteKeepsNoExpiredIDInUse(t *testing.T) {
	w := newWorld(t, gateway.Config{Users: shop()})
	c := w.dial().says("AUTH shop pohs", "+OK", "SET a 0", "+OK")
	w.outage(func() {
		c.blocks("SET a 0").Close()
		w.stopNodes(11 * time.Minute)
	})
	w.dial().says("AUTH shop pohs", "+OK", "INCR a", ":1", "INCR a", ":2")
}

func TestAnIDAgesFromWhenItWasAskedFor(t *testing.T) {
	w := newWorld(t, gateway.Config{})
	active := w.active("a")
	w.Slow(active, w.front, 100*ms, 0)
	w.dial().blocks("SET a 0").Close()
	w.pass(20 * ms)
	w.front.Process().Pause()
	w.pass(200 * ms) // the id has arrived, and is unread
	w.stopNodes(11 * time.Minute)
	w.front.Process().Resume()
	w.pass(5 * time.Second)
	w.dial().says("INCR a", ":1", "INCR a", ":2")
}

func TestOnlyAClusterClientsLoneCommandIsToldThatTheClusterIsDown(t *testing.T) {
	const lone, other = "-CLUSTERDOWN_UNAVAILABLE…", "-UNAVAILABLE…"
	w := newWorld(t, gateway.Config{})
	w.ShortIO = 0
	for _, m := range w.machines {
		m.Process().Kill()
	}
	mapless := w.NewMachine("mapless").Boot()
	must(gateway.Start(mapless, w.config, must(mapless.Listen("mapless:6379")), must(mapless.Listen("mapless:6380"))))
	for _, name := range []string{"gateway", "mapless"} {
		w.dialFrom(w.clients, name+":6379").says("GET a", other)
		w.dialFrom(w.clients, name+":6380").says("GET a", lone).says("MGET a b", lone).says("SET a 1", lone).
			says("GET a", other, "GET a", lone).says("GET a", other, "PING", "+PONG")
	}
}

func TestAWriteJustBehindAReadThatTimesOutIsNotLeftInDoubt(t *testing.T) {
	w := newWorld(t, gateway.Config{Timeout: 200 * ms})
	c := w.dial().says("SET a 1", "+OK")
	w.Slow(w.active("a"), w.front, 300*ms, 0)
	c.send("GET a")
	w.pass(ms)
	c.send("INCR a").expect("-UNAVAILABLE…", "-UNAVAILABLE…")
}

func TestAPartitionThatStaysOutHoldsUpNoSharedConnection(t *testing.T) {
	atEachLevel(t, gateway.Config{}, func(w *world) {
		healthy, active := w.keyApartFrom("a"), w.active("a")
		c := w.dial().says("INCR a", ":1")
		w.Cut(w.front, active)
		c.failsOften("GET a")
		w.takesAtMost(20*ms, func() {
			c.says("GET a", "-UNAVAILABLE…", "INCR a", "-UNAVAILABLE…", "MSET a 0 "+healthy+" 7", "-UNAVAILABLE…",
				"MGET a "+healthy, "-UNAVAILABLE…", incrBoth(healthy, "a"), "-UNAVAILABLE…", "INCR "+healthy, ":1")
		})
		w.HealAll()
		w.pass(300 * ms)
		c.says("INCR a", ":2")
	})
}

func TestTransactionsThatNeedAPartitionWhichStaysOutAreRefusedAtOnce(t *testing.T) {
	w := newWorld(t, gateway.Config{})
	c, both := w.dial(), "MGET a "+w.keyApartFrom("a")
	c.says(both, "*[_ _]")
	w.machines[0].Process().Kill()
	w.machines[1].Process().Kill()
	c.failsOften(both)
	w.pass(200 * ms)
	w.takesAtMost(20*ms, func() { c.says(both, "-UNAVAILABLE…") })
}

func TestACommandBehindAWriteInDoubtHoldsUpNoSharedConnection(t *testing.T) {
	for name, c := range map[string]struct{ doubtful, behind string }{
		"behind a crossing": {"DEL a FAR", "GET {FAR}other"},
		"a crossing behind": {"INCR a", "MGET a FAR"},
	} {
		t.Run(name, func(t *testing.T) {
			w := newWorld(t, gateway.Config{})
			far := w.keyApartFrom("a")
			behind, conn := strings.ReplaceAll(c.behind, "FAR", far), w.dial().says("DEL a "+far, ":0").says("INCR a", ":1")
			w.Cut(w.front, w.active("a"))
			conn.says(strings.ReplaceAll(c.doubtful, "FAR", far), "-UNKNOWN…")
			w.pass(200 * ms)
			conn.send(behind)
			w.pass(50 * ms)
			w.takesAtMost(20*ms, func() { conn.send("PING").expect("-UNAVAILABLE…", "+PONG") })
			w.After(300*ms, w.HealAll)
			if reply := conn.send(behind).next(); reply.Kind == '-' {
				t.Errorf("alone, it did not wait for the outage's end: %s", reply)
			}
		})
	}
}

// failsOften sends a command several times, a moment apart, and expects each to time out.
func (c *conn) failsOften(command string) {
	c.w.t.Helper()
	const times = 6
	for range times {
		c.send(command)
		c.w.pass(20 * ms)
	}
	c.expect(slices.Repeat([]string{"-UNAVAILABLE…"}, times)...)
}

func TestALoneCallerIsServedAsSoonAsAnOutageEnds(t *testing.T) {
	w := newWorld(t, gateway.Config{})
	c := w.dial().says("INCR a", ":1")
	w.outage(func() { c.failsOften("GET a") })
	active := w.active("a")
	w.Cut(w.front, active)
	c.says("GET a", "-UNAVAILABLE…")
	w.After(300*ms, w.HealAll)
	c.says("INCR a", ":2")
}
