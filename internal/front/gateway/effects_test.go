package gateway_test

import (
	"fmt"
	"log/slog"
	"slices"
	"strconv"
	"strings"
	"testing"
	"time"

	"example.com/baton/internal/cluster/partmap"
	"example.com/baton/internal/front/audit"
	"example.com/baton/internal/front/auth"
	"example.com/baton/internal/front/gateway"
	"example.com/baton/internal/front/resp"
	"example.com/baton/internal/storage/eviction"
	"example.com/baton/internal/testing/known"
)

// The first use of a key always raises its frequency, and each later one may.
func TestACommandCountsAsOneUseHoweverItRuns(t *testing.T) {
	w := newWorld(t, gateway.Config{})
	c := w.dialCache(100<<20, eviction.AllKeysLFU)
	for _, command := range []string{"GET %s", "APPEND %s v", "MGET %s other", "EVAL return(redis.call('GET',KEYS[1])) 1 %s"} {
		for i := range 60 {
			key := fmt.Sprint("page", i)
			c.says("DEL "+key, ":…", "SET "+key+" "+strings.Repeat("v", 40_000), "+OK").send(fmt.Sprintf(command, key)).next()
			if got := c.send("OBJECT FREQ " + key).next().String(); got != ":6" {
				t.Fatalf("after one %s the frequency is %s", command, got)
			}
		}
	}
}

func TestASurveyOrAWatchIsNoUseOfAKey(t *testing.T) {
	w := newWorld(t, gateway.Config{})
	c := w.dialCache(100<<20, eviction.AllKeysLRU).says("SET page v", "+OK")
	for _, commands := range [][]string{{"MEMORY USAGE page"}, {"WATCH page", "MULTI", "EXEC"}} {
		w.pass(5 * time.Second)
		c.send(commands...).lastOf(len(commands))
		if idle := must(strconv.Atoi(c.send("OBJECT IDLETIME page").next().String()[1:])); idle < 4 {
			t.Errorf("after %s the key has been idle for %d s", commands[0], idle)
		}
	}
}

func newAuditLog(users func() auth.Users) *audit.Log {
	return audit.New(users, slog.New(slog.DiscardHandler), slog.New(slog.DiscardHandler))
}

// newAuditedWorld has one audit log for its nodes and its gateway.
func newAuditedWorld(t *testing.T) *world {
	users := must(auth.ParseUsers("shop data pohs prefix=cart:\nroot all toor"))
	get := func() auth.Users { return users }
	return newWorld(t, gateway.Config{Users: get, Audit: newAuditLog(get)})
}

func TestARefusalInAScriptIsNotedOnceHoweverItRuns(t *testing.T) {
	w := newAuditedWorld(t)
	c := w.dialer("cart:{1}")().says("AUTH shop pohs", "+OK", "SET cart:{1} "+strings.Repeat("v", 40_000), "+OK")
	runs := uint64(0)
	for _, rest := range []string{"return~1", "return~redis.call('GET',KEYS[1])", "return~redis.call('PUBLISH','cart:news',1)"} {
		hash := c.send("SCRIPT LOAD redis.pcall('GET','other{1}')~" + rest).next().Text
		for range 3 {
			c.send("EVALSHA " + hash + " 1 cart:{1}").next()
			if runs++; w.config.Audit.Count(audit.Refusal) != runs {
				t.Fatalf("%d refusals were noted as %d", runs, w.config.Audit.Count(audit.Refusal))
			}
		}
	}
}

func TestKnownIssueAGatewaysAuditLogLacksTheKeyThatAScriptWasRefused(t *testing.T) {
	w := newAuditedWorld(t)
	w.config.Audit = newAuditLog(w.config.Users) // for the next gateway alone
	c := w.dialFrom(w.clients, w.otherGateway()).says("AUTH shop pohs", "+OK")
	c.says(`EVAL return(redis.call('GET','{cart:1}"card\r')) 1 cart:1`, "-NOPERM…")
	entries := w.config.Audit.Entries()
	if len(entries) != 1 {
		t.Fatalf("it has %+v", entries)
	}
	known.Issue(t, entries[0].Object != "{cart:1}\"card\r", "the entry's key is %q", entries[0].Object)
}

// redis-py 4.3 takes each of these as a number.
func TestAClientsOwnDescriptionHasTheNumbersThatParsersRequire(t *testing.T) {
	w := newAuditedWorld(t)
	c := w.dial().says("AUTH root wrong", "-WRONGPASS…", "AUTH root toor", "+OK")
	for _, field := range strings.Fields("age idle db sub psub multi qbuf qbuf-free obl argv-mem oll omem tot-mem") {
		c.shows("CLIENT INFO", " "+field+`=-?\d+ `).shows("ACL LOG", " "+field+`=-?\d+ `)
	}
}

func TestSmallWritesAreNotTakenForAFloodAfterLargeReads(t *testing.T) {
	w := newWorld(t, gateway.Config{})
	p, dial := resp.Slot([]byte("a"))*partitions/partmap.Slots, w.dialer("a")
	operator := dial().says("SET {a}page "+strings.Repeat("v", 1<<20), "+OK")
	link := dial().says("CLIENT SETNAME gateway", "+OK")
	id := link.send(fmt.Sprint("ONCE.OPEN 1 ", p)).next().Parts[2].Text
	for _, key := range slices.Concat([]string{"{a}page", "{a}page"}, slices.Repeat([]string{"a"}, 4)) {
		link.says(fmt.Sprint("ONCE.READ 1 ", p, " 2 2 GET ", key), "*[:1 +done…")
	}
	operator.says("BATON PAUSE 1 20", "+OK")
	const writes = 40
	for number := 1; number <= writes; number++ {
		link.send(fmt.Sprint("ONCE.WRITE 1 ", p, " 2 ", id, " ", number, " 1 2 INCR a"))
	}
	link.expect(slices.Repeat([]string{"*[:1 +done…"}, writes)...)
}
