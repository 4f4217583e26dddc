package gateway_test

import (
	"slices"
	"strings"
	"testing"
	"time"

	"example.com/baton/internal/front/gateway"
)

// Stock clients send a whole pipeline again if their connection is closed, so one that has written must stay open.

// expectingSmallReplies lets a client start far more reads than its large replies have room for.
func (c *conn) expectingSmallReplies() *conn {
	for range 100 {
		c.says("GET small", "_")
	}
	return c
}

// countDropped reads so many replies, each of which must be the value or else an error with that prefix.
func (c *conn) countDropped(t *testing.T, replies int, value, prefix string) (dropped int) {
	for range replies {
		switch reply := c.next().String(); {
		case strings.HasPrefix(reply, prefix):
			dropped++
		case reply != `$"`+value+`"`:
			t.Fatalf("it got %.100s", reply)
		}
	}
	return dropped
}

func TestAClientThatHasWrittenLosesLongRepliesAndNotItsConnection(t *testing.T) {
	for command, prefix := range map[string]string{"GET a": "-UNAVAILABLE", "GETEX a PX 900000": "-UNKNOWN"} {
		t.Run(command, func(t *testing.T) {
			w, value := newWorld(t, gateway.Config{BufferBytes: 8 << 20}), strings.Repeat("v", 1<<19)
			c, greedy := w.dial().says("SET a "+value, "+OK"), w.dial().expectingSmallReplies()
			greedy.send(slices.Concat([]string{"INCR n"}, slices.Repeat([]string{command}, 60), []string{"INCR n"})...)
			w.pass(10 * time.Second)
			if c.says("GET a", `$"vvv…`); w.Stats().BufferBytes > 8<<20 {
				t.Errorf("%+v", w.Stats())
			}
			if dropped := greedy.expect(":1").countDropped(t, 60, value, prefix); dropped == 0 {
				t.Error("no reply was dropped")
			}
			greedy.expect(":2").says("GET n", `$"2"`)
		})
	}
}

func TestRepliesThatHaveBegunToLeaveStayWithinTheBudget(t *testing.T) {
	w, value := newWorld(t, gateway.Config{BufferBytes: 8 << 20}), strings.Repeat("v", 2<<20)
	c, stalled := w.dial().says("SET a "+value, "+OK"), []*conn{}
	for range 20 {
		stalled = append(stalled, w.dial().send("INCR {a}n", "GET a"))
		w.pass(200 * ms)
	}
	if c.says("GET {a}n", `$"20"`); w.Stats().BufferBytes > 12<<20 {
		t.Errorf("%+v", w.Stats())
	}
	for _, s := range stalled {
		s.expect(":…").countDropped(t, 1, value, "-UNAVAILABLE")
	}
	w.pass(2 * time.Second)
	c.says("GET a", `$"vvv…`)
}

func TestRepliesAreDroppedOnBothSidesOfAnElement(t *testing.T) {
	w, value := newWorld(t, gateway.Config{BufferBytes: 8 << 20}), strings.Repeat("v", 1<<19)
	c := w.dial().says("SET a "+value, "+OK", "RPUSH {a}q job", ":1").expectingSmallReplies()
	reads := slices.Repeat([]string{"GET a"}, 12)
	c.send(slices.Concat(reads, []string{"LPOP {a}q"}, reads, reads)...)
	w.pass(10 * time.Second)
	before := c.countDropped(t, 12, value, "-UNAVAILABLE")
	if after := c.expect(`$"job"`).countDropped(t, 24, value, "-UNAVAILABLE"); before+after == 0 {
		t.Error("no reply was dropped")
	}
	c.says("PING", "+PONG")
}

// The client has had a part of the output, so a successor must make the same bytes.
func TestATrailHasTheErrorsThatStandForDroppedReplies(t *testing.T) {
	k := newKeeper()
	w, value := newWorld(t, gateway.Config{BufferBytes: 4 << 20, Keeper: k}), strings.Repeat("v", 1<<17)
	c := w.dial().says("SET a "+value, "+OK", "LPOP q", "_").expectingSmallReplies()
	c.send(slices.Repeat([]string{"GET a"}, 80)...)
	w.pass(10 * time.Second)
	logged := 0
	for _, reply := range k.Remains(0, k.read, k.written).Replies {
		if reply[0] == '-' {
			logged++
		}
	}
	if dropped := c.countDropped(t, 80, value, "-UNAVAILABLE"); dropped == 0 || dropped != logged {
		t.Errorf("%d replies were dropped, and the trail had %d errors", dropped, logged)
	}
}
