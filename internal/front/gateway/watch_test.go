package gateway_test

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"example.com/baton/internal/front/gateway"
)

func TestAReadDoesNotPassTheWatchBeforeIt(t *testing.T) {
	w := newWorld(t, gateway.Config{})
	stock, guard := w.keyApartFrom("version"), w.active("version")
	stocks, versions := w.dialer(stock)(), w.dialer("version")()
	c := w.dial().says("SET "+stock+" 100", "+OK")
	w.Slow(w.front, guard, 100*ms, 0)
	c.send("WATCH version", "GET "+stock)
	w.pass(10 * ms)
	stocks.says("DECR "+stock, ":99")
	versions.says("INCR version", ":1")
	c.expect("+OK", `$"99"`)
}

func TestAReadOnANodeDoesNotPassAForwardedWatch(t *testing.T) {
	w := newWorld(t, gateway.Config{})
	stock, guard := w.keyApartFrom("version"), w.active("version")
	c, other := w.dialer(stock)(), w.dialer(stock)()
	c.says("SET "+stock+" 100", "+OK", "SET version 0", "+OK").says("WATCH {"+stock+"}x", "+OK") // so it is not redirected
	guard.Process().Pause()
	c.send("WATCH version", "GET "+stock)
	w.pass(5 * ms)
	other.send("DECR " + stock)
	w.pass(5 * ms)
	guard.Process().Resume()
	other.expect(":99")
	c.expect("+OK", `$"99"`)
}

func TestAValueFromAnotherPartitionKeepsAFailedWatch(t *testing.T) {
	for _, read := range []string{"GET a", "EVAL return~redis.call('get',KEYS[1]) 1 a"} {
		t.Run(read[:4], func(t *testing.T) {
			w := newWorld(t, gateway.Config{})
			b := w.keyApartFrom("a")
			c := w.dial().says("SET a 100", "+OK")
			w.Cut(w.front, w.active(b))
			c.send("WATCH a " + b)
			w.pass(500 * ms) // or a script would be due as soon as the WATCH is
			c.send(read).expect("-UNAVAILABLE…", `$"100"`)
			w.HealAll()
			w.pass(time.Second)
			c.says("MULTI", "+OK", "SET a 99", "+QUEUED", "EXEC", "N")
		})
	}
}

func TestUnwatchEndsAForwardedWatchThatFailed(t *testing.T) {
	w := newWorld(t, gateway.Config{})
	there := w.keyApartFrom("here")
	c := w.dialer("here")().says("SET here 1", "+OK", "SET "+there+" 1", "+OK").says("WATCH here", "+OK")
	c.says(numbered("WATCH", " {"+there+"}%d", 1025), "-ERR…", "GET "+there, `$"1"`).says("UNWATCH", "+OK")
	c.says("SET here 2", "+OK", "MULTI", "+OK", "INCR "+there, "+QUEUED", "EXEC", "*[:2]")
}

func TestPipelinedWatchesDoNotTakeOneTimeoutAfterAnother(t *testing.T) {
	for between, most := range map[string]time.Duration{"WATCH": gateway.DefaultTimeout, "GET": gateway.DefaultTimeout * (10 + partitions) / 10} {
		t.Run(between, func(t *testing.T) {
			w := newWorld(t, gateway.Config{})
			var commands []string
			for i := range 20 {
				commands = append(commands, fmt.Sprint("WATCH k", i), fmt.Sprint(between, " k", i))
			}
			w.outage(func() {
				w.takesAtMost(most+10*ms, func() { w.dial().send(commands...).expect(slices.Repeat([]string{"-UNAVAILABLE…"}, 40)...) })
			})
		})
	}
}
