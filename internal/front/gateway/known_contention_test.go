package gateway_test

import (
	"strings"
	"testing"
	"time"

	"example.com/baton/internal/front/gateway"
	"example.com/baton/internal/testing/known"
)

func TestKnownIssueSteadyContentionLetsFewTransactionsCommit(t *testing.T) {
	const sync, gap, length = 60 * ms, 80 * ms, 24 * time.Second
	w := newWorld(t, gateway.Config{})
	conns := make([]*conn, length/gap)
	for i := range conns {
		conns[i] = w.dial().says("DEL a", ":0", "DEL b", ":0")
	}
	for _, m := range w.machines {
		m.Disk().SyncLatency = sync
	}
	commits := func(conns []*conn) (n int) {
		for _, c := range conns {
			c.send(incrBoth("a", "b"))
			w.pass(length / time.Duration(len(conns)))
		}
		for _, c := range conns {
			if strings.HasPrefix(c.next().String(), "*") {
				n++
			}
		}
		return n
	}
	few := len(conns) / 4
	calm, crowded := commits(conns[:few]), commits(conns)
	known.Issue(t, crowded < calm, "%d of %d committed, and %d of %d in as long", calm, few, crowded, len(conns))
}
