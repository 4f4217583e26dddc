package gateway_test

import (
	"fmt"
	"slices"
	"strconv"
	"strings"
	"testing"
	"time"

	"example.com/baton/internal/cluster/admin"
	"example.com/baton/internal/cluster/partmap"
	"example.com/baton/internal/front/resp"
	"example.com/baton/internal/testing/known"
	"example.com/baton/internal/testing/simhost"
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

// enlarge makes Redis streams too large to travel.
func (w *loanWorld) enlarge(keys ...string) {
	for _, key := range keys {
		for range 9 {
			w.c.says("EVAL redis.call('xadd',KEYS[1],'*','f',string.rep('x',4e6)) 1 "+key, "_")
		}
	}
}

func TestClaimsAreJudgedAtTheCommitInKeysTooLargeToTravel(t *testing.T) {
	w := newLoanWorld(t)
	lent := w.jobs("jobs")
	w.c.says("COPY "+lent+" a", ":1")
	w.enlarge(lent, "a")
	w.c.says(takeJob(lent), "*[…", takeJob("a"), "*[…")
	if got := w.exec("XCLAIM a g bob 100 1-1 JUSTID", "XCLAIM "+lent+" g bob 100 1-1 JUSTID"); got != `*[*[$"1-1"] *[$"1-1"]]` {
		t.Errorf("it got %s", got)
	}
}

// lag makes the time of a key's partition about 40 ms late: its active's heir counts on from a record that was.
func (w *loanWorld) lag(key string) {
	old := w.active(key)
	w.allBut(old, func(m *simhost.Machine) { w.Slow(old, m, 40*ms, 0) })
	w.c.says("SET {"+key+"}late 0", "+OK")
	old.Process().Kill()
	w.allBut(old, func(m *simhost.Machine) { w.Slow(old, m, 0, 0) })
	w.c.says("DEL {"+key+"}late", ":1")
}

// eitherLags runs a test once with a home whose time lags, and once with such a lender.
func eitherLags(t *testing.T, test func(t *testing.T, w *loanWorld, late, other string)) {
	for i, name := range []string{"home", "lender"} {
		t.Run(name, func(t *testing.T) {
			w := newLoanWorld(t)
			keys := []string{"a", w.far}
			w.lag(keys[i])
			test(t, w, keys[i], keys[1-i])
		})
	}
}

// timeUs returns the TIME of a script on some keys, which does something else first.
func (w *loanWorld) timeUs(eval, first string, keys ...string) int {
	script := first + "local~t=redis.call('time')~return~t[1]*1e6+t[2]"
	return must(strconv.Atoi(w.c.send(fmt.Sprint(eval, " ", script, " ", len(keys), " ", strings.Join(keys, " "))).next().Text))
}

func TestTimeGoesOnAcrossPartitions(t *testing.T) {
	eitherLags(t, func(t *testing.T, w *loanWorld, _, _ string) {
		last := 0
		for _, kind := range [][2]string{{"EVAL", "redis.call('incr',KEYS[#KEYS])~"}, {"EVAL_RO", ""}, {"EVAL_RO", "for~i=1,1e6~do~end~"}} {
			for _, keys := range [][]string{{w.far}, {"a", w.far}, {w.far}, {"a", w.far}, {"a"}, {"a", w.far}, {w.far}} {
				now := w.timeUs(kind[0], kind[1], keys...)
				if now <= last {
					t.Errorf("%s on %s went back by %d us", kind, keys, last-now)
				}
				last = now
			}
		}
	})
}

// slowNodes delays all messages between nodes, but for those among some.
func (w *loanWorld) slowNodes(by time.Duration, spared ...*simhost.Machine) {
	for _, from := range w.machines {
		w.allBut(from, func(to *simhost.Machine) {
			if !slices.Contains(spared, from) || !slices.Contains(spared, to) {
				w.Slow(from, to, by, 0)
			}
		})
	}
}

// lifeOfRenamed returns how long a key lives that is given 500 ms, and is renamed while nodes are slow.
func (w *loanWorld) lifeOfRenamed(from, to string, spared ...*simhost.Machine) time.Duration {
	w.c.says(incrBoth("a", w.far), "*[:1 :1]")
	began := w.Now()
	w.c.says("SET "+from+" ada PX 500", "+OK")
	w.slowNodes(40*ms, spared...)
	w.c.says("RENAME "+from+" "+to, "+OK")
	w.slowNodes(0)
	for w.c.send("EXISTS "+to).next().Text == "1" {
		w.pass(ms)
	}
	return w.Now() - began
}

// gain puts a node's clock ahead of the others', by running it 5% fast for a while.
func (w *loanWorld) gain(m *simhost.Machine, span time.Duration) {
	m.SetClockRate(1.05)
	w.pass(span)
	m.SetClockRate(1)
}

func TestARenamedKeyKeepsItsLifeWhenItsLoanIsSlow(t *testing.T) {
	check := func(t *testing.T, lived time.Duration) {
		if lived < 492*ms || lived > 515*ms { // correction may take 1.5%
			t.Errorf("a key that was given 500 ms lived %v", lived)
		}
	}
	eitherLags(t, func(t *testing.T, w *loanWorld, late, other string) { check(t, w.lifeOfRenamed(late, other)) })
	w := newLoanWorld(t)
	w.gain(w.lender, time.Second)
	check(t, w.lifeOfRenamed("a", w.far, w.home, w.lender))
}

func TestKnownIssueASlowLinkHidesThatClocksDiffer(t *testing.T) {
	w := newLoanWorld(t)
	w.gain(w.lender, time.Second)
	lived := w.lifeOfRenamed("a", w.far)
	known.Issue(t, lived < 492*ms, "a key that was given 500 ms lived %v", lived)
}

func TestTimeGoesOnWhenAPartitionMovesAfterHearingALaterOne(t *testing.T) {
	w := newLoanWorld(t)
	moveHome := func(to *simhost.Machine) {
		w.ask(admin.Request{Op: admin.OpMove, Partition: resp.Slot([]byte("a")) * partitions / partmap.Slots, Node: to.Name()})
		for direct := w.dialFrom(w.clients, to.Name()+":7000"); strings.HasPrefix(direct.send("GET a").next().String(), "-"); {
			w.pass(ms)
		}
	}
	w.Slow(w.home, w.lender, 80*ms, 0)
	w.c.says("SET a 0", "+OK")
	w.Slow(w.home, w.lender, 0, 0)
	moveHome(w.lender)
	w.timeUs("EVAL", "", w.far)
	before := w.timeUs("EVAL", "", "a", w.far)
	moveHome(w.home)
	if after := w.timeUs("EVAL", "", "a"); after <= before {
		t.Errorf("it went back by %d us", before-after)
	}
}

func TestKnownIssueTimeGoesBackBetweenClocksThatAreFarApart(t *testing.T) {
	w := newLoanWorld(t)
	w.gain(w.lender, 20*time.Second)
	first, second := w.timeUs("EVAL", "", w.far), w.timeUs("EVAL", "", "a", w.far)
	third := w.timeUs("EVAL", "", "a")
	known.Issue(t, second <= first || third <= second, "TIME gave %d, %d and %d", first, second, third)
}

func TestKnownIssueALentKeysNewIDHasTheTimeOfItsLoan(t *testing.T) {
	w := newLoanWorld(t)
	ids := strings.Fields(strings.Trim(w.exec("XADD a * f 1", "XADD "+w.far+" * f 1"), "*[]"))
	known.Issue(t, ids[0] != ids[1], "one transaction made the ids %s", ids)
}

func TestAScriptKeepsIdleTimesByTheirOwnPartitionsTime(t *testing.T) {
	eitherLags(t, func(t *testing.T, w *loanWorld, _, _ string) {
		jobs := w.jobs("jobs")
		script := func(call string) string { return "EVAL return~redis.call(" + call + " 2 a " + jobs }
		w.c.says(incrBoth("a", w.far), "*[:1 :1]", "XCLAIM "+jobs+" g ada 0 1-1 FORCE IDLE 1000", "*[…")
		read := must(strconv.Atoi(w.c.send(script("'xpending',KEYS[2],'g','-','+',1)[1][3]")).next().Text))
		w.c.says(script("'xclaim',KEYS[2],'g','bob',0,'1-1','idle',1000)"), "*[…")
		if written := w.idleMs(jobs); min(read, written) < 999 || max(read, written) > 1025 {
			t.Errorf("an idle time of 1000 ms was read as %d, and written as %d", read, written)
		}
	})
}

// busyJobs makes two Redis streams that are too large to travel, whose entries keep passing an idle time of a minute.
func (w *loanWorld) busyJobs() (lent string) {
	lent = w.jobs("jobs")
	w.c.says("EVAL for~i=2,6000~do~redis.call('xadd',KEYS[1],i,'f',1)~redis.call('xclaim',KEYS[1],'g','ada',0,i,'force','idle',60000-5*i)~end 1 "+lent, "_")
	w.c.says("COPY "+lent+" a", ":1")
	w.enlarge(lent, "a")
	w.Slow(w.lender, w.home, 15*ms, 0)
	return lent
}

func TestATransactionCommitsThoughNoTrialHoldsAndNoValueCanTravel(t *testing.T) {
	w := newLoanWorld(t)
	lent := w.busyJobs()
	for _, last := range []string{"XLEN " + lent, "XINFO STREAM " + lent + " FULL COUNT 1"} {
		if got := w.exec("XAUTOCLAIM a g bob 60000 0 COUNT 9000 JUSTID", "XAUTOCLAIM "+lent+" g bob 60000 0 COUNT 9000 JUSTID", last); got[0] != '*' {
			t.Errorf("it got %s", got)
		}
	}
}

func TestKnownIssueALargeBusyKeysIdleEntriesAreThoseOfItsLoan(t *testing.T) {
	w := newLoanWorld(t)
	lent := w.busyJobs()
	w.c.says("MULTI", "+OK", "DEL {a}other", "+QUEUED", "XPENDING a g IDLE 60000 - + 9000", "+QUEUED", "XPENDING "+lent+" g IDLE 60000 - + 9000", "+QUEUED")
	got := w.c.send("EXEC").next().Parts
	known.Issue(t, len(got[1].Parts) != len(got[2].Parts), "two equal keys have %d and %d idle entries", len(got[1].Parts), len(got[2].Parts))
}
