package gateway_test

import (
	"slices"
	"strings"
	"testing"
	"time"

	"example.com/baton/internal/cluster/admin"
	"example.com/baton/internal/format"
	"example.com/baton/internal/front/auth"
	"example.com/baton/internal/front/gateway"
	"example.com/baton/internal/testing/known"
)

// countErrors reads so many replies, and counts those that begin with an error, until the connection ends.
func (c *conn) countErrors(replies int, prefix string) (count int, closed bool) {
	for range replies {
		reply, err := c.receive()
		if err != nil {
			return count, true
		} else if strings.HasPrefix(reply.String(), prefix) {
			count++
		}
	}
	return count, false
}

func TestKnownIssueAConnectionThatHasWrittenIsClosedForMemory(t *testing.T) {
	w := newWorld(t, gateway.Config{BufferBytes: 8 << 20})
	w.ShortIO = 0
	w.dial().says("SET small "+strings.Repeat("v", 900), "+OK")
	writers := w.dialMany(20)
	for _, c := range writers {
		c.says("INCR a", ":…")
		w.pass(10 * ms)
		c.send(slices.Repeat([]string{"GET small"}, 2000)...)
	}
	w.pass(150 * time.Second)
	writers = slices.DeleteFunc(writers, func(c *conn) bool { _, closed := c.countErrors(2000, "-"); return !closed })
	known.Issue(t, len(writers) > 0, "%d of 20 were closed", len(writers))
}

func TestKnownIssueAWriteWhoseLongReplyIsUnreadIsLeftInDoubt(t *testing.T) {
	w := newWorld(t, gateway.Config{BufferBytes: 8 << 20})
	w.dial().says("SET a "+strings.Repeat("v", 1<<19), "+OK")
	c := w.dial().expectingSmallReplies().send(slices.Repeat([]string{"GETEX a PX 900000"}, 60)...)
	w.pass(10 * time.Second)
	doubts, _ := c.countErrors(60, "-UNKNOWN")
	known.Issue(t, doubts > 0, "%d of 60 got UNKNOWN", doubts)
}

func TestKnownIssueATransactionThatWaitsForItsTurnFailsInAShortOutage(t *testing.T) {
	w := newWorld(t, gateway.Config{})
	far := w.keyApartFrom("a")
	rivals := w.dialMany(60)
	rivals[0].says("SADD "+far+" "+strings.Repeat("x", 70<<10), ":1")
	w.slowSyncs(8 * ms)
	var before, after int
	failures := &before
	ended := w.rush(rivals, 6*time.Second, func(_ int, c *conn) {
		failed, _ := c.send(inMulti("INCR a", "SADD "+far+" y")...).countErrors(4, "-UN")
		*failures += failed
	})
	w.pass(3 * time.Second)
	failures = &after
	w.outage(func() { w.pass(1300 * ms) })
	ended()
	known.Issue(t, before == 0 && after > 0, "%d failed before an outage of 1.3 s, and %d from then on", before, after)
}

func TestKnownIssueAtLevel4ABareWriteTears(t *testing.T) {
	w := newWorldAt(t, gateway.Config{}, format.Level4)
	far := w.keyApartFrom("a")
	writer, reader := w.dial().says("MSET a 0 "+far+" 0", "+OK"), w.dialFrom(w.clients, w.otherGateway())
	reader.says("MGET a "+far, `*[$"0" $"0"]`)
	w.Slow(w.front, w.active(far), 100*ms, 0)
	writer.send("MSET a 1 " + far + " 1")
	w.pass(30 * ms)
	got := reader.send("MGET a " + far).next().String()
	known.Issue(t, got == `*[$"1" $"0"]`, "MGET gave %s", got)
}

func TestKnownIssueAnyUserHoldsUpAnUpgrade(t *testing.T) {
	users := must(auth.ParseUsers("guest read pw"))
	w := newWorldAt(t, gateway.Config{Users: func() auth.Users { return users }}, format.Oldest)
	w.dialFrom(w.clients, "n0:7000").says("AUTH guest pw", "+OK", `BATON GATEWAY {"id":"1","name":"x:1"}`, "+…")
	w.pass(2 * time.Second)
	left := w.ask(admin.Request{Op: admin.OpStatus}).(*admin.Status).Upgrade.Left
	known.Issue(t, len(left) > 0, "left to do: %q", left)
}
