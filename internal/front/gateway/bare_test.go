package gateway_test

import (
	"fmt"
	"slices"
	"strings"
	"testing"
	"time"

	"example.com/baton/internal/front/gateway"
	"example.com/baton/internal/front/resp"
	"example.com/baton/internal/storage/store"
	"example.com/baton/internal/testing/known"
)

func TestABareWriteIsAtomic(t *testing.T) {
	w := newLoanWorld(t)
	w.Slow(w.front, w.lender, 200*ms, 0)
	for _, write := range []string{"MSET a 1 " + w.far + " 1", "DEL a " + w.far, "UNLINK a " + w.far} {
		w.c.says("MSET a 0 "+w.far+" 0", "+OK")
		writer := w.dial().send(write)
		for range 8 {
			w.pass(30 * ms)
			parts := w.c.send(inMulti("INCR {a}reads", "MGET a "+w.far)...).lastOf(4).Parts[1].Parts
			if parts[0].Text != parts[1].Text {
				t.Fatalf("amid %s, a transaction saw %v", write, parts)
			}
		}
		writer.next()
	}
}

func TestABareReadLateInALongPipelineIsAtomic(t *testing.T) {
	w := newLoanWorld(t)
	const count = 3000
	writer := w.dial().sendAll(slices.Repeat([]string{incrBoth("a", w.far)}, count))
	w.Slow(w.front, w.lender, 5*ms, 0)
	// No bundle takes a PING along, so this pipeline is slow.
	w.c.sendAll(slices.Repeat([]string{"MGET a " + w.far, "MGET a " + w.far, "PING"}, count))
	for i := range 3 * count {
		if parts := w.c.next().Parts; len(parts) > 0 && parts[0].Text != parts[1].Text {
			t.Fatalf("read %d saw %v", i, parts)
		}
	}
	writer.lastOf(count)
}

func TestABareCommandOverHundredsOfPartitionsIsAtomic(t *testing.T) {
	const keys = 2000
	w := newWorld(t, gateway.Config{})
	w.wipe()
	w.found(256)
	w.restartGateway(w.config.Nodes...)
	w.Slow(w.front, w.machines[0], 5*ms, 0)
	writer, reader, seen := w.dial(), w.dial(), map[string]int{}
	writer.sendAll(slices.Repeat([]string{numbered("MSET", " k%d v", keys), numbered("DEL", " k%d", keys)}, 5))
	for range 20 {
		seen[reader.send(numbered("EXISTS", " k%d", keys)).next().String()]++
	}
	writer.expect(slices.Repeat([]string{"+OK", fmt.Sprint(":", keys)}, 5)...)
	if seen[":0"]+seen[fmt.Sprint(":", keys)] != 20 {
		t.Errorf("EXISTS gave %v", seen)
	}
	writer.says("MULTI", "+OK", numbered("DEL", " k%d", keys), "-CROSSSLOT…", "DISCARD", "+OK")
}

func TestABareWriteIsNotSentToAHomeThatIsOut(t *testing.T) {
	w := newWorld(t, gateway.Config{})
	far := w.keyApartFrom("a")
	home, c := w.active("a"), w.dial().says("MSET a 0 "+far+" 0", "+OK")
	w.CutOneWay(w.front, home)
	w.dial().send("MGET a " + far) // by which the gateway notices
	w.pass(600 * ms)
	c.says("DEL a "+far, "-UNAVAILABLE…")
	w.takesAtMost(100*ms, func() { c.says("GET {"+far+"}other", "_") })
	w.HealAll()
	w.pass(5 * time.Second)
	c.says("EXISTS a "+far, ":2")
}

func TestKnownIssueABareWriteInDoubtHoldsUpItsHealthyPartitions(t *testing.T) {
	w := newWorld(t, gateway.Config{})
	far := w.keyApartFrom("a")
	home, c := w.active("a"), w.dial().says("DEL a "+far, ":0")
	w.Cut(w.front, home)
	reply := c.says("DEL a "+far, "-UNKNOWN…").send("GET {" + far + "}other").next()
	known.Issue(t, reply.Kind == '-', "a healthy partition's other key gave %s", reply)
}

func TestACommandThatFailsInABundleFailsAlone(t *testing.T) {
	w := newWorld(t, gateway.Config{})
	long := strings.Repeat("k", store.MaxKeyBytes+1)
	c := w.dial().says("RPUSH list x", ":1")
	w.ShortIO = 0
	c.says("MSET a 1 list2 1", "+OK", "MSET a 2 b", "-ERR wrong number…", "INCR a", ":2", "MSET list x c 1", "+OK", "LPUSH list y", "-WRONGTYPE…")
	w.front.Process().Pause()
	c.send("MSET a 3 b 3", "INCR a", "MSET a 9 "+long+" 1", "INCR a", "DEL b c", "GET a")
	w.pass(10 * ms)
	w.front.Process().Resume()
	c.expect("+OK", ":4", "-ERR…", ":5", ":2", `$"5"`)
}

func TestABundleRunsOnceAndInOrderThroughAFault(t *testing.T) {
	t.Parallel()
	for i := range 12 {
		t.Run(fmt.Sprint(i), func(t *testing.T) {
			w := newLoanWorld(t)
			var commands, replies []string
			for n := 1; n <= 3000; n++ {
				commands = append(commands, fmt.Sprintf("MSET b %d %s %[1]d", n, w.far), "INCR a", "MGET a "+w.far, "DEL b "+w.far)
				replies = append(replies, "+OK", fmt.Sprint(":", n), fmt.Sprintf(`*[$"%d" $"%[1]d"]`, n), ":2")
			}
			w.c.sendAll(commands).expect(replies[:2000]...)
			w.pass(time.Duration(i) * 400 * time.Microsecond)
			victim := w.machines[i%3].Process()
			if victim.Pause(); i%2 == 0 {
				victim.Kill()
			}
			w.c.expect(replies[2000:]...)
		})
	}
}

// The bundle's home could borrow the key before the slow link has brought it the earlier write.
func TestAMemberOfABundlePassesNoEarlierCommand(t *testing.T) {
	w := newWorld(t, gateway.Config{})
	far := w.keyApartFrom("b")
	c := w.dial().says("MSET b 0 "+far+" 0", "+OK")
	w.ShortIO = 0
	near := "0"
	for i := 1; w.active(near) != w.active("b") || resp.Slot([]byte(near)) == resp.Slot([]byte("b")); i++ {
		near = fmt.Sprint(i)
	}
	w.Slow(w.front, w.active(far), 30*ms, 0)
	c.send("SET "+far+" 1", "MSET b 1 "+near+" 1", "MSET b 2 "+far+" 2").expect("+OK", "+OK", "+OK")
	c.says("GET "+far, `$"2"`)
}

func TestOnlyTheWritesOfABundleAreInDoubt(t *testing.T) {
	w := newWorld(t, gateway.Config{})
	far := w.keyApartFrom("a")
	c := w.dial().says("MSET a 0 "+far+" 0", "+OK")
	w.ShortIO = 0
	w.CutOneWay(w.active("a"), w.front)
	w.takesAtMost(gateway.DefaultTimeout*5/4, func() {
		c.says("MSET a 1 "+far+" 1", "-UNKNOWN…", "INCR a", "-UNKNOWN…", "MSET b 1 "+far+" 5", "-UNKNOWN…", "GET a", "-UNAVAILABLE…")
	})
	w.HealAll()
	c.says("MGET a b "+far, `*[$"2" $"1" $"5"]`)
}

func TestABareWriteBehindACommandThatMetAnOutageHasTimeToRun(t *testing.T) {
	w := newShippedWorld(t, 50*ms)
	far := w.keyApartFrom("a")
	c := w.dial().says("MSET a 0 "+far+" 0", "+OK", "SET a 0", "+OK")
	for _, m := range w.machines {
		m.Disk().Stall(gateway.DefaultTimeout - 200*ms)
	}
	c.says("INCR a", ":1", "DEL a "+far, ":2")
}
