package gateway_test

import (
	"fmt"
	"strconv"
	"testing"
)

// jobs returns a Redis stream beside the far key, with a group "g" and the entry 1-1.
func (w *loanWorld) jobs(name string) string {
	key := w.beside(name)
	w.c.says("XGROUP CREATE "+key+" g 0 MKSTREAM", "+OK", "XADD "+key+" 1-1 job 1", `$"1-1"`)
	return key
}

func takeJob(key string) string { return "XREADGROUP GROUP g ada STREAMS " + key + " >" }

func (w *loanWorld) idleMs(key string) int {
	return must(strconv.Atoi(w.c.send("XPENDING " + key + " g - + 1").next().Parts[0].Parts[2].Text))
}

func TestIdleTimesOfLentKeysCountFromTheCommit(t *testing.T) {
	w := newLoanWorld(t)
	read, again, claimed, swept, aged, old := w.jobs("read"), w.jobs("again"), w.jobs("claimed"), w.jobs("swept"), w.jobs("aged"), w.jobs("old")
	w.c.send(takeJob(again), takeJob(claimed), takeJob(swept), takeJob(aged)).lastOf(4)
	w.exec("INCR a", takeJob(read), "XREADGROUP GROUP g ada STREAMS "+again+" 0", "XCLAIM "+claimed+" g bob 0 1-1", "XAUTOCLAIM "+swept+" g bob 0 0",
		"XCLAIM "+aged+" g bob 0 1-1 IDLE 5000", takeJob(old), "XGROUP CREATECONSUMER "+old+" g bob", "RENAME "+old+" "+w.far)
	for key, want := range map[string]int{read: 0, again: 0, claimed: 0, swept: 0, aged: 5000, w.far: 0} {
		if idle := w.idleMs(key); idle < want || idle > want+50 {
			t.Errorf("the entry of %s has been idle for %d ms, and not about %d", key, idle, want)
		}
	}
	for _, consumer := range w.c.send("XINFO CONSUMERS " + w.far + " g").next().Parts {
		if must(strconv.Atoi(consumer.Parts[5].Text)) > 50 {
			t.Errorf("a consumer is %s", consumer)
		}
	}
}

func TestATransactionReadsAllIdleTimesAtOneMoment(t *testing.T) {
	for _, read := range []string{"XPENDING %s g - + 9", "XPENDING %s g IDLE 100 - + 9", "XPENDING %s g", "XINFO CONSUMERS %s g",
		"XINFO STREAM %s FULL", "DUMP %s", "XCLAIM %s g eve 100 1-1 2-2", "XAUTOCLAIM %s g eve 100 0"} {
		t.Run(read, func(t *testing.T) {
			w := newLoanWorld(t)
			lent := w.jobs("jobs")
			w.c.says(takeJob(lent), "*[…", "XADD "+lent+" 2-2 job 2", `$"2-2"`, "COPY "+lent+" a", ":1")
			const take = "XREADGROUP GROUP g bob STREAMS %s >"
			w.lend("MULTI", "DEL {a}other", fmt.Sprintf(take, "a"), fmt.Sprintf(take, lent), fmt.Sprintf(read, "a"), fmt.Sprintf(read, lent), "EXEC")
			for range 6 {
				w.c.next()
			}
			if got := w.c.next().Parts; got[3].String() != got[4].String() {
				t.Errorf("the home has %s, and the lender %s", got[3], got[4])
			}
		})
	}
}

func TestClaimsAreJudgedAtTheCommitInKeysTooLargeToTravel(t *testing.T) {
	w := newLoanWorld(t)
	lent := w.jobs("jobs")
	w.c.says("COPY "+lent+" a", ":1")
	for _, key := range []string{lent, "a"} {
		for range 9 {
			w.c.says("EVAL redis.call('xadd',KEYS[1],'*','f',string.rep('x',4e6)) 1 "+key, "_")
		}
	}
	w.c.says(takeJob(lent), "*[…", takeJob("a"), "*[…")
	if got := w.exec("XCLAIM a g bob 100 1-1 JUSTID", "XCLAIM "+lent+" g bob 100 1-1 JUSTID"); got != `*[*[$"1-1"] *[$"1-1"]]` {
		t.Errorf("it got %s", got)
	}
}
