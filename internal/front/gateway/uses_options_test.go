package gateway_test

import (
	"slices"
	"strconv"
	"testing"

	"example.com/baton/internal/front/gateway"
	"example.com/baton/internal/storage/eviction"
	"example.com/baton/internal/testing/known"
)

func TestNoTouchKeepsCommandsFromCountingAsUses(t *testing.T) {
	w := newWorld(t, gateway.Config{})
	other := w.dialCache(cacheLimit, eviction.AllKeysLRU).says("SET k 1", "+OK")
	c := w.dial().says("CLIENT NO-TOUCH ON", "+OK", "SET k 0", "+OK", "SELECT 1", "+OK")
	hash := c.send("SCRIPT LOAD return~redis.call('get',KEYS[1])").next().Text
	w.pass(3100 * ms)
	c.says("GET k", `$"1"`, "MGET k none", `*[$"1" _]`, "INCR k", ":2", "EVALSHA "+hash+" 1 k", `$"2"`,
		"MULTI", "+OK", "GET k", "+QUEUED", "EXEC", `*[$"2"]`, "OBJECT IDLETIME k", ":3", "DBSIZE", ":1", "KEYS *", `*[$"k"]`,
		"WATCH k", "+OK", "MULTI", "+OK", "INCR k", "+QUEUED", "EXEC", "*[:3]", "OBJECT IDLETIME k", ":3")
	for _, use := range []func(){
		func() { c.says("TOUCH k", ":1") },
		func() { other.says("GET k", `$"3"`) },
		func() { c.says("CLIENT NO-TOUCH OFF", "+OK", "GET k", `$"3"`, "CLIENT NO-TOUCH ON", "+OK") },
		func() { c.says("RESET", "+RESET", "SELECT 1", "+OK", "GET k", `$"3"`) },
	} {
		w.pass(1100 * ms)
		use()
		c.says("OBJECT IDLETIME k", ":0")
	}
}

func TestNoTouchHoldsForBlockingPopsAndOnANode(t *testing.T) {
	w := newWorld(t, gateway.Config{})
	other := w.dialCache(cacheLimit, eviction.AllKeysLRU)
	active := slices.IndexFunc(w.config.Nodes, func(addr string) bool {
		return w.dialFrom(w.clients, addr).says("SELECT 1", "+OK").send("LLEN q").next().String() == ":0"
	})
	for _, addr := range []string{plainAddr, w.config.Nodes[active]} {
		c := w.dialFrom(w.clients, addr).says("SELECT 1", "+OK", "RPUSH q a b c d", ":…", "LLEN q", ":…", "CLIENT NO-TOUCH ON", "+OK")
		w.pass(3100 * ms)
		c.says("LLEN q", ":…", "LPOP q", "$…", "BLPOP q 1", "*[…", "MULTI", "+OK", "LPOP q", "+QUEUED", "EXEC", "*[…")
		other.says("OBJECT IDLETIME q", ":3")
		c.says("CLIENT NO-TOUCH OFF", "+OK", "LLEN q", ":…")
		other.says("OBJECT IDLETIME q", ":0")
	}
}

func TestNoTouchOutlastsAHandoverAndACrash(t *testing.T) {
	for name, replace := range map[string]func(*conn){
		"handover": func(c *conn) { c.goesOnAt(c.w.Gateway, c.w.front, c.w.giveAway()) },
		"crash":    func(c *conn) { c.crash() },
	} {
		t.Run(name, func(t *testing.T) {
			w := newKeptWorld(t)
			c := w.dialCache(cacheLimit, eviction.AllKeysLRU).says("SET k 1", "+OK", "CLIENT NO-TOUCH ON", "+OK", "PING", "+PONG")
			w.pass(3100 * ms)
			replace(c)
			if idle := c.says("GET k", `$"1"`).send("OBJECT IDLETIME k").next(); idle.String() == ":0" {
				t.Error("a read has counted as a use")
			}
		})
	}
}

func TestRestoreSetsHowAKeyHasBeenUsed(t *testing.T) {
	w := newWorld(t, gateway.Config{})
	c := w.dialCache(cacheLimit, eviction.AllKeysLRU).says("SET k 1", "+OK")
	restore := func(option string, n int64) *conn {
		const script = "return~redis.call('restore',KEYS[2],0,redis.call('dump',KEYS[1]),'replace',ARGV[1],ARGV[2])"
		return c.says("EVAL "+script+" 2 k copy "+option+" "+strconv.FormatInt(n, 10), "+OK")
	}
	restore("IDLETIME", 1000).says("OBJECT IDLETIME copy", ":1000")
	restore("IDLETIME", 1<<62).says("OBJECT IDLETIME copy", ":8640000")
	restore("FREQ", 100).says("OBJECT IDLETIME copy", ":0")
	w.dialCache(cacheLimit, eviction.AllKeysLFU)
	restore("FREQ", 100).says("OBJECT FREQ copy", ":100")
	restore("FREQ", 0).says("OBJECT FREQ copy", ":0")
}

func TestATrackedPrefixCountsAsNoPattern(t *testing.T) {
	w := newWorld(t, gateway.Config{})
	w.dial().tracks("BCAST PREFIX a PREFIX b")
	c := w.dial().says("PUBSUB NUMPAT", ":0")
	w.dial().says("PSUBSCRIBE __keyspace@*__:a*", "*[…")
	c.says("PUBSUB NUMPAT", ":1")
}

// idleAfterAWaitingRead returns that of a Redis stream which was last used 3 s before.
func idleAfterAWaitingRead(t *testing.T, noTouch string) string {
	w := newWorld(t, gateway.Config{})
	c := w.dialCache(cacheLimit, eviction.AllKeysLRU).says("XADD s 1-1 f v", "$…", "XLEN s", ":1", "CLIENT NO-TOUCH "+noTouch, "+OK")
	w.pass(3100 * ms)
	return c.says("XREAD BLOCK 50 STREAMS s $", "N").send("OBJECT IDLETIME s").next().String()
}

func TestAReadThatWaitsIsAUseOfItsKey(t *testing.T) {
	if idle := idleAfterAWaitingRead(t, "OFF"); idle != ":0" {
		t.Errorf("it has been idle for %s", idle)
	}
}

func TestKnownIssueAReadThatWaitsIgnoresNoTouch(t *testing.T) {
	idle := idleAfterAWaitingRead(t, "ON")
	known.Issue(t, idle == ":0", "it has been idle for %s", idle)
}
