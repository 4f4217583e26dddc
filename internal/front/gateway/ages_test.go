package gateway_test

import (
	"fmt"
	"slices"
	"strings"
	"testing"
	"time"

	"example.com/baton/internal/cluster/partmap"
	"example.com/baton/internal/front/gateway"
	"example.com/baton/internal/front/resp"
	"example.com/baton/internal/testing/simhost"
)

func TestATransactionGetsItsTurnThoughItsHomesClockIsAhead(t *testing.T) {
	w := newLoanWorld(t)
	w.gain(w.lender, 4*time.Second)
	w.checkTurnOfFarHome()
}

func TestATransactionGetsItsTurnThoughItsHomesClockIsSecondsAhead(t *testing.T) {
	w := newLoanWorld(t)
	w.allBut(w.lender, func(m *simhost.Machine) { m.Process().PauseWithClock() })
	w.pass(4 * time.Second)
	w.allBut(w.lender, func(m *simhost.Machine) { m.Process().Resume() })
	w.pass(time.Second)
	w.settle()
	w.checkTurnOfFarHome()
}

func (w *loanWorld) checkTurnOfFarHome() {
	const rivals = 3
	for range 100 { // so that it is the home
		w.c.send(incrBoth(w.far, "warm")).next()
	}
	begun := 0
	served := w.contend(rivals, func() string {
		begun++
		return incrBoth("a", "b")
	})
	w.await(func() bool { return begun > 2*rivals })
	before := begun
	w.c.send(inMulti("INCR "+w.far, "INCR a", "INCR b")...).expect("+OK", "+QUEUED", "+QUEUED", "+QUEUED", "*[:101 …")
	if passed := begun - before; passed > 3*rivals {
		w.t.Errorf("%d clients began %d transactions while it waited", rivals, passed)
	}
	served()
}

// lineUp has rivals at another gateway keep borrowing a set that is too large to be shared. The result awaits their end.
func (w *world) lineUp(rivals int, length time.Duration, home, set string) (runs func() int) {
	addr, conns := w.otherGateway(), []*conn{}
	for range rivals {
		conns = append(conns, w.dialFrom(w.clients, addr))
	}
	conns[0].says("SADD "+set+" "+strings.Repeat("x", 70<<10), ":1")
	return w.rush(conns, length, func(_ int, c *conn) {
		if reply := c.finalReply(inMulti("INCR "+home, "SADD "+set+" y")...); reply.Kind == '-' {
			w.t.Errorf("a rival got %s", reply)
		}
	})
}

func TestATransactionThatAFaultHasHeldUpKeepsItsTurn(t *testing.T) {
	w := newWorld(t, gateway.Config{})
	far := w.keyApartFrom("a")
	home, c := w.active("a"), w.dial().says("DEL a "+far, ":0")
	w.slowSyncs(8 * ms)
	ended := w.lineUp(30, 3*time.Second, "a", far)
	w.pass(time.Second)
	w.Cut(w.front, home)
	c.send(inMulti("SET a 0", "SADD "+far+" z")...)
	w.pass(1300 * ms)
	w.Heal(w.front, home)
	c.expect("+OK", "+QUEUED", "+QUEUED", "*[+OK :1]")
	ended()
}

// keysApart returns keys of further partitions, which are not on the home's node.
func (w *loanWorld) keysApart(count int) (keys []string) {
	partitionOf := func(key string) int { return resp.Slot([]byte(key)) * partitions / partmap.Slots }
	taken := []int{partitionOf(w.far)}
	for i := 0; len(keys) < count; i++ {
		if key := fmt.Sprint("k", i); !slices.Contains(taken, partitionOf(key)) && w.active(key) != w.home {
			keys, taken = append(keys, key), append(taken, partitionOf(key))
		}
	}
	return keys
}

func TestOldTransactionsThatAreStuckLeaveTheirOtherKeysAlone(t *testing.T) {
	t.Parallel()
	for _, obstacle := range []string{"a loan at a lender", "a loan at the home", "a script at the home"} {
		t.Run(obstacle, func(t *testing.T) {
			w := newLoanWorld(t)
			keys := w.keysApart(3)
			home, hot, other, awaited := keys[0], keys[1], keys[2], w.far
			switch obstacle {
			case "a loan at the home":
				home = w.beside("home")
			case "a script at the home":
				home, awaited = "{a}home", "{a}more"
			}
			w.c.says("SADD "+hot+" "+strings.Repeat("x", 70<<10), ":1")
			stuck, healthy := w.dialMany(20), w.dial()
			for range 50 { // which makes them the homes
				w.c.says("SINTER a x", "*[]", "SINTER "+home+" y", "*[]", "SINTER "+other+" z", "*[]")
			}
			w.c.says("SADD {a}set x y", ":2")
			w.dawdle = 5 * time.Second
			w.c.send(strings.Replace(longScript, " 2 ", " 3 ", 1) + " " + w.far)
			w.await(func() bool { return w.dawdle == 0 })
			for _, c := range stuck {
				c.send(inMulti("INCR "+home, "INCR "+awaited, "SADD "+hot+" y")...)
			}
			w.slowSyncs(4 * ms)
			w.pass(time.Second)
			for range 5 {
				w.takesAtMost(300*ms, func() { healthy.finalReply(inMulti("INCR "+other, "SADD "+hot+" z")...) })
			}
		})
	}
}

// They come again before the nodes have set their clocks.
func TestTransactionsKeepTheirTurnsThroughARestartOfAllNodes(t *testing.T) {
	t.Parallel()
	for _, down := range []time.Duration{20 * ms, 50 * ms, 100 * ms} {
		t.Run(fmt.Sprint(down), func(t *testing.T) {
			w := newWorld(t, gateway.Config{})
			far := w.keyApartFrom("a")
			w.slowSyncs(8 * ms)
			ended := w.lineUp(12, 2500*ms, "a", far)
			w.pass(400 * ms)
			for _, m := range w.machines {
				m.Process().Kill()
			}
			w.pass(down)
			for i := range w.machines {
				w.start(i)
			}
			ended()
		})
	}
}
