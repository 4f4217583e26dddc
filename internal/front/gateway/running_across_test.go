package gateway_test

import (
	"fmt"
	"strings"
	"testing"
	"time"

	"example.com/baton/internal/front/gateway"
)

// bystanders count in {a}count and b while a script runs.
type bystanders struct {
	*world
	conns, sent []*conn
}

// Each kind adds 1 to both counts, or to one.
var bystanderKinds = [][]string{
	{"MULTI", "INCR {a}count", "INCR b", "EXEC"},
	{"MULTI", "INCR b", "INCR {a}count", "EXEC"},
	{"EVAL redis.call('INCR',KEYS[1])~return~redis.call('INCR',KEYS[2]) 2 b {a}count"},
	{"INCR {a}count"},
	{"INCR b"},
}

func newBystanders(w *world) *bystanders {
	b, addrs := &bystanders{world: w}, []string{plainAddr, w.otherGateway()}
	for i := range 30 {
		b.conns = append(b.conns, w.dialFrom(w.clients, addrs[i%2]))
	}
	return b
}

func (b *bystanders) start(n int, apart time.Duration) {
	for range n {
		i := len(b.sent)
		b.sent = append(b.sent, b.conns[i].send(bystanderKinds[i%len(bystanderKinds)]...))
		b.pass(apart)
	}
}

// check wants each to have run once or to have been refused, and some of each.
func (b *bystanders) check() {
	b.t.Helper()
	counts, refused := map[string]int{}, 0
	for i, c := range b.sent {
		commands := bystanderKinds[i%len(bystanderKinds)]
		for range len(commands) - 1 {
			c.next()
		}
		switch reply := c.next(); {
		case reply.Kind != '-':
			for word := range strings.FieldsSeq(strings.Join(commands, " ")) {
				counts[word]++
			}
		case strings.HasPrefix(reply.Text, "UNAVAILABLE"):
			refused++
		default:
			b.t.Errorf("client %d got %s for %q", i, reply, commands)
		}
	}
	if refused == 0 || refused == len(b.sent) {
		b.t.Errorf("%d of %d were refused", refused, len(b.sent))
	}
	b.pass(5 * time.Second)
	for _, key := range []string{"{a}count", "b"} {
		b.dial().says("INCRBY "+key+" 0", fmt.Sprint(":", counts[key]))
	}
}

func TestALongScriptLeavesNoTransactionInDoubt(t *testing.T) {
	t.Parallel()
	for lead := time.Duration(0); lead < 24*ms; lead += 3 * ms { // so that it begins at each step of the first ones
		t.Run(fmt.Sprint(lead), func(t *testing.T) {
			w := newWorld(t, gateway.Config{})
			b, c := newBystanders(w), w.dial()
			b.start(10, 0)
			w.pass(lead)
			c.runLongScript(3 * time.Second)
			b.start(20, 140*ms)
			c.expect(":1")
			b.check()
		})
	}
}

func TestALongScriptAcrossPartitionsIsAnsweredAndLeavesNothingInDoubt(t *testing.T) {
	w := newWorld(t, gateway.Config{})
	b, c := newBystanders(w), w.dial().says("SADD {a}set x y", ":2")
	w.dawdle = 3 * time.Second
	c.send("EVAL for~i=1,1e5~do~end~redis.call('SRANDMEMBER',KEYS[1])~return~redis.call('INCR',KEYS[2]) 3 {a}set {a}runs b")
	w.await(func() bool { return w.dawdle == 0 })
	b.start(30, 93*ms)
	c.expect(":1")
	b.check()
}

func TestWritesSentTwiceBehindALongScriptAreNotInDoubt(t *testing.T) {
	t.Parallel()
	for _, at := range []time.Duration{10 * ms, 150 * ms, 500 * ms} {
		t.Run(fmt.Sprint(at), func(t *testing.T) {
			w := newWorld(t, gateway.Config{})
			b, active := newBystanders(w), w.active("a")
			c := w.dial().runLongScript(3*time.Second, "INCR {a}runs")
			b.start(10, at/10)
			resetLinks(active.Process())
			b.start(20, 120*ms)
			c.expect(":1", ":2")
			b.check()
		})
	}
}

func TestAWriteThatRanBeforeALongScriptGetsItsReplyMeanwhile(t *testing.T) {
	w := newWorld(t, gateway.Config{})
	active, other := w.active("a"), w.dialFrom(w.clients, w.otherGateway())
	c := w.dial().says("INCR {a}count", ":1")
	w.Slow(active, w.front, 200*ms, 0)
	c.send("INCR {a}count")
	other.runLongScript(3 * time.Second)
	resetLinks(active.Process())
	w.Slow(active, w.front, 0, 0)
	w.takesAtMost(time.Second, func() { c.expect(":2") })
	other.expect(":1")
}

func TestASkipTakesAllOfItsNumbersOrNone(t *testing.T) {
	w := newWorld(t, gateway.Config{})
	c := w.dialFrom(w.clients, w.active("{06S}").Name()+":7000") // which is in slot 0
	id := c.send("ONCE.OPEN 1 0").next().Parts[2].Text
	for _, step := range [][2]string{
		{"ONCE.WRITE 1 0 2 ID 1 1 2 INCR {06S}", "done :1\r\n"},
		{"ONCE.SKIP 1 0 ID 1 3", "done 0"},
		{"ONCE.SKIP 1 0 ID 3 3", "done 0"}, // which leaves a gap
		{"ONCE.SKIP 1 0 ID 2 1", "done 0"},
		{"ONCE.SKIP 1 0 ID 2 5000", "done 0"},
		{"ONCE.SKIP 1 0 0 2 3", "done 0"},
		{"ONCE.SKIP 1 0 ID 2 3", "done 1"},
		{"ONCE.SKIP 1 0 ID 2 3", "done 1"},
		{"ONCE.WRITE 1 0 2 ID 3 2 2 INCR {06S}", "skipped "},
		{"ONCE.WRITE 1 0 2 ID 4 4 2 INCR {06S}", "done :2\r\n"},
		{"ONCE.SKIP 1 0 ID 0 5000", "done 0"},
		{"ONCE.SKIP 1 0 0 0 6", "done 0"},
		{"ONCE.SKIP 1 0 ID 0 6", "done 1"}, // those that are left
		{"ONCE.WRITE 1 0 2 ID 4 4", "done :2\r\n"},
		{"ONCE.WRITE 1 0 2 ID 5 4 2 INCR {06S}", "skipped "},
		{"ONCE.WRITE 1 0 2 ID 6 4 2 INCR {06S}", "skipped "},
	} {
		answer := c.send(strings.Replace(step[0], "ID", id, 1)).next()
		if got := answer.Parts[1].Text + " " + answer.Parts[2].Text; got != step[1] {
			t.Errorf("%s got %q, want %q", step[0], got, step[1])
		}
	}
}

// A command that has waited for its connection's earlier ones is left a tenth of the timeout.
func TestCommandsThatStartLateBehindALongScriptAreNotInDoubt(t *testing.T) {
	w := newWorld(t, gateway.Config{})
	other := w.dialFrom(w.clients, w.otherGateway())
	c := w.dial().runLongScript(6 * time.Second)
	other.send(append([]string{"GET {a}count", "INCR {a}count"}, bystanderKinds[1]...)...)
	other.expect("-UNAVAILABLE…", "-UNAVAILABLE…", "+OK", "+QUEUED", "+QUEUED", "-UNAVAILABLE…")
	c.expect(":1").says("EXISTS {a}count b", ":0")
}

func TestALongScriptMakesWayForACommittedTransaction(t *testing.T) {
	w := newWorld(t, gateway.Config{})
	c := w.dial().says("SADD {b}set x y", ":2")
	w.dawdle = time.Second
	c.send("EVAL for~i=1,1e5~do~end~redis.call('SRANDMEMBER',KEYS[1])~return~redis.call('INCR',KEYS[2]) 2 {b}set {a}count")
	w.pass(800 * ms)
	other := w.dial().says("SADD {a}set x y", ":2")
	var keepDawdling func()
	keepDawdling = func() {
		w.dawdle = 100 * ms
		w.After(50*ms, keepDawdling)
	}
	keepDawdling()
	other.send("EVAL for~i=1,30~do~for~j=1,1e5~do~end~redis.call('SRANDMEMBER',KEYS[1])~end~return~redis.call('INCR',KEYS[2]) 2 {a}set {a}runs")
	c.expect(":1")
	other.expect(":1").says("GET {a}count", `$"1"`)
}

func TestATransactionAcrossPartitionsOutwaitsDueFields(t *testing.T) {
	t.Parallel()
	for name, hot := range map[string]string{"at its home": "a", "at its lender": "b"} {
		t.Run(name, func(t *testing.T) {
			w := newWorld(t, gateway.Config{})
			c := w.dial().says("SINTER "+hot+" warm", "*[]", "MULTI", "+OK", "DEL {a}seats", "+QUEUED", "INCR b", "+QUEUED")
			w.dial().holdUntilNow()
			for _, m := range w.machines {
				m.Disk().SyncLatency = 80 * ms // so a full journal is still saved within the timeout
			}
			began := w.Now()
			if c.says("EXEC", "*[:1 :1]"); w.Now()-began < gateway.DefaultTimeout*5/4 {
				t.Errorf("the fields had all gone in %v, so this shows nothing", w.Now()-began)
			}
		})
	}
}
