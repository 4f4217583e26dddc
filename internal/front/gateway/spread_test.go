package gateway_test

import (
	"slices"
	"strings"
	"testing"
	"time"

	"example.com/baton/internal/front/gateway"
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
