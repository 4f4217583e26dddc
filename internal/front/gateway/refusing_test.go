package gateway_test

import (
	"fmt"
	"strings"
	"testing"
	"time"

	"example.com/baton/internal/front/gateway"
	"example.com/baton/internal/testing/known"
)

// Refusing the first write lets its client's message join the queue, while the other writes have yet to be refused.
func TestAMessageBehindARefusedWriteSendsNoOtherRefusedWrite(t *testing.T) {
	t.Parallel()
	for takes := 1200 * ms; takes < 1700*ms; takes += 100 * ms {
		t.Run(fmt.Sprint(takes), func(t *testing.T) {
			w := newWorld(t, gateway.Config{})
			var conns []*conn
			for range 4 {
				conns = append(conns, w.dial().says("SET {a}count 0", "+OK"))
			}
			script := w.dialFrom(w.clients, w.otherGateway()).runLongScript(takes)
			for _, c := range conns {
				c.send("INCR {a}count", "PUBLISH {a}news hello")
			}
			applied := 0
			for _, c := range conns {
				if reply := c.next(); reply.Kind == ':' {
					applied++
				} else if !strings.HasPrefix(reply.Text, "UNAVAILABLE") {
					t.Errorf("a write got %s", reply)
				}
				c.expect(":0")
			}
			if applied == len(conns) && takes >= 1400*ms {
				t.Error("none was refused")
			}
			script.expect(":1")
			w.pass(time.Second)
			conns[0].says("INCRBY {a}count 0", fmt.Sprint(":", applied))
		})
	}
}

func TestKnownIssueAMessageBehindALongScriptIsInDoubt(t *testing.T) {
	w := newWorld(t, gateway.Config{})
	script := w.dial().runLongScript(3 * time.Second)
	reply := w.dial().send("PUBLISH {a}news hello").next()
	known.Issue(t, strings.HasPrefix(reply.Text, "UNKNOWN"), "it got %s", reply)
	script.expect(":1")
}
