package gateway_test

import (
	"fmt"
	"strings"
	"testing"
	"time"

	"example.com/baton/internal/front/gateway"
)

// Refusing the first write lets its client's message join the queue, while the other writes have yet to be refused.
func TestAMessageBehindARefusedWriteSendsNoOtherRefusedWrite(t *testing.T) {
	t.Parallel()
	for takes := 1200 * ms; takes < 1700*ms; takes += 100 * ms {
		t.Run(fmt.Sprint(takes), func(t *testing.T) {
			w := newWorld(t, gateway.Config{})
			subscriber := w.dial().says("SUBSCRIBE {a}news", "*[…")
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
				if reply := c.next(); reply.String() == ":1" {
					subscriber.expect(`*[$"message" $"{a}news" $"hello"]`)
				} else if !strings.HasPrefix(reply.Text, "UNAVAILABLE") || applied == len(conns) {
					t.Errorf("a message got %s", reply)
				}
			}
			if applied == len(conns) && takes >= 1400*ms {
				t.Error("none was refused")
			}
			script.expect(":1")
			w.pass(time.Second)
			conns[0].says("INCRBY {a}count 0", fmt.Sprint(":", applied), "PUBLISH {a}news end", ":1")
			subscriber.expect(`*[$"message" $"{a}news" $"end"]`)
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

func TestAMessageBehindALongScriptIsHeardOrRefused(t *testing.T) {
	t.Parallel()
	for _, how := range []string{"same gateway", "other gateway", "same gateway, reset", "other gateway, reset"} {
		t.Run(how, func(t *testing.T) {
			w := newWorld(t, gateway.Config{})
			active, addr := w.active("a"), plainAddr
			if strings.HasPrefix(how, "other") {
				addr = w.otherGateway()
			}
			subscriber := w.dial().says("SUBSCRIBE {a}news", "*[…")
			writer := w.dial().says("SET {a}count 0", "+OK")
			script := w.dialFrom(w.clients, addr).runLongScript(3 * time.Second)
			writer.send("INCR {a}count")
			var publishers []*conn
			for i := range 10 {
				publishers = append(publishers, w.dial().send(fmt.Sprint("PUBLISH {a}news ", i)))
				if w.pass(10 * ms); i == 0 && strings.HasSuffix(how, "reset") {
					resetLinks(active.Process())
				}
				w.pass(280 * ms)
			}
			script.expect(":1")
			var published []string
			for i, c := range publishers {
				if reply := c.next(); reply.Kind == ':' {
					published = append(published, fmt.Sprint(i))
				} else if !strings.HasPrefix(reply.Text, "UNAVAILABLE") {
					t.Errorf("message %d got %s", i, reply)
				}
			}
			if len(published) == 0 || len(published) == len(publishers) {
				t.Errorf("%v were published, and only the late ones should be", published)
			}
			writer.expect("-UNAVAILABLE…").says("GET {a}count", `$"0"`, "PUBLISH {a}news end", ":1")
			for _, message := range append(published, "end") {
				subscriber.expect(fmt.Sprintf(`*[$"message" $"{a}news" $%q]`, message))
			}
		})
	}
}

func TestAMessageThatAnOutageKeptFromBeingSentIsRefused(t *testing.T) {
	w := newWorld(t, gateway.Config{})
	subscriber := w.dial().says("SUBSCRIBE a", "*[…")
	c := w.dial().says("SET a 1", "+OK")
	for _, m := range w.machines {
		m.Process().Pause()
	}
	c.says("SET a 2", "-UNKNOWN…").says("PUBLISH a refused", "-UNAVAILABLE…")
	for _, m := range w.machines {
		m.Process().Resume()
	}
	w.settle()
	c.says("PUBLISH a heard", ":1")
	subscriber.expect(`*[$"message" $"a" $"heard"]`)
}

func TestATransactionsMessagePassesALongScriptAtItsHome(t *testing.T) {
	w := newWorld(t, gateway.Config{})
	subscriber := w.dial().says("SUBSCRIBE {a}news", "*[…")
	script := w.dial().runLongScript(3 * time.Second)
	for _, writes := range [][]string{{"INCR b"}, {"INCR b", "INCR c"}} {
		commands := inMulti(append(writes, "PUBLISH {a}news hello")...)
		if reply := w.dial().send(commands...).lastOf(len(commands)).String(); !strings.HasPrefix(reply, "*") || !strings.HasSuffix(reply, " :1]") {
			t.Errorf("%v got %s", commands, reply)
		}
	}
	script.expect(":1")
	w.restartAll()
	w.dial().send("PUBLISH {a}news end").next()
	subscriber.expect(`*[$"message" $"{a}news" $"hello"]`, `*[$"message" $"{a}news" $"hello"]`, `*[$"message" $"{a}news" $"end"]`)
}

func TestATransactionLearnsOfItsMessageDuringALongScriptThatFollowsIt(t *testing.T) {
	w := newWorld(t, gateway.Config{})
	publisher, script := w.dial(), w.dial().says("SADD {a}set x y", ":2")
	commands := inMulti("INCR {a}n", "PUBLISH b hello")
	publisher.send(commands...).lastOf(len(commands)) // so that the node's courier has its links and id
	w.Slow(w.active("a"), w.front, 20*ms, 0)
	publisher.send(commands...)
	w.pass(15 * ms)
	w.dawdle = 3 * time.Second
	script.send(longScript)
	publisher.expect("+OK", "+QUEUED", "+QUEUED", "*[:2 :0]")
	script.expect(":…")
}
