package gateway_test

import (
	"slices"
	"strings"
	"testing"
	"time"

	"example.com/baton/internal/front/gateway"
	"example.com/baton/internal/testing/known"
)

func TestABareCommandPastATransactionsLimitsStillRuns(t *testing.T) {
	w := newWorld(t, gateway.Config{Timeout: 10 * time.Second})
	c := w.dial().says(numbered("MSET", " k%d v", 20_000), "+OK", numbered("EXISTS", " k%d", 16_000), ":16000")
	c.says(numbered("EXISTS", " k%d", 20_000), ":20000", numbered("DEL", " k%d", 20_000), ":20000")
	c.says("MSET a 1 b", "-ERR wrong number…", "EXISTS a b", ":0")
	keys := []string{"a", "b", "c", "d", "e"}
	for _, key := range keys {
		c.says("SETRANGE "+key+" 11999999 x", ":12000000")
	}
	if reply := c.send("MGET " + strings.Join(keys, " ")).next(); len(reply.Parts) != len(keys) {
		t.Errorf("60 MB of values gave %.100s", reply)
	}
	c.says("DEL "+strings.Join(keys, " "), ":5")
}

func TestBareWritesOfTheSameKeysDoNotWaitForEachOther(t *testing.T) {
	w := newWorld(t, gateway.Config{})
	var conns []*conn
	for range 400 {
		conns = append(conns, w.dial())
	}
	w.takesAtMost(gateway.DefaultTimeout/8, func() {
		for _, c := range conns {
			c.send("DEL home menu top")
		}
		for _, c := range conns {
			c.expect(":0")
		}
	})
}

func TestABlockingPopDoesNotRestartAPipelinesTimeForAtomicReads(t *testing.T) {
	w := newLoanWorld(t)
	const pops, reads = 40, 20
	w.c.says(numbered("RPUSH jobs", " %d", pops), ":40")
	for _, m := range w.machines {
		w.Slow(w.front, m, 2*ms, 0)
	}
	round := append([]string{"BLPOP jobs 1"}, slices.Repeat([]string{"MGET a " + w.far}, reads)...)
	w.takesAtMost(gateway.DefaultTimeout, func() { w.c.sendAll(slices.Repeat(round, pops)).lastOf(pops * len(round)) })
	w.c.says("LLEN jobs", ":0")
}

func TestKnownIssueABareWriteIsNotAtomic(t *testing.T) {
	w := newLoanWorld(t)
	w.c.says("MSET a 0 "+w.far+" 0", "+OK")
	w.Slow(w.front, w.lender, 200*ms, 0)
	writer := w.dial().send("MSET a 1 " + w.far + " 1")
	w.pass(50 * ms)
	parts := w.c.send(inMulti("INCR {a}reads", "MGET a "+w.far)...).lastOf(4).Parts[1].Parts
	writer.expect("+OK")
	known.Issue(t, parts[0].Text != parts[1].Text, "a transaction saw %v", parts)
}

func TestKnownIssueABareCommandInALongPipelineIsNotAtomic(t *testing.T) {
	w := newLoanWorld(t)
	const count = 3000
	writer := w.dial().sendAll(slices.Repeat([]string{incrBoth("a", w.far)}, count))
	w.Slow(w.front, w.lender, 5*ms, 0)
	w.c.sendAll(slices.Repeat([]string{"MGET a " + w.far}, count))
	torn := 0
	for range count {
		if parts := w.c.next().Parts; parts[0].Text != parts[1].Text {
			torn++
		}
	}
	writer.lastOf(count)
	known.Issue(t, torn > 0, "%d of %d saw half of a transaction", torn, count)
}
