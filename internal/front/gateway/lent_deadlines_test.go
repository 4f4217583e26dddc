package gateway_test

import (
	"fmt"
	"slices"
	"strconv"
	"strings"
	"testing"

	"example.com/baton/internal/testing/simhost"
)

// exec runs a transaction whose home is held up after it has its loans, and returns its reply.
func (w *loanWorld) exec(commands ...string) string {
	w.lend(append(append([]string{"MULTI"}, commands...), "EXEC")...)
	for range len(commands) + 1 {
		w.c.next()
	}
	return w.c.next().String()
}

func TestLifetimesOfLentKeysCountFromTheCommit(t *testing.T) {
	w := newLoanWorld(t)
	hash, old, renamed, fixed := w.beside("hash"), w.beside("old"), w.beside("renamed"), w.beside("fixed")
	got := w.exec("SET a 1 PX 50", "SET "+w.far+" 1 PX 50", "HSETEX "+hash+" PX 50 FIELDS 1 f 1", "PSETEX "+old+" 50 1", "RENAME "+old+" "+renamed,
		"SET "+fixed+" 1 PXAT 9000000000000", "PTTL "+w.far, "PEXPIRETIME "+w.far, "HPEXPIRETIME "+hash+" FIELDS 2 f g", "EXPIRETIME "+fixed, "TTL "+old)
	due := w.c.send("PEXPIRETIME a").next().String()
	if want := fmt.Sprintf("*[+OK +OK :1 +OK +OK +OK :50 %s *[%[1]s :-2] :9000000000 :-2]", due); got != want {
		t.Errorf("got %s, want %s", got, want)
	}
	w.c.says("PEXPIRETIME "+w.far, due, "PEXPIRETIME "+renamed, due, "HPEXPIRETIME "+hash+" FIELDS 1 f", "*["+due+"]", "PEXPIRETIME "+fixed, ":9000000000000")
}

func TestATransactionReadsAllLifetimesAtOneMoment(t *testing.T) {
	w := newLoanWorld(t)
	w.c.says("SET a 1 PXAT 9000000000000", "+OK", "SET "+w.far+" 1 PXAT 9000000000000", "+OK")
	if got := strings.Fields(strings.Trim(w.exec("PTTL a", "PTTL "+w.far), "*[]")); got[0] != got[1] {
		t.Errorf("one deadline is %s away at the home, and %s at the lender", got[0], got[1])
	}
}

func TestATimeOfDayIsTheSameInAPartitionWhoseTimeLags(t *testing.T) {
	w := newLoanWorld(t)
	w.allBut(w.lender, func(m *simhost.Machine) { w.Slow(w.lender, m, 15*ms, 0) })
	w.c.says("SET "+w.far+" 0", "+OK")
	w.lender.Process().Kill() // and its heir counts on from a record that came late
	const at = "9000000000000"
	hash := w.beside("hash")
	script := func(call string) string { return "EVAL return~redis.call(" + call + ") 3 a " + w.far + " " + hash }
	w.c.says("SET "+w.far+" 1 PXAT "+at, "+OK", script("'pexpiretime',KEYS[2]"), ":"+at)
	w.c.says(script("'set',KEYS[2],2,'pxat','"+at+"'"), "+OK", "PEXPIRETIME "+w.far, ":"+at)
	w.c.says(script("'hsetex',KEYS[3],'pxat','"+at+"','fields',1,'f',1"), ":1", "HPEXPIRETIME "+hash+" FIELDS 1 f", "*[:"+at+"]")
	w.c.says(script("'restore',KEYS[1],0,redis.call('dump',KEYS[3]),'replace'"), "+OK", "HPEXPIRETIME a FIELDS 1 f", "*[:"+at+"]")
}

func TestConditionsOnALifetimeAreJudgedAtTheCommit(t *testing.T) {
	w := newLoanWorld(t)
	longer := w.beside("longer")
	w.c.says("SET "+w.far+" 1 PX 10100", "+OK", "HSETEX "+longer+" PX 10100 FIELDS 1 f 1", ":1")
	if got := w.exec("INCR a", "PEXPIRE "+w.far+" 10000 LT", "HPEXPIRE "+longer+" 10000 GT FIELDS 1 f"); got != "*[:1 :0 *[:1]]" {
		t.Errorf("it got %s", got)
	}
}

func TestLifetimesDoNotCountAgainstWhatMayTravel(t *testing.T) {
	w := newLoanWorld(t)
	w.c.says("SETRANGE "+w.far+" 4999999 x", ":5000000", "MULTI", "+OK", "INCR a", "+QUEUED", "GET "+w.far, "+QUEUED")
	for i := range 980 {
		w.c.says(fmt.Sprint("EXPIRE ", []string{"{b}", "{c}"}[i%2], strings.Repeat("k", 30_000), i, " 100"), "+QUEUED")
	}
	w.c.says("EXEC", "*[:1 …")
}

func TestConditionsThatNoTrialCanSettleAreJudgedAtTheHome(t *testing.T) {
	const keys = 1500
	w := newLoanWorld(t)
	var sets, extensions []string
	for i := range keys { // so that an old deadline lies between any trial and its commit
		sets = append(sets, fmt.Sprint("SET ", w.beside("s"), i, " 1 PX ", 60_000+10*i))
		extensions = append(extensions, fmt.Sprint("EXPIRE ", w.beside("s"), i, " 60 GT"), fmt.Sprint("PTTL ", w.beside("s"), i))
	}
	w.c.sendAll(sets).lastOf(keys)
	w.Slow(w.lender, w.home, 15*ms, 0)
	w.c.says("MULTI", "+OK", "INCR a", "+QUEUED").sendAll(extensions).lastOf(2 * keys)
	reply := w.c.send("EXEC").next()
	if len(reply.Parts) != 1+2*keys {
		t.Fatalf("it got %.100s", reply)
	}
	for pair := range slices.Chunk(reply.Parts[1:], 2) {
		if left := must(strconv.Atoi(pair[1].Text)); left < 60_000 || pair[0].Text == "1" && left != 60_000 {
			t.Fatalf("EXPIRE gave %s and left %d ms", pair[0], left)
		}
	}
}
