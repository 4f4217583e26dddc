package simulation

import (
	"strings"
	"testing"
	"time"
)

func TestANodeIsReadyOnlyOnceItsCopiesHaveCaughtUp(t *testing.T) {
	r := newRun(1, nil)
	shape := shape{Init: threeCopies, node: newShape(r).node, zones: 1}
	shape.Partitions, shape.node.JournalBytes, shape.node.HistoryBudget = 1, 1<<20, 1<<30
	if err := runCluster(r, shape, func(c *cluster) error {
		c.held = true
		s, _ := c.replicas()
		s.end(false)
		c.expect(c.pass(time.Second))
		for range 300 { // for it to catch up on
			c.call(c.active()).send("SET ballast " + strings.Repeat("x", historyValueBytes)).expect("+OK")
		}
		c.world.SocketBytes = min(c.world.SocketBytes, 8<<10) // with the delay below, that takes seconds
		c.world.Slow(c.active().Machine, s.Machine, 10*ms, 0)
		s.start()
		c.expect(c.await("readiness", settleTime, func() bool { return s.node != nil && s.node.Ready() == nil }))
		if !s.memberOf(c.latest.Entries[0]) {
			c.violate("%s is ready, so the next node would be stopped, but it is no member yet", s)
		}
		c.world.Slow(c.active().Machine, s.Machine, 0, 0)
		c.heal()
		c.expect(c.settle())
		c.call(c.active()).send("FLUSHALL").expect("+OK")
		return nil
	}); err != nil {
		t.Error(err)
	}
}
