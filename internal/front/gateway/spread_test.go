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
	c := w.dial().says(numbered("MSET", " k%d v", 20_000), "+OK", numbered("EXISTS", " k%d", 16_000), ":16000", numbered("DEL", " k%d", 20_000), ":20000")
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
