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

// Once it has been handed back, the large write waits for the other client's two, and the pop waits behind it. Refusing it
// then frees the message, whose queue is ready to send the pop.
func TestAPopThatIsRefusedForLackOfMemoryTakesNothing(t *testing.T) {
	t.Parallel()
	refusals := 0
	for fullAt := 200 * ms; fullAt < 700*ms; fullAt += 50 * ms {
		t.Run(fmt.Sprint(fullAt), func(t *testing.T) {
			w := newSerialWorld(t, gateway.Config{BufferBytes: 2 << 20})
			w.ShortIO = 0
			c := w.dial().says("RPUSH {a}jobs job", ":1")
			script := w.dialFrom(w.clients, w.otherGateway()).runLongScript(fullAt + 50*ms)
			c.send("SET {a}big "+strings.Repeat("v", 900<<10), "PUBLISH {a}news hello", "LPOP {a}jobs")
			w.pass(10 * ms)
			other := w.dial().send("INCR {a}other", "INCR {a}other")
			w.pass(fullAt)
			for range 12 {
				w.dial().raw("*2\r\n$4\r\nECHO\r\n$400000\r\n" + strings.Repeat("v", 390_000))
			}
			c.next()
			left := ":0"
			if pop := c.expect(":0").next(); strings.HasPrefix(pop.Text, "UNAVAILABLE Too many replies") {
				left = ":1"
				refusals++
			} else if pop.Text != "job" {
				t.Errorf("the pop got %s", pop)
			}
			script.expect(":1")
			w.pass(time.Second)
			other.expect(":1", ":2").says("LLEN {a}jobs", left)
		})
	}
	if refusals == 0 {
		t.Error("none was refused")
	}
}

func TestKnownIssueAMessageBehindALongScriptIsInDoubt(t *testing.T) {
	w := newWorld(t, gateway.Config{})
	script := w.dial().runLongScript(3 * time.Second)
	reply := w.dial().send("PUBLISH {a}news hello").next()
	known.Issue(t, strings.HasPrefix(reply.Text, "UNKNOWN"), "it got %s", reply)
	script.expect(":1")
}
