package gateway_test

import (
	"fmt"
	"strings"
	"testing"
	"time"

	"example.com/baton/internal/front/gateway"
)

func TestASurgeOverManyPartitionsLeavesNoWriteInDoubt(t *testing.T) {
	t.Parallel()
	for name, c := range map[string]struct {
		command              string
		clients, keys, bytes int
	}{
		"crossings": {"MSETNX", 300, 2, 150_000}, "in parts": {"MSET", 300, 100, 3000}, "light writes": {"MSET", 2500, 1, 30_000},
	} {
		t.Run(name, func(t *testing.T) {
			w := newWorld(t, gateway.Config{RefuseAfter: gateway.DefaultRefuseAfter})
			w.wipe()
			w.found(256)
			w.restartGateway(w.config.Nodes...)
			w.ShortIO = 0
			w.dial().says(numbered("DEL", " k%d", 2000), ":0") // which opens the ids
			for _, m := range w.machines {
				w.Slow(w.front, m, 25*ms, 0) // which takes 10 MB a second
			}
			left, replies, value := c.clients, map[string]int{}, strings.Repeat("v", c.bytes)
			var crowd []*conn
			for range c.clients {
				crowd = append(crowd, w.dial())
			}
			for i, conn := range crowd {
				w.clients.Go(func() {
					reply, _ := conn.send(numbered(c.command, fmt.Sprint(" page", i, ":%d ", value), c.keys)).receive()
					code, _, _ := strings.Cut(reply.Text, " ")
					replies[code]++
					left--
				})
			}
			done := map[string]string{"MSET": "OK", "MSETNX": "1"}[c.command]
			if w.await(func() bool { return left == 0 }); replies[done] == 0 || replies[done]+replies["UNAVAILABLE"] != c.clients {
				t.Errorf("they got %v", replies)
			}
		})
	}
}

func TestALongCommandThatCannotBeCancelledLeavesNoTransactionInDoubt(t *testing.T) {
	t.Parallel()
	for lead := time.Duration(0); lead < 24*ms; lead += 3 * ms { // so that it begins at each step of the first ones
		t.Run(fmt.Sprint(lead), func(t *testing.T) {
			w := newWorld(t, gateway.Config{})
			b, c := newBystanders(w), w.dialer("a")().says("SADD {a}set x y", ":2")
			b.start(10, 0)
			w.pass(lead)
			w.dawdle = 3 * time.Second
			c.send("SRANDMEMBER {a}set -100000")
			w.await(func() bool { return w.dawdle == 0 })
			b.start(20, 140*ms)
			c.expect("*[…")
			b.check()
		})
	}
}

func TestASurgeOfScriptsOnAWorkerLeavesNoTransactionInDoubt(t *testing.T) {
	t.Parallel()
	const script = "EVAL for~i=1,5000~do~end~redis.call('SRANDMEMBER',KEYS[1])~return~redis.call('INCR',KEYS[2]) 2 {a}set {b}cart"
	for _, takes := range []time.Duration{2 * ms, 5 * ms, 15 * ms} {
		t.Run(takes.String(), func(t *testing.T) {
			w := newWorld(t, gateway.Config{RefuseAfter: gateway.DefaultRefuseAfter})
			w.dial().says("SADD {a}set x y", ":2")
			crowd, replies := make([]*conn, 1000), map[string]int{}
			for i := range crowd {
				crowd[i] = w.dial()
			}
			w.dawdleEach = takes
			for i, c := range crowd {
				c.send(fmt.Sprint(script, i))
			}
			for _, c := range crowd {
				code, _, _ := strings.Cut(c.next().String(), " ")
				replies[code]++
			}
			if served := replies[":1"]; served < int(gateway.DefaultTimeout/takes/3) || served+replies["-UNAVAILABLE"] != len(crowd) {
				t.Errorf("they got %v", replies)
			}
		})
	}
}
