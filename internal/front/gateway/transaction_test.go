package gateway_test

import (
	"fmt"
	"strings"
	"testing"
	"time"

	"example.com/baton/internal/front/gateway"
	"example.com/baton/internal/front/script"
)

// outage runs f while the gateway is cut off from every node, and lets its links come back.
func (w *world) outage(f func()) {
	for _, m := range w.machines {
		w.Cut(w.front, m)
	}
	f()
	w.HealAll()
	w.pass(time.Second)
}

func TestAWatchDrawsNoTransactionIntoItsDatabase(t *testing.T) {
	w := newWorld(t, gateway.Config{})
	w.dial().says("SELECT 1", "+OK", "SET job 1", "+OK", "WATCH job", "+OK", "SELECT 0", "+OK",
		"MULTI", "+OK", "EVAL return~redis.call('getdel',ARGV[1]) 0 job", "+QUEUED", "EXEC", "-CROSSSLOT…",
		"SELECT 1", "+OK", "GET job", `$"1"`)
}

func TestAFailedWatchIsForgottenOnceItsClientKnows(t *testing.T) {
	w := newWorld(t, gateway.Config{})
	same, other, kept := w.dial(), w.dial(), w.dial().says("WATCH a", "+OK")
	w.outage(func() {
		same.says("WATCH a", "-UNAVAILABLE…")
		other.says("WATCH b", "-UNAVAILABLE…", "GET b", "-UNAVAILABLE…")
		kept.says("WATCH b", "-UNAVAILABLE…")
	})
	same.says("MULTI", "+OK", "INCR a", "+QUEUED", "EXEC", "*[:1]")
	other.says("MULTI", "+OK", "INCR a", "+QUEUED", "EXEC", "*[:2]")
	kept.says("MULTI", "+OK", "INCR a", "+QUEUED", "EXEC", "N")
}

func TestATransactionSentBehindAFailedWatchDoesNotRun(t *testing.T) {
	w := newWorld(t, gateway.Config{})
	c := w.dial()
	w.outage(func() { // the DEL keeps the MULTI unread until the WATCH has failed
		c.says("WATCH a", "-UNAVAILABLE…", "DEL a", "-UNAVAILABLE…", "MULTI", "+OK", "INCR a", "+QUEUED")
	})
	c.says("EXEC", "N")
}

const (
	incr           = "return~redis.call('INCR',KEYS[1])"
	scriptRefused  = "-EXECABORT No matching script, so the transaction will be discarded. Please use EVAL."
	scriptsAborted = "-NOSCRIPT No matching script, so the transaction was discarded. Please use EVAL."
)

func hashOf(source string) string { return script.Hash([]byte(strings.ReplaceAll(source, "~", " "))) }

func TestAnUnknownScriptAbortsItsTransaction(t *testing.T) {
	atEachDoor(t, gateway.Config{}, func(_ *world, dial func() *conn) {
		dial().says("MULTI", "+OK", "HSET a f 1", "+QUEUED", "EVALSHA "+hashOf(incr)+" 1 {a}n", scriptRefused, "PUBLISH news x", "+QUEUED",
			"EXEC", scriptsAborted, "EXISTS a", ":0")
	})
}

func TestAScriptThatIsFlushedBeforeExecAbortsItsTransaction(t *testing.T) {
	atEachDoor(t, gateway.Config{}, func(_ *world, dial func() *conn) {
		c := dial().says("SCRIPT LOAD "+incr, "$…", "MULTI", "+OK", "INCR a", "+QUEUED", "EVALSHA "+hashOf(incr)+" 1 a", "+QUEUED")
		dial().says("SCRIPT FLUSH", "+OK")
		c.says("EXEC", scriptsAborted, "EXISTS a", ":0")
	})
}

func TestATransactionMayNameAScriptThatItBrings(t *testing.T) {
	atEachDoor(t, gateway.Config{}, func(_ *world, dial func() *conn) {
		dial().says("MULTI", "+OK", "EVAL "+incr+" 1 a", "+QUEUED", "EVALSHA "+strings.ToUpper(hashOf(incr))+" 1 a", "+QUEUED", "EXEC", "*[:1 :2]")
	})
}

func TestAFlushWhileATransactionRunsDoesNotSplitIt(t *testing.T) {
	w := newWorld(t, gateway.Config{})
	w.dialFrom(w.clients, w.active("a").Name()+":7000").says("SCRIPT LOAD "+incr, "$…",
		"MULTI", "+OK", "INCR a", "+QUEUED", "SCRIPT FLUSH", "+QUEUED", "EVALSHA "+hashOf(incr)+" 1 a", "+QUEUED", "EXEC", "*[:1 +OK :2]")
}

func TestScriptsThatAreSentOnceDoNotPushOutALoadedOne(t *testing.T) {
	atEachDoor(t, gateway.Config{}, func(_ *world, dial func() *conn) {
		c := dial().says("SCRIPT LOAD "+incr, "$…")
		for i := range 200 {
			c.says(fmt.Sprint("EVAL_RO return~", i, "--", strings.Repeat("x", 128<<10), " 0"), fmt.Sprint(":", i))
		}
		c.says("EVALSHA "+hashOf(incr)+" 1 a", ":1")
	})
}

func TestAReadBehindAFailedWatchGuardsItsTransaction(t *testing.T) {
	w := newWorld(t, gateway.Config{})
	c := w.dial()
	w.outage(func() {
		c.send("WATCH a")
		w.pass(gateway.DefaultTimeout - 100*ms)
		c.send("GET a")
		w.pass(200 * ms)
	})
	c.expect("-UNAVAILABLE…", "_").says("MULTI", "+OK", "SET a 1", "+QUEUED", "EXEC", "N")
}

func TestAWatchThatTheGatewayRefusesGuardsWhatWasSentBehindIt(t *testing.T) {
	w := newWorld(t, gateway.Config{})
	watch, refusal := numbered("WATCH", " {a}%d", 1025), "-ERR through a gateway…"
	c := w.dial().says(watch, refusal, "GET a", "_").says("MULTI", "+OK", "SET a 1", "+QUEUED", "EXEC", "N")
	c.says(watch, refusal, "MULTI", "+OK", "SET a 1", "+QUEUED", "EXEC", "N")
	c.says(watch, refusal).says("GET a", "_").says("MULTI", "+OK", "DEL a", "+QUEUED", "EXEC", "*[:0]")
}
