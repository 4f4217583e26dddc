package gateway_test

import (
	"testing"

	"example.com/baton/internal/front/gateway"
	"example.com/baton/internal/testing/known"
)

func TestKnownIssueContendedTransactionsAreInDoubtIfSyncsTakeMuchOfTheTimeout(t *testing.T) {
	w := newWorld(t, gateway.Config{Timeout: 200 * ms})
	var conns []*conn
	for range 32 {
		conns = append(conns, w.dial().says("DEL a", ":0", "DEL b", ":0"))
	}
	for _, m := range w.machines {
		m.Disk().SyncLatency = 10 * ms
	}
	for _, c := range conns {
		c.send(inMulti("INCR a", "INCR b")...)
	}
	for _, c := range conns {
		c.lastOf(4)
	}
	known.Issue(t, w.Stats().Unknown > 0, "%d of %d got UNKNOWN", w.Stats().Unknown, len(conns))
}
