package gateway_test

import (
	"fmt"
	"slices"
	"strings"
	"testing"
	"time"

	"example.com/baton/internal/front/gateway"
)

const tooLong = "-UNAVAILABLE The pipeline is too long, so the command changed nothing"

// sendsBeforeReading writes transactions with large requests and large replies, and only then reads. Each must run whole or
// be refused, and none may run behind one that was refused.
func (c *conn) sendsBeforeReading(transactions int) {
	t := c.w.t
	t.Helper()
	c.w.ShortIO = 0
	for range transactions {
		c.send("MULTI", "INCR a", "ECHO "+strings.Repeat("v", 256<<10), "EXEC")
	}
	ran, refused := 0, false
	for i := range 4 * transactions {
		switch reply := c.next().String(); {
		case reply == tooLong:
			refused = true
		case refused || reply[0] == '-':
			t.Fatalf("reply %d is %.80s", i, reply)
		case reply[0] == '*':
			ran++
		}
	}
	if !refused || ran == 0 {
		t.Errorf("%d of %d ran", ran, transactions)
	}
	c.says("MULTI", "+OK", "INCR a", "+QUEUED", "EXEC", fmt.Sprintf("*[:%d]", ran+1))
}

func TestAClientThatIsStuckInSendingGetsEveryReply(t *testing.T) {
	atEachDoor(t, gateway.Config{}, func(_ *world, dial func() *conn) { dial().sendsBeforeReading(700) })
}

func TestAPipelineThatOutgrowsTheBudgetGetsEveryReply(t *testing.T) {
	newWorld(t, gateway.Config{BufferBytes: 32 << 20}).dial().sendsBeforeReading(300)
}

func TestRefusalsLastToTheEndOfATransaction(t *testing.T) {
	atEachDoor(t, gateway.Config{}, func(w *world, dial func() *conn) {
		const echoes = 700
		c, echo := dial(), "ECHO "+strings.Repeat("v", 256<<10)
		w.ShortIO = 0
		for range echoes {
			c.send(echo)
		}
		c.send("MULTI")
		for range echoes {
			c.next()
		}
		c.expect(tooLong).says("INCR a", tooLong).says("EXEC", tooLong).says("GET a", "_")
	})
}

func TestAPipelineMayTakeMinutesToArrive(t *testing.T) {
	atEachDoor(t, gateway.Config{}, func(w *world, dial func() *conn) {
		const reads = 20
		c := dial().says("SET a "+strings.Repeat("v", 1<<20), "+OK").send("INCR {a}n").send(slices.Repeat([]string{"GET a"}, reads)...)
		for range 4 {
			w.pass(20 * time.Second)
			c.send("PING")
		}
		c.expect(":1").expect(slices.Repeat([]string{`$"vvv…`}, reads)...).expect("+PONG", "+PONG", "+PONG", "+PONG")
	})
}

func TestAStopAnswersAllOfABusyPipeline(t *testing.T) {
	for name, form := range map[string]struct {
		writes int
		whole  bool
	}{"that it has the time for": {170, true}, "that would take minutes": {2000, false}} {
		t.Run(name, func(t *testing.T) {
			w := newWorld(t, gateway.Config{})
			direct, c := w.dialer("a")(), w.dial().says("SET a 0", "+OK")
			w.Slow(w.active("a"), w.front, 50*ms, 0)
			c.send(slices.Repeat([]string{"INCR a", "WAIT 0 0"}, form.writes)...) // each WAIT waits for the write before it
			began, stoppedAt := w.Now(), time.Duration(0)
			w.front.Process().Go(func() { w.WindDown(); w.Drain(); stoppedAt = w.Now() })
			ran := 0
			for range form.writes {
				if reply := c.next().String(); reply != tooLong {
					ran++
				}
				c.next()
			}
			c.expectEnd()
			w.await(func() bool { return stoppedAt != 0 })
			if took := stoppedAt - began; took < 8*time.Second || took > 30*time.Second || (ran == form.writes) != form.whole {
				t.Errorf("the stop took %v, and ran %d of %d writes", took, ran, form.writes)
			}
			direct.says("GET a", fmt.Sprintf(`$"%d"`, ran))
		})
	}
}
