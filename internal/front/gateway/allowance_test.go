package gateway_test

// These tests are of requests that wait for a node's allowance.

import (
	"fmt"
	"io"
	"slices"
	"strings"
	"testing"

	"example.com/baton/internal/front/gateway"
	"example.com/baton/internal/platform/scheduler"
)

// newTightWorld has nodes with 512 KiB for small replies, and room for one large reply at a time.
func newTightWorld(t *testing.T) *world {
	w := newWorld(t, gateway.Config{})
	w.allowanceBytes, w.ShortIO = 4<<20, 0
	w.restartAll()
	w.settle()
	return w
}

func TestHomesLeaveTheirLendersTheMemoryForReplies(t *testing.T) {
	t.Parallel()
	for name, request := range map[string]string{"read": "MGET KEYS", "write": "MULTI;INCR views;MGET KEYS;EXEC"} {
		t.Run(name, func(t *testing.T) {
			w, keys := newTightWorld(t), ""
			for i := range 12 {
				keys += fmt.Sprint(" k", i)
				w.dial().says(fmt.Sprint("SETRANGE k", i, " 49999 x"), ":50000")
			}
			commands := strings.Split(strings.Replace(request, "KEYS", keys, 1), ";")
			var crowd []*conn
			for range 8 {
				crowd = append(crowd, w.dial().send(commands...))
			}
			for _, c := range crowd {
				for range commands[1:] {
					c.expect("+…")
				}
				c.expect("*[…")
			}
		})
	}
}

const largeBytes = 2<<20 + 1

// withLargeValues sets the key a, and pushes an element of the same size to {a}jobs.
func (c *conn) withLargeValues() *conn {
	return c.says(fmt.Sprint("SETRANGE a ", largeBytes-1, " x"), ":…", "EVAL return~redis.call('rpush',KEYS[2],redis.call('get','a')) 2 a {a}jobs", ":1")
}

func TestAPopThatWaitsForMemoryIsRefusedAndTakesNothing(t *testing.T) {
	t.Parallel()
	for _, pop := range []string{"LPOP {a}jobs", "EVAL return~redis.call('lpop',KEYS[1]) 1 {a}jobs"} {
		t.Run(pop[:4], func(t *testing.T) {
			w := newTightWorld(t)
			c := w.dial().withLargeValues()
			stuck := w.dialer("a")().blocks("GET a")
			w.pass(100 * ms)
			c.says(pop, "-UNAVAILABLE…")
			stuck.next()
			c.says("LLEN {a}jobs", ":1", pop, "$…")
		})
	}
}

func TestSmallCommandsPassOneThatWaitsForMemory(t *testing.T) {
	t.Parallel()
	for _, large := range []string{"GET a", "KEYS *", "LPOP {a}jobs"} {
		t.Run(large[:3], func(t *testing.T) {
			w := newTightWorld(t)
			c := w.dial().withLargeValues()
			c.says("EVAL for~i=1,2200~do~redis.call('set','{a}'..i..('k'):rep(1000),1)~end 1 a", "_")
			w.dialer("a")().blocks("GET a")
			w.pass(100 * ms)
			w.dial().blocks(large)
			for n := range 25 { // past its timeout
				w.takesAtMost(150*ms, func() { c.says("INCR {a}n", fmt.Sprint(":", n+1)) })
				w.pass(80 * ms)
			}
		})
	}
}

func TestARequestThatIsHandedBackKeepsItsPlaceInLineForMemory(t *testing.T) {
	w := newTightWorld(t)
	c, dial := w.dial().withLargeValues(), w.dialer("a")
	for range 3 {
		slow := dial()
		w.clients.Go(func() {
			for range 8 {
				slow.send("GET a")
				_, _ = slow.Read(make([]byte, 1))
				w.clients.Sleep(150 * ms)
				_, _ = io.CopyN(io.Discard, slow, int64(len(fmt.Sprint(largeBytes))+largeBytes+4))
			}
		})
	}
	w.pass(50 * ms)
	c.says("LPOP {a}jobs", "$…")
}

func TestReadsPassAWriteThatWaitsForAnyOtherReason(t *testing.T) {
	w := newWorld(t, gateway.Config{})
	c, direct := w.dial().says("INCR a", ":1"), w.dialer("a")()
	direct.says("BATON PAUSE 1 400", "+OK")
	c.blocks("INCR a")
	w.pass(300 * ms)
	direct.says("BATON PAUSE 2 400", "+OK")
	w.takesAtMost(150*ms, func() { w.dial().says("GET a", `$"1"`) })
	c.expect(":2")
}

func TestWritesPassASweepThatWaitsForAThread(t *testing.T) {
	w := newWorld(t, gateway.Config{})
	c, active := w.dial().says("EVAL for~i=1,5000~do~redis.call('set','{a}'..i,1)~end 1 a", "_"), w.active("a")
	p, threads := active.Process(), w.nodes[slices.Index(w.machines, active)].Keeper().Scheduler
	for range scheduler.Places(1) {
		p.Go(func() { threads.Run(scheduler.Command, func(*scheduler.Job) { p.Sleep(1200 * ms) }) })
	}
	w.pass(10 * ms)
	sweeper := w.dial().blocks("KEYS *5000")
	w.takesAtMost(450*ms, func() { c.says("INCR a", ":1") })
	sweeper.expect(`*[$"{a}5000"]`)
}

func TestAForwardedWriteOutwaitsAStall(t *testing.T) {
	w := newWorld(t, gateway.Config{})
	far := w.keyApartFrom("a")
	other, c := w.dialer(far)(), w.dialer("a")().says("INCR a", ":1", "INCR "+far, ":1")
	other.stallWrites(ms)
	c.send("INCR a", "INCR "+far)
	other.stallWrites(3000 * ms)
	c.expect(":2", ":2")
}
