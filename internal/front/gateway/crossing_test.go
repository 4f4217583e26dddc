package gateway_test

import (
	"fmt"
	"slices"
	"strings"
	"testing"
	"time"

	"example.com/baton/internal/front/auth"
	"example.com/baton/internal/front/gateway"
	"example.com/baton/internal/testing/simhost"
)

// incrBoth is a script that counts in two keys.
func incrBoth(a, b string) string {
	return "EVAL return~{redis.call('incr',KEYS[1]),redis.call('incr',KEYS[2])} 2 " + a + " " + b
}

func TestTransactionsScriptsAndCommandsCrossSlots(t *testing.T) {
	w := newWorld(t, gateway.Config{})
	far := w.keyApartFrom("a")
	c := w.dial().says(
		"MULTI", "+OK", "INCR a", "+QUEUED", "INCR "+far, "+QUEUED", "MGET a "+far, "+QUEUED", "UNWATCH", "+QUEUED", "EXEC", `*[:1 :1 *[$"1" $"1"] +OK]`,
		incrBoth("a", far), "*[:2 :2]",
		"RENAME "+far+" b", "+OK", "MGET b "+far, `*[$"2" _]`,
		"MSETNX c 1 b 1", ":0", "MSETNX c 1 d 1", ":1",
		"SADD s x y", ":2", "SMOVE s "+far+" x", ":1", "SUNIONSTORE u s "+far, ":2", "SINTER u s", `*[$"y"]`,
		"BLPOP l1 l2 0", "-CROSSSLOT…",
		"MULTI", "+OK", "BLPOP l1 l2 0", "+QUEUED", "EXEC", "*[N]",
	)
	hash := c.send("SCRIPT LOAD return~redis.call('mget',KEYS[1],KEYS[2])").next().Text
	c.says("EVALSHA "+hash+" 2 a b", `*[$"2" $"2"]`, "EVALSHA "+strings.Repeat("0", 40)+" 2 a b", "-NOSCRIPT…")
	c.says("MULTI", "+OK", "INCR a", "+QUEUED", "INCR b", "+QUEUED", "DISCARD", "+OK", "MULTI", "+OK", "GET a", "+QUEUED", "EXEC", `*[$"2"]`)
	c.says("MULTI", "+OK", "INCR a", "+QUEUED", "INCR b", "+QUEUED", "NOSUCH", "-ERR…", "EXEC", "-EXECABORT…", "GET a", `$"2"`)
}

func TestAWatchInAnyPartitionGuardsATransaction(t *testing.T) {
	w := newWorld(t, gateway.Config{})
	far, c, other := w.keyApartFrom("a"), w.dial(), w.dial()
	for _, watches := range [][]string{{"WATCH a " + far}, {"WATCH a", "WATCH " + far}, {"WATCH " + far}} {
		for _, changed := range []string{"", far} {
			c.send(watches...).expect(slices.Repeat([]string{"+OK"}, len(watches))...)
			reply := "*[+OK]"
			if changed != "" {
				other.says("SET "+changed+" x", "+OK")
				reply = "N"
			}
			c.says("MULTI", "+OK", "SET a y", "+QUEUED", "EXEC", reply)
		}
	}
	c.says("WATCH a "+far, "+OK", "MULTI", "+OK", "EXEC", "*[]")
	c.says("WATCH a "+far, "+OK", "SET a z", "+OK", "MULTI", "+OK", "EXEC", "N")
	c.says("WATCH a "+far, "+OK", "UNWATCH", "+OK", "SET a z", "+OK", "MULTI", "+OK", "DEL a", "+QUEUED", "EXEC", "*[:1]")
	c.says("SELECT 1", "+OK", "WATCH a", "+OK", "SELECT 0", "+OK", "MULTI", "+OK", "DEL a", "-CROSSSLOT…", "EXEC", "-EXECABORT…")
}

func TestCrossingsKeepTheirPlaceInAPipelineThroughAFault(t *testing.T) {
	for name, strike := range map[string]func(w *world, home, lender *simhost.Machine){
		"none":          func(*world, *simhost.Machine, *simhost.Machine) {},
		"kill home":     func(_ *world, m, _ *simhost.Machine) { m.Process().Kill() },
		"kill lender":   func(_ *world, _, m *simhost.Machine) { m.Process().Kill() },
		"freeze home":   func(_ *world, m, _ *simhost.Machine) { m.Process().Pause() },
		"freeze lender": func(_ *world, _, m *simhost.Machine) { m.Process().Pause() },
		"reset links":   func(_ *world, m, _ *simhost.Machine) { m.Process().ResetConnections(1) },
		"restart all":   func(w *world, _, _ *simhost.Machine) { w.restartAll() },
	} {
		t.Run(name, func(t *testing.T) {
			w := newWorld(t, gateway.Config{Timeout: 10 * time.Second})
			far := w.keyApartFrom("a")
			home, lender := w.active("a"), w.active(far)
			var pairs []string
			for n := 0; n < 200; n += 2 {
				pairs = append(pairs, incrBoth("a", far), fmt.Sprintf("*[:%d :%[1]d]", n+1), "GET "+far, fmt.Sprintf(`$"%d"`, n+1),
					"INCR a", fmt.Sprint(":", n+2), "INCR "+far, fmt.Sprint(":", n+2), "MGET a "+far, fmt.Sprintf(`*[$"%d" $"%[1]d"]`, n+2))
			}
			var commands, replies []string
			for pair := range slices.Chunk(pairs, 2) {
				commands, replies = append(commands, pair[0]), append(replies, pair[1])
			}
			c := w.dial().send(commands...)
			w.pass(50 * ms)
			strike(w, home, lender)
			c.expect(replies...)
		})
	}
}

func TestACrossingInDoubtDoesNotLandAfterLaterCommands(t *testing.T) {
	w := newWorld(t, gateway.Config{})
	far := w.keyApartFrom("a")
	c, other, home := w.dial().says(incrBoth("a", far), "*[:1 :1]"), w.dial(), w.active("a")
	w.Cut(w.front, home)
	c.says(incrBoth("a", far), "-UNKNOWN…")
	other.says("GET "+far, `$"1"`)
	c.says("SET "+far+" 10", "-UNAVAILABLE…", "BLPOP "+far+" 0.1", "-UNAVAILABLE…", "DEL b "+far, "-UNAVAILABLE…", "PING", "+PONG")
	w.HealAll()
	c.says("SET "+far+" 10", "+OK")
	w.pass(5 * time.Second)
	c.says("GET "+far, `$"10"`)
}

func TestACrossingDoesNotPassAWriteInDoubt(t *testing.T) {
	w := newWorld(t, gateway.Config{})
	far := w.keyApartFrom("a")
	c := w.dial().says("SET "+far+" 0", "+OK")
	w.Cut(w.front, w.active(far))
	c.says("SET "+far+" 10", "-UNKNOWN…", incrBoth("a", far), "-UNAVAILABLE…")
	c.says(incrBoth("a", far), "-UNAVAILABLE…") // the first had stood behind a whole timeout, which refuses it anyway
	w.dial().says(incrBoth("a", far), "*[:1 :1]")
	w.HealAll()
	c.says("MSETNX a 0 "+far+" 0", ":0")
}

func TestACrossingDoesNotWaitForAReadThatWasGivenUp(t *testing.T) {
	w := newWorld(t, gateway.Config{})
	far := w.keyApartFrom("a")
	c := w.dial().says(incrBoth("a", far), "*[:1 :1]")
	c.says("DEL "+far, ":1")
	for range 50 { // so that a read behind its next write is numbered
		c.send("GET "+far, "DEL "+far).expect("_", ":0")
	}
	lender := w.active(far)
	w.Slow(lender, w.front, 20*ms, 0)
	c.send("INCR " + far)
	w.pass(5 * ms)
	w.CutOneWay(w.front, lender)
	c.send("GET "+far).expect(":1", "-UNAVAILABLE…")
	c.says(incrBoth("a", far), "*[:2 :2]")
}

func TestACrossingThatOnlyReadsIsNeverInDoubt(t *testing.T) {
	w := newWorld(t, gateway.Config{})
	far := w.keyApartFrom("a")
	c := w.dial().says("SINTER a "+far, "*[]")
	w.Cut(w.front, w.active("a"))
	c.says("SINTER a "+far, "-UNAVAILABLE…")
	c.says("SET "+far+" 1", "+OK")
}

func TestAFrozenGatewayHoldsNoKey(t *testing.T) {
	w := newWorld(t, gateway.Config{})
	far := w.keyApartFrom("a")
	c, direct := w.dial().says(incrBoth("a", far), "*[:1 :1]"), w.dialer(far)()
	for n := 2; n < 30; n++ {
		c.send(incrBoth("a", far))
		w.pass(time.Duration(n) * 100 * time.Microsecond)
		w.front.Process().Pause()
		began := w.Now()
		if direct.send("GET " + far).next(); w.Now()-began > 20*ms {
			t.Fatalf("a read waited for %v", w.Now()-began)
		}
		w.front.Process().Resume()
		c.expect(fmt.Sprintf("*[:%d :%[1]d]", n))
	}
}

func TestAHotKeyIsNotLent(t *testing.T) {
	w := newWorld(t, gateway.Config{})
	var shoppers []*conn
	for range 100 {
		shoppers = append(shoppers, w.dial())
	}
	round := func() time.Duration {
		began := w.Now()
		for i, c := range shoppers {
			c.send(incrBoth(fmt.Sprint("cart", i), "event"))
		}
		for _, c := range shoppers {
			c.expect("*[:…")
		}
		return w.Now() - began
	}
	round()
	began := w.Now()
	shoppers[0].says(incrBoth("cart0", "event"), "*[:2 :101]")
	if lone, all := w.Now()-began, round(); all > 10*lone {
		t.Errorf("one took %v, and a hundred at once %v", lone, all)
	}
}

func TestACrossingPastALimitChangesNothing(t *testing.T) {
	w := newWorld(t, gateway.Config{})
	far, large := w.keyApartFrom("a"), strings.Repeat("x", 12<<20)
	c := w.dial().says("MULTI", "+OK", "SET a "+large, "+QUEUED", "SET b "+large, "+QUEUED", "SET "+far+" "+large, "-ERR the request is too large…", "EXEC", "-EXECABORT…")
	c.says("EVAL redis.call('set',KEYS[1],1)~return~redis.call('set','undeclared',1) 2 {a}1 "+far, "-ERR…")
	c.says("EXISTS a b undeclared "+far, ":0")
}

func TestACrossingPublishesOnceItIsSaved(t *testing.T) {
	w := newWorld(t, gateway.Config{})
	far, sub := w.keyApartFrom("a"), w.dial().says("SUBSCRIBE news", `*[$"subscribe"…`)
	w.dial().says("PUBLISH news 1", ":…", "MULTI", "+OK", "INCR a", "+QUEUED", "PUBLISH news 2", "+QUEUED", "INCR "+far, "+QUEUED", "EXEC", "*[:1 :…", "PUBLISH news 3", ":…")
	sub.expect(message("news", 1), message("news", 2), message("news", 3)).hearsNothing()
}

func TestMoreCrossingsThanLanesAllGetTheirTurns(t *testing.T) {
	w := newWorld(t, gateway.Config{})
	var shoppers []*conn
	for i := range 700 {
		shoppers = append(shoppers, w.dial().send(slices.Repeat([]string{incrBoth("event", fmt.Sprint("cart", i))}, 3)...))
	}
	for _, c := range shoppers {
		c.expect("*[:…", "*[:…", "*[:…")
	}
	w.dial().says("GET event", `$"2100"`)
}

func TestRightsHoldInEveryPartitionOfACrossing(t *testing.T) {
	users := must(auth.ParseUsers("root all toor\nviewer read pw\ncarts data pw prefix=cart:"))
	w := newWorld(t, gateway.Config{Users: func() auth.Users { return users }})
	root := w.dial().says("AUTH root toor", "+OK", "SADD a x", ":1", "SADD b x", ":1", "SET secret s", "+OK")
	w.dial().says("AUTH viewer pw", "+OK", "SINTER a b", `*[$"x"]`, "SINTER a b", `*[$"x"]`, "SMOVE a b x", "-NOPERM…",
		"WATCH a b", "+OK", "MULTI", "+OK", "SCARD a", "+QUEUED", "SCARD b", "+QUEUED", "EXEC", "*[:1 :1]",
		"EVAL return~redis.call('del',KEYS[2]) 2 a b", "-…", "EVAL return~redis.call('del',KEYS[1]) 2 a b", "-…")
	w.dial().says("AUTH carts pw", "+OK", incrBoth("cart:1", "cart:2"), "*[:1 :1]", "RENAME secret cart:3", "-NOPERM…", "COPY cart:1 taken", "-NOPERM…",
		"EVAL return~redis.call('get',KEYS[2]) 2 cart:1 secret", "-NOPERM…", "WATCH cart:1 secret", "-NOPERM…").
		says("MULTI", "+OK", "INCR cart:1", "+QUEUED", "GET secret", "-NOPERM…", "EXEC", "-EXECABORT…")
	root.says("EXISTS a b secret", ":3", "EXISTS cart:3 taken", ":0", "GET cart:1", `$"1"`)
}

func TestALargeKeyBecomesTheHome(t *testing.T) {
	w := newWorld(t, gateway.Config{})
	far, c := w.keyApartFrom("a"), w.dial()
	for i := range 3 { // which is more than can be lent
		c.says(fmt.Sprint("HSET ", far, " f", i, " ", strings.Repeat("x", 12<<20)), ":1")
	}
	for n := 1; n <= 3; n++ {
		c.says("EVAL return~redis.call('incr',KEYS[1])+redis.call('hincrby',KEYS[2],'n',1) 2 a "+far, fmt.Sprint(":", 2*n))
	}
	for i := range 3 {
		c.says(fmt.Sprint("HSET b f", i, " ", strings.Repeat("x", 12<<20)), ":1")
	}
	c.says("EVAL return~redis.call('del',KEYS[1],KEYS[2]) 2 b "+far, "-ERR…", "EXISTS b "+far, ":2")
}
