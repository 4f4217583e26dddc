package simulation

import (
	"strings"
	"testing"
	"time"

	"example.com/baton/internal/cluster/admin"
)

// contend has each caller send one transaction on the same keys of two partitions. It returns how many got an error.
func contend(callers []*caller, meanwhile func()) (failed int) {
	for _, k := range callers {
		k.send("MULTI", "INCR a", "INCR b", "EXEC")
	}
	meanwhile()
	for _, k := range callers {
		if strings.HasPrefix(k.expect("+OK", "+QUEUED", "+QUEUED").next().String(), "-") {
			failed++
		}
	}
	return failed
}

func TestContendingTransactionsOutlastAShortRestart(t *testing.T) {
	play(t, admin.Init{Nodes: 3, Partitions: 2, Copies: 3, MinCopies: 2}, func(c *cluster) {
		c.shape.gateway.Crossings = true
		c.addGateway("g")
		for _, s := range c.servers {
			s.Disk().SyncLatency = 8 * ms
		}
		c.expect(c.pass(time.Second))
		callers := make([]*caller, 32)
		for i := range callers {
			callers[i] = c.callAddr(c.relays[0].addr)
		}
		began := c.world.Now()
		if failed := contend(callers, func() {}); failed > 0 {
			c.violate("%d transactions failed with no fault", failed)
		}
		usual := c.world.Now() - began
		cutAllPower(c, nil)
		failed := contend(callers, func() {
			c.expect(c.pass(500 * ms))
			c.heal()
		})
		if failed > 0 {
			c.violate("%d of %d failed, and with no fault all are done in %v", failed, len(callers), usual)
		}
		c.expect(c.settle())
		for _, k := range callers { // behind any that is still in doubt
			k.send("DEL a", "DEL b").expect(":", ":")
		}
	})
}

func TestALargeBacklogOfContendingTransactionsIsServed(t *testing.T) {
	play(t, admin.Init{Nodes: 3, Partitions: 2, Copies: 3, MinCopies: 2}, func(c *cluster) {
		c.shape.gateway.Crossings = true
		c.addGateway("g")
		for _, s := range c.servers {
			s.Disk().SyncLatency = 8 * ms
		}
		c.expect(c.pass(time.Second))
		callers := make([]*caller, 150)
		for i := range callers {
			callers[i] = c.callAddr(c.relays[0].addr)
		}
		if failed := contend(callers, func() {}); failed > 0 {
			c.violate("%d of %d failed with no fault", failed, len(callers))
		}
		c.expect(c.pass(10 * time.Second))
		callers[0].send("DEL a", "DEL b").expect(":", ":")
	})
}
