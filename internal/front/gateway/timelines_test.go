package gateway_test

import (
	"fmt"
	"strings"
	"testing"
	"time"

	"example.com/baton/internal/front/gateway"
	"example.com/baton/internal/storage/timeline"
	"example.com/baton/internal/testing/simhost"
)

// entry is the reply of a read that finds one, whose field "n" has its id's first number.
func entry(key string, n int) string {
	return fmt.Sprintf(`*[*[$%q *[*[$"%d-0" *[$"n" $"%[2]d"]]]]]`, key, n)
}

func (c *conn) adds(key string, numbers ...int) *conn {
	for _, n := range numbers {
		c.says(fmt.Sprint("XADD ", key, " ", n, " n ", n), fmt.Sprintf(`$"%d-0"`, n))
	}
	return c
}

func TestAnEntryEndsTheWaitOfEveryReaderThatWantsIt(t *testing.T) {
	bothWays(t, func(w *world, dial func() *conn) {
		adder := dial().adds("q", 1)
		var readers []*conn
		for _, from := range []string{"{q}none q 0 $", "q $", "q 1", "q +1-0"} {
			readers = append(readers, dial().blocks("XREAD BLOCK 0 STREAMS "+from, "PING"))
		}
		later, last := dial().blocks("XREAD BLOCK 0 STREAMS q 2"), dial().blocks("XREAD BLOCK 0 STREAMS {q}new +")
		w.pass(2 * gateway.DefaultTimeout)
		adder.says("XGROUP CREATE q g 0", "+OK").adds("q", 2)
		for _, c := range readers {
			c.expect(entry("q", 2), "+PONG")
		}
		adder.adds("q", 3).adds("{q}new", 7)
		later.expect(entry("q", 3))
		last.expect(entry("{q}new", 7))
	})
}

func TestAReadThatNeedNotWait(t *testing.T) {
	bothWays(t, func(w *world, dial func() *conn) {
		c, began := dial().adds("q", 1), w.Now()
		c.says("XREAD BLOCK 0 STREAMS {q}none q $ 0", entry("q", 1), "XREAD BLOCK 0 STREAMS q +", entry("q", 1))
		c.says("XREAD BLOCK 0 STREAMS q bad", "-ERR Invalid stream ID…", "XREAD BLOCK -1 STREAMS q $", "-ERR timeout is negative")
		c.says("XREAD BLOCK 0 STREAMS q other $ $", "-CROSSSLOT…", "SET {q}s 1", "+OK", "XREAD BLOCK 0 STREAMS {q}s $", "-WRONGTYPE…")
		c.says("XREADGROUP GROUP g c BLOCK 0 STREAMS q >", "-NOGROUP…", "XGROUP CREATE q g $", "+OK")
		c.says("XREADGROUP GROUP g c BLOCK 0 STREAMS q 0", `*[*[$"q" *[]]]`)
		c.says("MULTI", "+OK", "XREAD BLOCK 0 STREAMS q $", "+QUEUED", "XREADGROUP GROUP g c BLOCK 0 STREAMS q >", "+QUEUED", "EXEC", "*[N N]")
		if took := w.Now() - began; took > 300*ms {
			w.t.Errorf("they took %s", took)
		}
	})
}

func TestAReadEndsAtItsOwnTimeout(t *testing.T) {
	bothWays(t, func(w *world, dial func() *conn) {
		c := dial().says("XGROUP CREATE q g $ MKSTREAM", "+OK")
		for _, read := range []string{"XREAD BLOCK %d STREAMS q $", "XREAD BLOCK %d STREAMS q 0", "XREADGROUP GROUP g idle BLOCK %d STREAMS q >"} {
			for _, timeout := range []time.Duration{ms, 4500 * ms} {
				began := w.Now()
				c.says(fmt.Sprintf(read, timeout.Milliseconds()), "N")
				if took := w.Now() - began; took < timeout || took > timeout+30*ms {
					w.t.Errorf("%q of %s took %s", read, timeout, took)
				}
			}
		}
		c.says("XGROUP CREATECONSUMER q g idle", ":0")
	})
}

func TestEachGroupDealsAnEntryToItsEarliestWaiter(t *testing.T) {
	bothWays(t, func(_ *world, dial func() *conn) {
		adder := dial().says("XGROUP CREATE q g $ MKSTREAM", "+OK", "XGROUP CREATE q h $", "+OK")
		var waiters []*conn
		for _, who := range []string{"g a", "g b", "h a", "g c"} {
			waiters = append(waiters, dial().blocks("XREADGROUP GROUP "+who+" COUNT 1 BLOCK 0 STREAMS q >"))
		}
		adder.adds("q", 1, 2)
		for i, n := range []int{1, 2, 1} {
			waiters[i].expect(entry("q", n))
		}
		adder.says("XGROUP SETID q g 1", "+OK")
		waiters[3].expect(entry("q", 2))
		adder.says("XPENDING q g", `*[:2 $"1-0" $"2-0" *[*[$"a" $"1"] *[$"c" $"1"]]]`)
	})
}

func TestAGroupsWaitersHearThatItHasGone(t *testing.T) {
	bothWays(t, func(_ *world, dial func() *conn) {
		for _, end := range [][2]string{{"XGROUP DESTROY q g", "-NOGROUP…"}, {"DEL q", "-NOGROUP…"}, {"PEXPIRE q 20", "-NOGROUP…"}, {"FLUSHALL", "-NOGROUP…"}, {"SET q 1", "-WRONGTYPE…"}} {
			c := dial().says("XGROUP CREATE q g $ MKSTREAM", "+OK")
			waiters := []*conn{dial().blocks("XREADGROUP GROUP g a BLOCK 0 STREAMS q >"), dial().blocks("XREADGROUP GROUP g b BLOCK 0 STREAMS q >")}
			c.send(end[0]).next()
			for _, waiter := range waiters {
				waiter.expect(end[1])
			}
		}
	})
}

var strikes = map[string]func(*world, *simhost.Machine){
	"kill":        func(_ *world, m *simhost.Machine) { m.Process().Kill() },
	"freeze":      func(_ *world, m *simhost.Machine) { m.Process().Pause() },
	"reset links": func(_ *world, m *simhost.Machine) { m.Process().ResetConnections(1) },
	"restart all": func(w *world, _ *simhost.Machine) { w.restartAll() },
}

// The entry is saved while the gateway hears nothing, so a reader that asked for "$" again would miss it.
func TestReadersMissNothingThroughAFault(t *testing.T) {
	for name, strike := range strikes {
		t.Run(name, func(t *testing.T) {
			w := newWorld(t, gateway.Config{})
			active, adder := w.active("q"), w.dialer("q")()
			w.dial().says("XGROUP CREATE q g $ MKSTREAM", "+OK")
			reader, member := w.dial().blocks("XREAD BLOCK 0 STREAMS q $"), w.dial().blocks("XREADGROUP GROUP g a BLOCK 0 STREAMS q >")
			w.pass(50 * ms)
			w.Slow(active, w.front, 200*ms, 0)
			adder.adds("q", 1)
			strike(w, active)
			reader.expect(entry("q", 1))
			member.expect(entry("q", 1))
		})
	}
}

// Each step of a job's life is saved, and not yet answered, at the fault in turn.
func TestEntriesAreDeliveredAndAcknowledgedOnceThroughAFault(t *testing.T) {
	for name, strike := range strikes {
		for _, struck := range []string{"XADD", "XREADGROUP", "XACK"} {
			t.Run(name+"/"+struck, func(t *testing.T) {
				w := newWorld(t, gateway.Config{})
				c, active := w.dial().says("XGROUP CREATE q g $ MKSTREAM", "+OK"), w.active("q")
				var last timeline.ID
				for job := range 3 {
					send := func(command string) *conn {
						if job != 1 || !strings.HasPrefix(command, struck) {
							return c.send(command)
						}
						w.Slow(active, w.front, 50*ms, 0)
						c.blocks(command)
						strike(w, active)
						return c
					}
					text := send("XADD q * n 1").next().Text
					id, _ := timeline.ParseID([]byte(text), 0)
					if !last.Before(id) {
						t.Fatalf("%s came after %v", text, last)
					}
					last = id
					send("XREADGROUP GROUP g a BLOCK 0 STREAMS q >").expect(`*[*[$"q" *[*[$"` + text + `" *[$"n" $"1"]]]]]`)
					send("XACK q g " + text).expect(":1")
				}
				c.says("XLEN q", ":3", "XPENDING q g", "*[:0 _ _ N]")
			})
		}
	}
}

func TestAReadWaitsAtTheClusterPortToo(t *testing.T) {
	w := newWorld(t, gateway.Config{})
	reader := w.dialFrom(w.clients, clusterAddr).blocks("XREAD BLOCK 0 STREAMS q $")
	w.pass(100 * ms)
	w.dial().adds("q", 1)
	reader.expect(entry("q", 1))
}

// After a role change nobody's turn comes for a while, not even that of a read which is going to fail.
func TestAReadThatFailsAfterARoleChangeCreatesNothing(t *testing.T) {
	w := newWorld(t, gateway.Config{})
	c := w.dial().adds("q", 1).says("XGROUP CREATE {q}a g $ MKSTREAM", "+OK")
	w.restartAll()
	c.says("XLEN q", ":1")
	w.dialer("q")().says("XREADGROUP GROUP g c BLOCK 0 STREAMS {q}a {q}none q > > >", "-NOGROUP…")
	c.says("EXISTS {q}none", ":0", "XGROUP CREATE q g $", "+OK", "XINFO CONSUMERS q g", "*[]", "XINFO CONSUMERS {q}a g", "*[]")
}

func TestManyQueuesOfOneKeyAreEachCalledForTheirOwnChanges(t *testing.T) {
	bothWays(t, func(_ *world, dial func() *conn) {
		const groups = 20
		c, waiters := dial().adds("q", 1), map[int]*conn{}
		for i := range groups {
			g := i * 7 % groups
			c.says(fmt.Sprint("XGROUP CREATE q ", g, " $"), "+OK")
			waiters[g] = dial().blocks(fmt.Sprint("XREADGROUP GROUP ", g, " c BLOCK 0 STREAMS q >"))
		}
		for g := range groups / 2 {
			c.says(fmt.Sprint("XGROUP SETID q ", g, " 0"), "+OK")
			waiters[g].expect(entry("q", 1))
		}
		c.says("MULTI", "+OK", "XGROUP CREATECONSUMER q 0 d", "+QUEUED", "XADD q 2 n 2", "+QUEUED", "EXEC", `*[:1 $"2-0"]`)
		for g := groups / 2; g < groups; g++ {
			waiters[g].expect(entry("q", 2))
		}
	})
}

// The transaction has been seen at its home, and its lender has yet to hear of that.
func TestTheLastIDOfAKeyOnLoanIsThatAfterItsTransaction(t *testing.T) {
	bothWays(t, func(w *world, dial func() *conn) {
		far := w.keyApartFrom("q")
		home, lender := w.active(far), w.active("q")
		writer, seer, reader := w.dial().adds("q", 1), w.dialer(far)(), dial().says("XLEN q", ":1")
		w.Slow(home, lender, 15*ms, 0)
		writer.send("EVAL redis.call('xadd',KEYS[1],2,'n',2)~redis.call('xadd',KEYS[2],2,'n',2) 2 " + far + " q")
		for seer.send("XLEN "+far).next().Text == "0" {
			w.pass(ms)
		}
		reader.says("XREAD BLOCK 200 STREAMS q $", "N")
	})
}

func TestAReadAtAGatewayWithNoMapIsRefusedInTime(t *testing.T) {
	w := newWorld(t, gateway.Config{Users: shop()})
	w.outage(func() {
		for _, read := range []string{"XREAD BLOCK 10 STREAMS q 0", "XREAD BLOCK 10 STREAMS q $", "XREADGROUP GROUP g a BLOCK 10 STREAMS q >"} {
			w.dial().says("AUTH shop pohs", "+OK", read, "-UNAVAILABLE The gateway has no map…")
		}
	})
}

func TestANodeWithNoMapDoesNotGuessTheFormatLevel(t *testing.T) {
	w := newWorld(t, gateway.Config{})
	for _, m := range w.machines {
		m.Process().Kill()
	}
	w.start(0)
	w.pass(time.Second)
	w.dialFrom(w.clients, w.machines[0].Name()+":7000").says("XREAD BLOCK 10 STREAMS q 0", "-CLUSTERDOWN…")
}

// Valkey's does not, so the comparison with it leaves these out.
func TestAWatchNoticesChangesOfGroups(t *testing.T) {
	bothWays(t, func(_ *world, dial func() *conn) {
		c, other := dial().adds("q", 1), dial()
		for _, change := range []string{"XGROUP CREATE q g 0", "XREADGROUP GROUP g a STREAMS q >", "XCLAIM q g b 0 1", "XAUTOCLAIM q g a 0 0", "XACK q g 1", "XSETID q 5"} {
			c.says("WATCH q", "+OK")
			other.send(change).next()
			c.says("MULTI", "+OK", "XLEN q", "+QUEUED", "EXEC", "N")
		}
	})
}
