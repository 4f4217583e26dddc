package gateway_test

import (
	"strings"
	"testing"
	"time"

	"example.com/baton/internal/format"
)

// The script waits for the write before it, whose link is cut. It is the first on its route, and so passes no window.
func TestALateWriteAcrossPartitionsIsRefusedInACrowd(t *testing.T) {
	r := newRush(t, 16, format.Latest)
	c := r.dialFrom(r.clients, r.fronts[0].Name()+":6379").says("INCR a", ":1")
	active := r.active("a")
	r.start(rushIncrement, 4, phase{0.3, time.Second}, phase{4, 4 * time.Second})
	r.pass(2 * time.Second)
	r.Cut(r.fronts[0], active)
	r.After(1100*ms, func() { r.Heal(r.fronts[0], active) })
	c.send("SET {a}large "+strings.Repeat("x", 33_000), incrBoth("a", "b")).expect("+OK") // which has a window of its own
	for _, m := range r.machines {
		m.Disk().Stall(700 * ms)
	}
	r.takesAtMost(10*ms, func() { c.expect("-UNAVAILABLE Overloaded…") })
}
