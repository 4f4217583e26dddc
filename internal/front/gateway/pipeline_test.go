package gateway_test

import (
	"fmt"
	"slices"
	"strings"
	"testing"
	"time"

	"example.com/baton/internal/front/gateway"
)

// sendAll writes a pipeline that is too long for the socket, while the caller reads the replies.
func (c *conn) sendAll(commands []string) *conn {
	c.w.clients.Go(func() { c.send(commands...) })
	return c
}

func TestALongPipelineDoesNotWaitForEachOfItsReads(t *testing.T) {
	const carts, roundTrip = 4000, 10 * ms
	for name, form := range map[string][4]string{
		"one partition":   {"HINCRBY {a}%d n 1", ":1", "HGETALL {a}%d", `*[$"n" $"1"]`},
		"many partitions": {"HGETALL c%d", "*[]", "HINCRBY c%d n 1", ":1"},
		"across slots":    {"INCR c%d", ":1", "MGET c%d none", `*[$"1" _]`},
	} {
		t.Run(name, func(t *testing.T) {
			w := newWorld(t, gateway.Config{})
			for _, m := range w.machines {
				w.Slow(m, w.front, roundTrip, 0)
			}
			var commands, replies []string
			for i := range carts {
				commands, replies = append(commands, fmt.Sprintf(form[0], i), fmt.Sprintf(form[2], i)), append(replies, form[1], form[3])
			}
			began := w.Now()
			w.dial().sendAll(commands).expect(replies...)
			if trips := (w.Now() - began) / roundTrip; trips > carts/20 {
				t.Errorf("%d pairs took %d round trips", carts, trips)
			}
		})
	}
}

func TestAReplyThatIsTooLongToLogSeesNoLaterWrite(t *testing.T) {
	for _, fault := range []bool{false, true} {
		t.Run(fmt.Sprint("fault ", fault), func(t *testing.T) {
			w := newWorld(t, gateway.Config{})
			long := strings.Repeat("v", 200<<10)
			c, active := w.dial().says("SET {a}long "+long, "+OK"), w.active("a")
			w.Slow(active, w.front, 10*ms, 0)
			var commands, replies []string
			for i := 1; i <= 600; i++ {
				commands, replies = append(commands, "INCR a", "MGET a"), append(replies, fmt.Sprint(":", i), fmt.Sprintf(`*[$"%d"]`, i))
				if i%150 == 0 {
					commands, replies = append(commands, "MGET a {a}long"), append(replies, fmt.Sprintf(`*[$"%d" $"vvv…`, i))
				}
			}
			c.sendAll(commands).expect(replies[:400]...)
			if fault {
				active.Process().Kill()
			}
			if c.expect(replies[400:]...); w.Stats().Resent == 0 {
				t.Error("no read was numbered, or a long reply was logged")
			}
		})
	}
}

func TestAPipelineOfMostlyReadsLogsFewOfThem(t *testing.T) {
	w := newWorld(t, gateway.Config{})
	c, active := w.dial().says("SET {a}page "+strings.Repeat("v", 16<<10), "+OK"), w.active("a")
	w.Slow(active, w.front, 10*ms, 0)
	var commands, replies []string
	for i := range 10 {
		commands = append(append(commands, slices.Repeat([]string{"GET {a}page"}, 300)...), "INCR a")
		replies = append(append(replies, slices.Repeat([]string{`$"vvv…`}, 300)...), fmt.Sprint(":", i+1))
	}
	before := active.Disk().Used()
	c.sendAll(commands).expect(replies...)
	if w.pass(5 * time.Second); active.Disk().Used()-before > 8<<20 {
		t.Errorf("reading 47 MiB took %d MiB of the disk", (active.Disk().Used()-before)>>20)
	}
}

func TestALonePipelineOfSlowScriptsRunsWhole(t *testing.T) {
	const count = 700
	w := newWorld(t, gateway.Config{RefuseAfter: gateway.DefaultRefuseAfter})
	c := w.dial().says("SADD {a}set x y", ":2")
	for range 50 { // after which it may have many commands under way
		c.says("SET a 0", "+OK")
	}
	w.dawdleEach = 30 * ms
	c.sendAll(slices.Repeat([]string{longScript}, count))
	for i := range count {
		c.expect(fmt.Sprint(":", i+1))
	}
}

func TestABlockingReadStartsOnceAPartitionThatTimedOutIsBack(t *testing.T) {
	w := newWorld(t, gateway.Config{Timeout: 40 * ms}) // which is less than a failover takes
	c, active := w.dial().says("XADD jobs 1 n 1", `$"1-0"`), w.active("jobs")
	active.Process().Pause()
	c.says("GET {jobs}a", "-UNAVAILABLE…") // whose sending is then lost with the failover
	w.pass(3 * time.Second)
	c.says("XREAD BLOCK 100 STREAMS jobs 0", "*[…")
}

// Each reply comes soon after the last, so they could all wait to share one write.
func TestAReplyDoesNotOutwaitItsTimeoutForThoseBehindIt(t *testing.T) {
	const timeout, count = 200 * ms, 200
	w := newWorld(t, gateway.Config{Timeout: timeout})
	far := w.keyApartFrom("a")
	c := w.dial().says("MSET a 0 "+far+" 0", "+OK")
	w.ShortIO = 0
	w.Slow(w.front, w.active("a"), ms, 0)
	w.Slow(w.front, w.active(far), ms, 0)
	commands := slices.Repeat([]string{"COPY a " + far + " REPLACE"}, count)
	w.takesAtMost(timeout+20*ms, func() { c.send(commands...).expect(":1") })
	c.expect(slices.Repeat([]string{":1"}, count-1)...)
}
