package gateway_test

import (
	"fmt"
	"math/rand/v2"
	"slices"
	"strings"
	"testing"
	"time"

	"example.com/baton/internal/format"
	"example.com/baton/internal/front/command/commandtest"
	"example.com/baton/internal/front/gateway"
	"example.com/baton/internal/testing/simhost"
)

// someKeys returns a command on so many random keys of the first few, each in a form.
func someKeys(luck *rand.Rand, name, form string, count, of int) func() string {
	return func() string {
		command := name
		for _, i := range luck.Perm(of)[:count] {
			command += fmt.Sprintf(form, i)
		}
		return command
	}
}

// contend has so many clients send commands for a second, each after its last reply. None may fail. The result awaits
// their end, and returns how many were served. An MSET or DEL goes in a MULTI, so that it borrows its keys.
func (w *world) contend(clients int, command func() string) (served func() int) {
	count, end := 0, w.Now()+time.Second
	for range clients {
		c := w.dial()
		w.clients.Go(func() {
			for ; w.Now() < end && !w.t.Failed(); count++ {
				commands := []string{command()}
				if name, _, _ := strings.Cut(commands[0], " "); name == "MSET" || name == "DEL" {
					commands = inMulti(commands...)
				}
				c.send(commands...)
				for range commands {
					if reply, err := c.receive(); err != nil || reply.Kind == '-' {
						w.t.Errorf("a client got %s and %v", reply, err)
					}
				}
			}
			clients--
		})
	}
	return func() int {
		w.await(func() bool { return clients == 0 })
		return count
	}
}

func TestWritesOfManyOfTheSameKeysTakeTurns(t *testing.T) {
	w, luck := newWorld(t, gateway.Config{}), rand.New(rand.NewPCG(1, 0))
	for _, write := range []func() string{
		someKeys(luck, "MSET", " k%d v", 20, 200), someKeys(luck, "MSET", " k%d v", 3, 6), someKeys(luck, "MSET", " k%d v", 2, 6),
		someKeys(luck, "DEL a b", " item%d", 1, 1000),
	} {
		alone := w.contend(1, write)()
		if together := w.contend(50, write)(); together < alone {
			t.Errorf("with %.30s, 50 clients were served %d times, and one %d", write(), together, alone)
		}
	}
}

func TestReadsOfKeysThatKeepChangingDoNotExcludeEachOther(t *testing.T) {
	t.Parallel()
	for _, keys := range []int{1, 4} {
		t.Run(fmt.Sprint(keys, " at a time"), func(t *testing.T) {
			w, luck := newWorld(t, gateway.Config{}), rand.New(rand.NewPCG(1, 0))
			for i, m := range w.machines {
				w.Slow(m, w.machines[(i+1)%3], 4*ms, 0)
			}
			writes, reads := w.contend(8/keys, someKeys(luck, "MSET", " k%d v", keys, 8)), w.contend(40, someKeys(luck, "MGET", " k%d", 8, 8))
			if writes() < 16 || reads() < 400 {
				t.Errorf("%d writes and %d reads were served", writes(), reads())
			}
		})
	}
}

func TestShortPipelinesOfContendedCommandsEndWithinTheTimeout(t *testing.T) {
	const length = 40
	w := newWorld(t, gateway.Config{})
	var conns []*conn
	for range 40 {
		conns = append(conns, w.dial())
	}
	w.takesAtMost(gateway.DefaultTimeout, func() {
		for i, c := range conns {
			c.send(slices.Repeat([]string{fmt.Sprint("DEL a b item", i)}, length)...)
		}
		for _, c := range conns {
			c.expect(slices.Repeat([]string{":0"}, length)...)
		}
	})
}

func TestThoseWhoWaitForTheirTurnsOutlastAFault(t *testing.T) {
	t.Parallel()
	for i := range 6 {
		t.Run(fmt.Sprint(i), func(t *testing.T) {
			w, luck := newWorld(t, gateway.Config{}), rand.New(rand.NewPCG(uint64(i), 0))
			loads := []func() int{
				w.contend(10, someKeys(luck, "MSET", " k%d v", 4, 12)),
				w.contend(10, someKeys(luck, "MGET", " k%d", 8, 12)),
				w.contend(4, someKeys(luck, "SET", " k%d v", 1, 12)),
			}
			w.pass(300 * ms)
			victim := w.machines[i%3].Process()
			if victim.Pause(); i >= 3 {
				victim.Kill()
			}
			for _, served := range loads {
				if served() == 0 {
					t.Error("one kind was never served")
				}
			}
		})
	}
}

func TestAReadTooLargeForItsHoldsIsServedWhileItsKeysChange(t *testing.T) {
	const keys = 24
	w, luck := newWorld(t, gateway.Config{}), rand.New(rand.NewPCG(1, 0))
	c := w.dial()
	for i := range keys {
		c.says(fmt.Sprintf("SETRANGE k%d 499999 x", i), ":500000")
	}
	for i, m := range w.machines {
		w.Slow(m, w.machines[(i+1)%3], 15*ms, 0)
	}
	done, write := false, someKeys(luck, "SETRANGE", " k%d 0 y", 1, keys)
	for range 8 {
		writer := w.dial()
		w.clients.Go(func() {
			for !done {
				_, err := writer.send(write()).receive()
				done = done || err != nil
			}
		})
	}
	if reply := c.send(numbered("MGET", " k%d", keys)).next(); len(reply.Parts) != keys {
		t.Errorf("it got %.100s", reply)
	}
	done = true
}

// The loan's grant is behind the look's value, so the confirmation meets that loan. A second look would lose its hold.
func TestALargeReadThatMeetsALoanBorrowsItsKeysNext(t *testing.T) {
	w := newLoanWorld(t)
	w.c.says("SETRANGE "+w.far+" 4299999 x", ":4300000")
	w.Slow(w.lender, w.home, 40*ms, 0)
	read, began := "MGET a "+w.far+" "+w.beside("n"), w.Now()
	w.c.send(read).next()
	look := w.Now() - began
	w.takesAtMost(look*5/2, func() {
		w.c.send(read)
		w.pass(look / 2)
		w.dial().send("MULTI", "MSET a 1 "+w.beside("n")+" 1", "EXEC")
		w.pass(look)
		w.dial().send("INCR " + w.beside("n"))
		if reply := w.c.next(); len(reply.Parts) != 3 {
			t.Errorf("it got %.100s", reply)
		}
	})
}

// Each turn takes about 110 ms here.
func TestRivalsOnSlowDisksDoNotSpoilEachOthersTurns(t *testing.T) {
	t.Parallel()
	w := newWorldAt(t, gateway.Config{Timeout: 10 * time.Second}, format.Oldest)
	w.slowSyncs(30 * ms)
	w.Jitter = 4 * ms
	luck := rand.New(rand.NewPCG(1, 0))
	w.rush(w.dialMany(5), 20*time.Second, func(_ int, c *conn) {
		w.takesAtMost(900*ms, func() { c.finalReply(inMulti(someKeys(luck, "MSET", " k%d v", 2+luck.IntN(2), 4)())...) })
	})()
}

// A node that only its pulse speaks for is failed over after 1.2 s, which is more than the wait has left of the timeout.
func TestATransactionThatHasWaitedIsNotInDoubtWhenANodeIsThenStarved(t *testing.T) {
	t.Parallel()
	for _, role := range []string{"home", "lender"} {
		t.Run(role, func(t *testing.T) {
			w := newWorld(t, gateway.Config{})
			far := w.keyApartFrom("a")
			starved := map[string]*simhost.Machine{"home": w.active("a"), "lender": w.active(far)}[role]
			c, operator := w.dial().says(incrBoth("a", far), "*[:1 :1]"), w.dialFrom(w.clients, w.active("a").Name()+":7000")
			w.pass(2 * time.Second)
			operator.says("BATON PAUSE 1 400", "+OK")
			w.After(300*ms, func() { w.clients.Go(func() { _, _ = operator.Write([]byte("BATON PAUSE 2 350\r\n")) }) })
			w.After(630*ms, starved.Process().Starve)
			var reply commandtest.Reply
			w.takesAtMost(gateway.DefaultTimeout*11/10, func() { reply = c.send(incrBoth("a", far)).next() })
			switch {
			case strings.HasPrefix(reply.Text, "UNAVAILABLE"):
				c.says("MGET a "+far, `*[$"1" $"1"]`)
			case reply.String() != "*[:2 :2]":
				t.Errorf("it got %s", reply)
			}
		})
	}
}

func TestATransactionThatIsSentIntoAnOutageIsAnsweredAtItsTimeout(t *testing.T) {
	w := newWorld(t, gateway.Config{})
	c := w.dial().says(incrBoth("a", "b"), "*[:1 :1]")
	for _, m := range w.machines {
		m.Process().Pause()
	}
	w.takesAtMost(gateway.DefaultTimeout+10*ms, func() { c.says(incrBoth("a", "b"), "-UNKNOWN…") })
}
