package gateway_test

import (
	"slices"
	"testing"
	"time"

	"example.com/baton/internal/front/gateway"
)

// journal/bugs/messages-waited-out-an-outage-again-and-again.md
func TestACommandInPartsIsRefusedAtOnceWhileOneOfItsPartitionsStaysOut(t *testing.T) {
	t.Parallel()
	for _, command := range []string{"DBSIZE", "KEYS *", "RANDOMKEY", "PUBSUB NUMSUB a", "FLUSHDB", "FLUSHALL"} {
		t.Run(command, func(t *testing.T) {
			w := newWorld(t, gateway.Config{})
			far := w.keyApartFrom("a")
			c, active := w.dial().says("SET "+far+" 1", "+OK"), w.active("a")
			w.Cut(w.front, active)
			for range 5 {
				c.says("GET a", "-UNAVAILABLE…")
			}
			w.takesAtMost(10*ms, func() { c.says(command, "-UNAVAILABLE…") })
			w.HealAll()
			w.pass(5 * time.Second)
			c.says("GET "+far, `$"1"`)
			if reply := c.send(command).next(); reply.Kind == '-' {
				t.Errorf("after the outage it gets %s", reply)
			}
		})
	}
}

func TestAScanThatRunsOnIntoAPartitionThatStaysOutIsRefusedAtOnce(t *testing.T) {
	w := newManyPartitionsWorld(t)
	c, first := w.dial().says("DBSIZE", ":0"), w.active("{06S}") // whose slot is 0
	w.Cut(w.front, w.machines[(slices.Index(w.machines, first)+1)%len(w.machines)])
	for range 5 {
		c.says("SCAN 0 COUNT 1000", "-UNAVAILABLE…")
	}
	w.takesAtMost(50*ms, func() { c.says("SCAN 0 COUNT 1000", "-UNAVAILABLE…") })
}
