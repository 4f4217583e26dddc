package gateway_test

import (
	"fmt"
	"math/rand/v2"
	"slices"
	"strconv"
	"strings"
	"testing"
	"time"

	"example.com/baton/internal/front/command/commandtest"
	"example.com/baton/internal/front/gateway"
)

// actor is one client of a random history. It checks what it is told against what must have happened by then.
type actor struct {
	*conn
	*rand.Rand
	other *conn // a second connection
}

func (a actor) do(command string) commandtest.Reply { return a.send(command).next() }

func inMulti(commands ...string) []string {
	return slices.Concat([]string{"MULTI"}, commands, []string{"EXEC"})
}

// lastOf takes so many replies.
func (c *conn) lastOf(replies int) (reply commandtest.Reply) {
	for range replies {
		reply = c.next()
	}
	return reply
}

func (a actor) exec(commands ...string) commandtest.Reply {
	return a.send(inMulti(commands...)...).lastOf(len(commands) + 2)
}

func (a actor) numbers(keys string) (numbers []int) {
	reply := a.do("MGET " + keys)
	for _, part := range reply.Parts {
		n, _ := strconv.Atoi(part.Text)
		numbers = append(numbers, n)
	}
	a.require(numbers != nil, "MGET %s gave %s", keys, reply)
	return numbers
}

func (a actor) require(ok bool, format string, args ...any) {
	if !ok {
		a.w.t.Errorf(format, args...)
	}
}

func (a actor) threeKeys(prefix string) []string {
	n := a.Uint32()
	return []string{fmt.Sprint(prefix, n, "x"), fmt.Sprint(prefix, n, "y"), fmt.Sprint(prefix, n, "z")}
}

// onceSeen has another connection make some keys in one transaction, and calls f as soon as the first can be read.
func (a actor) onceSeen(keys []string, f func()) {
	a.other.send(inMulti("SET "+keys[0]+" 1", "SET "+keys[1]+" 1", "SET "+keys[2]+" 1")...)
	for seen := false; !seen; {
		seen = a.do("EXISTS "+keys[0]).Text != "0"
	}
	f()
	a.other.lastOf(5)
}

func (a actor) transfers() {
	a.exec(fmt.Sprint("DECR account", a.IntN(4)), fmt.Sprint("INCR account", a.IntN(4)))
}

func (a actor) audits() {
	n := a.numbers("account0 account1 account2 account3")
	a.require(n == nil || n[0]+n[1]+n[2]+n[3] == 0, "the accounts are %v", n)
}

func (a actor) overwrites() {
	a.exec([]string{"DEL p q r", "UNLINK r q p", fmt.Sprintf("MSET p %d q %[1]d r %[1]d", a.Uint32())}[min(a.IntN(5), 2)])
	n := a.numbers("p q r")
	a.require(n == nil || n[0] == n[1] && n[1] == n[2], "keys that are written together are %v", n)
	count := a.do("EXISTS p q r")
	a.require(count.Text == "0" || count.Text == "3", "%s of them exist", count)
}

func (a actor) countsInTurn() {
	for i := range 4 {
		a.do(fmt.Sprint("INCR count", i))
	}
}

func (a actor) readsCounts() {
	n := a.numbers("count3 count2 count1 count0")
	a.require(n == nil || slices.IsSorted(n) && n[3] <= n[0]+1, "the counts are %v", n)
}

func (a actor) sweeps() {
	keys := a.threeKeys("swept")
	a.onceSeen(keys, func() {
		found := a.do("KEYS " + strings.TrimSuffix(keys[0], "x") + "?")
		a.require(len(found.Parts) == 3, "a sweep found %s", found)
	})
}

func (a actor) flushes() {
	keys := a.threeKeys("flushed")
	a.onceSeen(keys, func() { a.do("FLUSHALL") })
	left := a.do("EXISTS " + strings.Join(keys, " "))
	a.require(left.Text == "0", "a flush left %s of a transaction's keys", left)
}

func (a actor) holdsBriefly() {
	keys, life := a.threeKeys("hold"), 1+a.IntN(20)
	got := a.exec(fmt.Sprint("SET ", keys[0], " 1 PX ", life), fmt.Sprint("SET ", keys[1], " 1 PX ", life), "PTTL "+keys[0], "PTTL "+keys[1])
	a.require(got.String() == fmt.Sprintf("*[+OK +OK :%d :%[1]d]", life), "holds of %d ms gave %s", life, got)
	a.w.clients.Sleep(time.Duration(life)*ms + 300*ms) // a role change can lengthen a life
	left := a.do("EXISTS " + strings.Join(keys, " "))
	a.require(left.Text == "0", "%s of the holds outlived their time", left)
}

func TestRandomHistoriesOfTransactionsWithSweepsFlushesAndShortLives(t *testing.T) {
	t.Parallel()
	for seed := range uint64(4) {
		t.Run(fmt.Sprint(seed), func(t *testing.T) {
			w, luck := newWorld(t, gateway.Config{Timeout: 15 * time.Second}), rand.New(rand.NewPCG(seed, 0))
			roles := []func(actor){
				actor.transfers, actor.audits, actor.countsInTurn, actor.readsCounts, actor.readsCounts, actor.sweeps, actor.holdsBriefly,
				actor.overwrites, actor.overwrites,
			}
			if seed%4 == 0 {
				roles = []func(actor){actor.flushes, actor.holdsBriefly}
			}
			busy, stop := len(roles), false
			for _, role := range roles {
				a := actor{w.dial(), luck, w.dial()}
				w.clients.Go(func() {
					for ; !stop && !t.Failed(); w.clients.Sleep(time.Duration(luck.IntN(3000)) * time.Microsecond) {
						role(a)
					}
					busy--
				})
			}
			for range 6 {
				i := luck.IntN(3)
				m := w.machines[i]
				m.Disk().SyncLatency = time.Duration(luck.IntN(4)) * ms
				w.Slow(m, w.machines[(i+1)%3], time.Duration(luck.IntN(3))*ms, ms)
				if w.pass(300 * ms); luck.IntN(2) == 0 {
					m.Process().Kill()
					w.start(i)
				} else {
					m.Process().Pause()
					w.pass(time.Duration(luck.IntN(200)) * ms)
					m.Process().Resume()
				}
				w.pass(300 * ms)
			}
			stop = true
			w.await(func() bool { return busy == 0 })
		})
	}
}
