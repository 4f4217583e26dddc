package gateway_test

import (
	"fmt"
	"strings"
	"testing"
	"time"

	"example.com/baton/internal/cluster/admin"
	"example.com/baton/internal/cluster/partmap"
	"example.com/baton/internal/front/gateway"
	"example.com/baton/internal/front/resp"
	"example.com/baton/internal/testing/simhost"
)

// bothWays runs a test through the gateway, and then on the node that serves the tag {q}.
func bothWays(t *testing.T, test func(w *world, dial func() *conn)) {
	t.Run("gateway", func(t *testing.T) {
		w := newWorld(t, gateway.Config{})
		test(w, w.dial)
	})
	t.Run("node", func(t *testing.T) {
		w := newWorld(t, gateway.Config{})
		test(w, w.dialer("q"))
	})
}

func (w *world) dialer(key string) func() *conn {
	addr := w.active(key).Name() + ":7000"
	return func() *conn { return w.dialFrom(w.clients, addr) }
}

// blocks sends commands, and lets them arrive.
func (c *conn) blocks(commands ...string) *conn {
	c.send(commands...)
	c.w.pass(10 * ms)
	return c
}

func pair(key, element string) string { return fmt.Sprintf(`*[$%q $%q]`, key, element) }

func TestEachBlockingPopWaitsForItsElement(t *testing.T) {
	bothWays(t, func(w *world, dial func() *conn) {
		c, pusher := dial(), dial()
		for _, step := range [][3]string{
			{"BLPOP {q}a {q}b 0", "RPUSH {q}b 1 2", pair("{q}b", "1")},
			{"BRPOP {q}a 0", "RPUSH {q}a 1 2", pair("{q}a", "2")},
			{"BLMOVE {q}a {q}b RIGHT LEFT 0", "RPUSH {q}a 1 2", `$"2"`},
			{"BRPOPLPUSH {q}a {q}b 0", "EVAL redis.call('RPUSH',KEYS[1],7) 1 {q}a", `$"7"`},
			{"BLMPOP 0 2 {q}a {q}b LEFT COUNT 2", "RPUSH {q}b 1 2 3", `*[$"{q}b" *[$"1" $"2"]]`},
			{"BLMPOP 0 1 {q}a LEFT COUNT 9000", "RPUSH {q}a" + strings.Repeat(" x", 10000), `*[$"{q}a" *[$"x" $"x"…`},
			{"BZPOPMIN {q}a 0", "ZADD {q}a 1 x 2 y", `*[$"{q}a" $"x" $"1"]`},
			{"BZPOPMAX {q}b 0", "ZADD {q}b 1 x 2 y", `*[$"{q}b" $"y" $"2"]`},
			{"BZMPOP 0 1 {q}a MAX", "ZADD {q}a 1 x 2 y", `*[$"{q}a" *[*[$"y" $"2"]]]`},
		} {
			c.blocks(step[0], "PING")
			w.pass(2 * gateway.DefaultTimeout)
			pusher.send(step[1]).next()
			c.expect(step[2], "+PONG").send("DEL {q}a {q}b").next()
		}
	})
}

func TestABlockingPopThatCannotWait(t *testing.T) {
	bothWays(t, func(w *world, dial func() *conn) {
		c, began := dial(), w.Now()
		c.says("MULTI", "+OK", "BLPOP q 0", "+QUEUED", "BRPOPLPUSH q q 0", "+QUEUED", "EXEC", "*[N _]")
		c.says("EVAL return~redis.call('BZPOPMIN',KEYS[1],0) 1 q", "_")
		c.says("BLPOP q -1", "-ERR timeout is negative", "BLMOVE q q UP DOWN 0", "-ERR syntax error", "BLPOP q other 0", "-CROSSSLOT…")
		c.says("BLPOP"+strings.Repeat(" q", 1025)+" 0", "-ERR a blocking command has at most…")
		c.says("SET q text", "+OK", "BLPOP q 0", "-WRONGTYPE…", "DEL q", ":1", "RPUSH q 1", ":1", "BLPOP q 0", pair("q", "1"))
		if took := w.Now() - began; took > 200*ms {
			w.t.Errorf("they took %s", took)
		}
	})
}

func TestABlockingPopEndsAtItsOwnTimeout(t *testing.T) {
	bothWays(t, func(w *world, dial func() *conn) {
		c := dial()
		for _, timeout := range []time.Duration{ms / 10, 250 * ms, 9500 * ms} {
			began := w.Now()
			c.says(fmt.Sprintf("BRPOPLPUSH q q %f", timeout.Seconds()), "N")
			if took := w.Now() - began; took < timeout || took > timeout+30*ms {
				w.t.Errorf("a timeout of %s took %s", timeout, took)
			}
		}
	})
}

func TestOnlyAnElementOfItsTypeEndsAWait(t *testing.T) {
	bothWays(t, func(_ *world, dial func() *conn) {
		c := dial().blocks("BLPOP q 0")
		dial().says("SET q text", "+OK", "DEL q", ":1", "ZADD q 1 x", ":1", "DEL q", ":1").
			says("MULTI", "+OK", "RPUSH q 0", "+QUEUED", "DEL q", "+QUEUED", "EXEC", "*[:1 :1]").
			says("RPUSH {q}new 1", ":1", "RENAME {q}new q", "+OK")
		c.expect(pair("q", "1"))
	})
}

func TestWaitersAreServedInOrderOfArrival(t *testing.T) {
	w := newWorld(t, gateway.Config{})
	dials := []func() *conn{w.dial, w.dialer("q")}
	var waiters []*conn
	for i := range 8 {
		waiters = append(waiters, dials[i%2]().blocks("BLPOP q 0"))
	}
	w.dial().says("RPUSH q 0 1 2 3 4 5", ":6")
	for i, c := range waiters[:6] {
		c.expect(pair("q", fmt.Sprint(i)))
	}
	// A newcomer does not pass them, though it finds an element that they have yet to take.
	dials[1]().says("RPUSH q 6 7", ":2", "BLPOP q 0.2", "N")
	waiters[6].expect(pair("q", "6"))
	waiters[7].expect(pair("q", "7"))
}

func TestAWaiterKeepsItsPlaceWhenItsElementIsTaken(t *testing.T) {
	bothWays(t, func(w *world, dial func() *conn) {
		first, second := dial().blocks("BLPOP q 0"), dial().blocks("BLPOP q 0")
		pusher, shortIO := w.dialer("q")(), w.ShortIO
		w.ShortIO = 0 // if the two commands came apart, the waiter could pop between them
		pusher.says("RPUSH q 0", ":1", "LPOP q", `$"0"`)
		w.ShortIO = shortIO
		w.pass(100 * ms)
		pusher.says("RPUSH q 1 2", ":2")
		first.expect(pair("q", "1"))
		second.expect(pair("q", "2"))
	})
}

func TestAClientThatHasGoneTakesNothing(t *testing.T) {
	bothWays(t, func(w *world, dial func() *conn) {
		gone, killed, stays := dial().blocks("BLPOP q 0", "PING"), dial(), dial()
		id := killed.send("CLIENT ID").next().Text
		killed.blocks("BLPOP q 0")
		stays.blocks("BLPOP q 0")
		gone.Close()
		pusher := dial().says("CLIENT KILL ID "+id, ":1")
		w.pass(10 * ms)
		pusher.says("RPUSH q 1 2", ":2")
		stays.expect(pair("q", "1")).says("LLEN q", ":1")
	})
}

func TestWaitersKeepTheirElementsAndOrderThroughAFault(t *testing.T) {
	for name, strike := range map[string]func(*world, *simhost.Machine){
		"kill":        func(_ *world, m *simhost.Machine) { m.Process().Kill() },
		"freeze":      func(_ *world, m *simhost.Machine) { m.Process().Pause() },
		"reset links": func(_ *world, m *simhost.Machine) { m.Process().ResetConnections(1) },
		"restart all": func(w *world, _ *simhost.Machine) { w.restartAll() },
		"long cut":    func(w *world, m *simhost.Machine) { w.Cut(w.front, m); w.pass(5 * time.Second); w.HealAll() },
	} {
		t.Run(name, func(t *testing.T) {
			w := newWorld(t, gateway.Config{})
			active, pusher := w.active("q"), w.dialer("q")()
			w.dial().says("DEL q", ":0") // which opens the gateway's id
			var waiters []*conn
			for range 5 {
				waiters = append(waiters, w.dial().blocks("BLPOP q 0"))
			}
			w.Slow(active, w.front, 50*ms, 0)
			pusher.says("RPUSH q 0", ":1")
			w.pass(70 * ms)
			pusher.says("LLEN q", ":0") // the first pop is saved, and not yet answered
			strike(w, active)
			waiters[0].expect(pair("q", "0"))
			w.pass(3 * time.Second)
			c := w.dial().says("RPUSH q 1 2 3 4 5", ":5")
			for i, waiter := range waiters[1:] {
				waiter.expect(pair("q", fmt.Sprint(i+1)))
			}
			c.says("LRANGE q 0 -1", `*[$"5"]`)
		})
	}
}

func TestWaitersDoNotHoldUpAHandover(t *testing.T) {
	w := newWorld(t, gateway.Config{})
	to := w.active(w.keyApartFrom("q")).Name()
	direct, relayed := w.dialer("q")().blocks("BLPOP q 0"), w.dial().blocks("BLPOP q 0")
	w.ask(admin.Request{Op: admin.OpMove, Partition: resp.Slot([]byte("q")) * partitions / partmap.Slots, Node: to})
	direct.expect("-MOVED…")
	w.dial().says("RPUSH q 1", ":1")
	relayed.expect(pair("q", "1"))
}

func TestAFrozenGatewayKeepsElementsFromOthersOnlyBriefly(t *testing.T) {
	w := newWorld(t, gateway.Config{})
	var frozen []*conn
	for range 20 {
		frozen = append(frozen, w.dial().blocks("BLPOP q 0"))
	}
	direct, pusher := w.dialer("q")().blocks("BLPOP q 0"), w.dialer("q")()
	w.front.Process().Pause()
	began := w.Now()
	pusher.says("RPUSH q 1", ":1")
	if direct.expect(pair("q", "1")); w.Now()-began > 300*ms {
		t.Errorf("it took %s", w.Now()-began)
	}
	w.front.Process().Resume()
	w.pass(100 * ms)
	pusher.says("RPUSH q 2 3", ":2")
	frozen[0].expect(pair("q", "2"))
	frozen[1].expect(pair("q", "3"))
}

func TestADrainAnswersWaitersAtOnce(t *testing.T) {
	w := newWorld(t, gateway.Config{})
	c := w.dial().blocks("BLPOP q 0")
	w.pass(500 * ms) // a pause, so that its pipeline has ended
	recent, began := w.dial().blocks("BLPOP q 0"), w.Now()
	w.front.Process().Go(w.Drain)
	if c.expect("N").expectEnd(); w.Now()-began > 50*ms {
		t.Errorf("it took %s", w.Now()-began)
	}
	if recent.expect("N").expectEnd(); w.Now()-began > 550*ms {
		t.Errorf("with the pause, it took %s", w.Now()-began)
	}
}

func TestAPushCostsOnePopAmongTenThousandWaiters(t *testing.T) {
	w := newWorld(t, gateway.Config{})
	waiters, pusher := make([]*conn, 10_000), w.dial()
	for i := range waiters {
		waiters[i] = w.dial().send("BLPOP q 0")
	}
	w.pass(time.Second)
	pusher.says("RPUSH q x", ":1")
	w.pass(time.Second)
	if s := w.Stats(); s.Blocked != len(waiters)-1 || s.Writes.Total != 2 {
		t.Errorf("%d clients are blocked, after %d writes", s.Blocked, s.Writes.Total)
	}
	pusher.says("RPUSH q"+strings.Repeat(" x", len(waiters)-1), ":9999")
	for _, c := range waiters {
		c.expect(pair("q", "x"))
	}
	if s := w.Stats(); s.Blocked != 0 || s.Writes.Total != uint64(len(waiters))+2 {
		t.Errorf("%d clients are blocked, after %d writes", s.Blocked, s.Writes.Total)
	}
}

func TestAPopThatOutlastsItsTimeoutStillGivesItsElement(t *testing.T) {
	w := newWorld(t, gateway.Config{})
	c := w.dial().says("RPUSH q 1", ":1")
	w.Slow(w.active("q"), w.front, 60*ms, 0)
	c.says("BLPOP q 0.1", pair("q", "1"))
}

func TestAWaitCanBeTheFirstUseOfADatabase(t *testing.T) {
	w := newWorld(t, gateway.Config{})
	c := w.dial().says("SELECT 3", "+OK").blocks("BRPOP urgent default 0")
	w.dial().says("RPUSH default 0", ":1", "SELECT 3", "+OK", "RPUSH default 3", ":1")
	c.expect(pair("default", "3"))
}

func TestANodeThatIsCutOffSendsItsWaitersAway(t *testing.T) {
	w := newWorld(t, gateway.Config{})
	active, c := w.active("q"), w.dialer("q")().blocks("BLPOP q 0")
	for _, m := range w.machines {
		if m != active {
			w.Cut(active, m)
			w.Cut(m, active)
		}
	}
	c.expect("-MOVED…")
}

func TestTheTimeThatAPopIsHeldUpCountsAgainstTheGatewaysTimeout(t *testing.T) {
	w := newWorld(t, gateway.Config{})
	c := w.dial().says("RPUSH q 1", ":1")
	for _, m := range w.machines {
		w.Cut(w.front, m)
	}
	began := w.Now()
	c.send("LLEN q", "BLPOP q 0.1").expect("-UNAVAILABLE…", "-UN…") // the pop waits for the read
	if took := w.Now() - began; took > gateway.DefaultTimeout*5/4 {
		t.Errorf("it took %v", took)
	}
}

func TestAPopInFlightGetsTheGatewaysTimeoutAfterItsOwn(t *testing.T) {
	w := newWorld(t, gateway.Config{})
	active, pusher := w.active("q"), w.dialer("q")()
	w.dial().says("DEL q", ":0") // which opens the gateway's id
	c := w.dial().blocks("BLPOP q 1.5")
	w.Slow(active, w.front, 50*ms, 0)
	pusher.says("RPUSH q 0", ":1")
	w.pass(70 * ms)
	pusher.says("LLEN q", ":0") // the pop is saved, and not yet answered
	w.Cut(w.front, active)
	w.pass(gateway.DefaultTimeout + 100*ms)
	w.Heal(w.front, active)
	c.expect(pair("q", "0"))
}
