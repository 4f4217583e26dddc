package gateway_test

import (
	"fmt"
	"strings"
	"testing"
	"time"

	"example.com/baton/internal/front/gateway"
	"example.com/baton/internal/testing/known"
)

func TestContendedTransactionsAreNotInDoubtIfSyncsTakeMuchOfTheTimeout(t *testing.T) {
	for _, c := range []struct {
		timeout, sync time.Duration
		clients       int
	}{{200 * ms, 10 * ms, 32}, {gateway.DefaultTimeout, 30 * ms, 128}, {gateway.DefaultTimeout, 60 * ms, 128}, {gateway.DefaultTimeout, 180 * ms, 32}} {
		t.Run(fmt.Sprint(c.sync, " of ", c.timeout), func(t *testing.T) {
			w := newWorld(t, gateway.Config{Timeout: c.timeout})
			var conns []*conn
			for range c.clients {
				conns = append(conns, w.dial().says("DEL a", ":0", "DEL b", ":0"))
			}
			for _, m := range w.machines {
				m.Disk().SyncLatency = c.sync
			}
			for range 3 {
				for _, conn := range conns {
					conn.send(inMulti("INCR a", "INCR b")...)
				}
				for _, conn := range conns {
					conn.lastOf(4)
				}
			}
			if saved := conns[0].send("GET a").next(); w.Stats().Unknown > 0 || !strings.HasPrefix(saved.String(), "$") {
				t.Errorf("%d got UNKNOWN, and %s were saved", w.Stats().Unknown, saved)
			}
		})
	}
}

func TestKnownIssueATransactionWhoseSavesOutlastTheTimeoutIsInDoubt(t *testing.T) {
	w := newWorld(t, gateway.Config{})
	c := w.dial().says(incrBoth("a", "b"), "*[:1 :1]")
	for _, m := range w.machines {
		m.Disk().SyncLatency = 400 * ms
	}
	reply := c.send(incrBoth("a", "b")).next()
	known.Issue(t, strings.HasPrefix(reply.Text, "UNKNOWN"), "it got %s", reply)
}
