package gateway_test

import (
	"fmt"
	"strings"
	"testing"
	"time"

	"example.com/baton/internal/front/gateway"
)

// Go lets each run of a long job take time.
func (d dawdler) Go(f func()) {
	pause := d.w.threadDelay
	d.Process.Go(func() {
		if pause > 0 {
			d.Sleep(pause)
		}
		f()
	})
}

// holdUntilNow gives {a}seats one field that stays, and returns as the others fall due. They are large, so that few take many runs to expire.
func (c *conn) holdUntilNow() {
	const fields, lifetime = 1500, time.Second
	names, value := "", strings.Repeat("v", 60_000)
	c.says("HSET {a}seats kept 1", ":1")
	for i := range fields {
		c.says(fmt.Sprint("HSET {a}seats ", i, " ", value), ":1")
		names += fmt.Sprint(" ", i)
	}
	c.send(fmt.Sprint("HPEXPIRE {a}seats ", lifetime.Milliseconds(), " FIELDS ", fields, names)).next()
	c.w.pass(lifetime)
}

func TestAWriteOutwaitsAnyNumberOfDueFieldsAndOthersPassIt(t *testing.T) {
	for command, reply := range map[string]string{"DEL {a}seats": ":1", "SET {a}seats v": "+OK"} {
		t.Run(command[:3], func(t *testing.T) {
			w := newWorld(t, gateway.Config{})
			c, other := w.dial(), w.dial()
			c.holdUntilNow()
			w.threadDelay = 150 * ms
			began := w.Now()
			c.send(command, "INCR {a}after")
			for i := 1; w.Now()-began < gateway.DefaultTimeout; i++ {
				other.says("INCR {a}count", fmt.Sprint(":", i))
				w.pass(50 * ms)
			}
			c.expect(reply, ":1")
			if took := w.Now() - began; took < gateway.DefaultTimeout*5/4 {
				t.Errorf("the fields had all gone in %v, so this shows nothing", took)
			}
		})
	}
}
