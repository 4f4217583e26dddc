package gateway_test

import (
	"bytes"
	"slices"
	"strconv"
	"strings"
	"testing"
	"time"

	"example.com/baton/internal/front/gateway"
)

// crashUnread is crash for a client that has output waiting. What the kernel has taken still arrives.
func (c *conn) crashUnread() *conn {
	c.w.front.Process().Pause()
	c.SetTimeout(50 * ms)
	for block := make([]byte, 64<<10); ; {
		n, err := c.Read(block)
		if c.in = append(c.in, block[:n]...); err != nil {
			return c.crash()
		}
	}
}

// popsBehind sends a pop behind reads of 1 MiB, and gives them all the time to run.
func (w *world) popsBehind(reads int) *conn {
	w.ShortIO = 0
	other := w.keyApartFrom("a") // or the pop would wait for the reads
	c := w.dial().says("RPUSH {a}q job next", ":2", "SET "+other+" "+strings.Repeat("v", 1<<20), "+OK", "LPOP {a}none", "_").expectingSmallReplies()
	c.send(append(slices.Repeat([]string{"GET " + other}, reads), "LPOP {a}q")...)
	w.pass(500 * ms)
	w.dialer("a")().says("LLEN {a}q", ":1")
	return c
}

func (c *conn) expectPopBehind(reads int) *conn {
	return c.expect(slices.Repeat([]string{`$"vvv…`}, reads)...).expect(`$"job"`)
}

func TestAPopOutlivesACrashWhileItsConnectionCloses(t *testing.T) {
	w, _ := newSupervisedWorld(t)
	c := w.popsBehind(2).raw("*x\r\n").send("LPOP {a}q")
	w.pass(50 * ms)
	c.crashUnread().send("PING").expectPopBehind(2).expectEnd()
	w.dialer("a")().says("LLEN {a}q", ":1")
}

func TestAPopOutlivesACrashBehindManyLongReplies(t *testing.T) {
	w, _ := newSupervisedWorld(t)
	w.popsBehind(40).crashUnread().expectPopBehind(40).says("LPOP {a}q", `$"next"`)
}

func TestAPopOutlivesACrashAheadOfMuchInput(t *testing.T) {
	w, _ := newSupervisedWorld(t)
	c := w.popsBehind(10).send(slices.Repeat([]string{"EXISTS " + strings.Repeat("k", 1<<20)}, 40)...)
	w.pass(500 * ms)
	c.crashUnread().expectPopBehind(10)
	for range 40 {
		c.next()
	}
	c.says("LPOP {a}q", `$"next"`)
}

// A stock client throws away all of a pipeline if it misses any reply, so each refusal must come too.
func TestAPopOutlivesACrashWhileItsPipelineIsRefused(t *testing.T) {
	const writes = 40
	w := newWorld(t, gateway.Config{Keeper: newKeeper(), BufferBytes: 24 << 20})
	c := w.popsBehind(10).send(slices.Repeat([]string{"SET b " + strings.Repeat("v", 1<<20)}, writes)...)
	c.raw("*3\r\n$3\r\nSET\r\n$1\r\nb\r\n$100000\r\n" + strings.Repeat("v", 50_000))
	w.pass(500 * ms)
	c.crashUnread().raw(strings.Repeat("v", 50_000) + "\r\n").send("LPOP {a}q")
	c.expectPopBehind(10).expect(slices.Repeat([]string{tooLong}, writes+2)...).expectEnd()
	w.dialer("a")().says("LLEN {a}q", ":1")
}

// Its output never runs dry, so its trail cannot advance.
func TestATrailOfASlowReaderIsBoundedAndLosesNothing(t *testing.T) {
	const pairs = 100
	w, k := newSupervisedWorld(t)
	w.ShortIO = 0
	direct, c := w.dialer("a")(), w.dial().says("RPUSH {a}q"+strings.Repeat(" job", pairs), ":100", "SET a "+strings.Repeat("v", 1<<20), "+OK")
	c.send(slices.Repeat([]string{"GET a", "LPOP {a}q"}, pairs)...)
	written := 0
	for i := range pairs {
		c.expect(`$"vvv…`, `$"job"`)
		w.pass(5 * ms)
		listed := must(strconv.Atoi(direct.send("LLEN {a}q").next().String()[1:]))
		written, k.output = written+bytes.Count(k.output, []byte("j")), k.output[:0]
		if left := k.Remains(0, k.read, k.written); left == nil && written+listed < pairs {
			t.Fatalf("after %d pops, a crash would lose an element", i)
		} else if left != nil && len(left.Replies) > pairs {
			t.Fatalf("the trail has %d replies", len(left.Replies))
		}
	}
}

// Neither begins a command, at which a full trail would be broken.
func TestATrailDoesNotGrowWithoutLimitByWhatIsPushedOrSkipped(t *testing.T) {
	const pieces, pieceBytes = 700, 50 << 10
	piece := strings.Repeat("k", pieceBytes)
	for name, flood := range map[string]func(*conn){
		"invalidations": func(c *conn) {
			writer := c.w.dial().says("SET a "+strings.Repeat("v", 1<<20), "+OK")
			c.tracks("BCAST").says("WATCH a", "+OK")
			for range 31 { // which nearly fills it, and sooner
				c.send("GET a").next()
			}
			for range 30 {
				writer.says("SET "+piece+" 1", "+OK")
				c.expect(`>[$"invalidate" *[$"kkk…`)
			}
		},
		"a refused request": func(c *conn) {
			c.says("PING", "+PONG").raw("*" + strconv.Itoa(2+pieces) + "\r\n$3\r\nDEL\r\n")
			for range pieces {
				c.raw("$" + strconv.Itoa(pieceBytes) + "\r\n" + piece + "\r\n")
			}
		},
	} {
		t.Run(name, func(t *testing.T) {
			k := newKeeper()
			w := newWorld(t, gateway.Config{Keeper: k, BufferBytes: 8 << 20})
			w.ShortIO = 0
			c := w.dial().says("RPUSH q job", ":1", "LPOP q", `$"job"`)
			flood(c)
			if w.pass(50 * ms); k.Remains(0, k.read, k.written) != nil {
				t.Error("the trail holds all of it")
			}
		})
	}
}

func TestAPopHasATrailWhateverItsConnectionsState(t *testing.T) {
	long := strings.Repeat("n", 1000)
	for name, pairs := range map[string][]string{
		"long names": {"CLIENT SETNAME " + long, "+OK", "CLIENT SETINFO LIB-NAME " + long, "+OK", "CLIENT SETINFO LIB-VER " + long, "+OK"},
		"caching":    {"CLIENT TRACKING ON OPTIN", "…", "CLIENT CACHING YES", "…", "MULTI", "+OK"},
	} {
		t.Run(name, func(t *testing.T) {
			w, k := newSupervisedWorld(t)
			c := w.dial().says("RPUSH q job", ":1").says(pairs...)
			w.Slow(w.active("q"), w.front, 50*ms, 0)
			c.send("LPOP q", "EXEC")
			w.pass(30 * ms)
			if left := k.Remains(0, k.read, k.written); left == nil || len(left.Unanswered) != 1 {
				t.Errorf("a crash would leave %.200v", left)
			}
		})
	}
}

// To close it would make a stock client send its INCR again.
func TestAClientThatHasWrittenHasWhatIsUnfinishedRefused(t *testing.T) {
	value := strings.Repeat("v", 1<<20)
	for name, form := range map[string]struct{ commands, replies []string }{
		"request":              {[]string{"MSET" + strings.Repeat(" {a}k "+value, 6)}, []string{tooLong}},
		"transaction":          {inMulti(slices.Repeat([]string{"SET {a}k " + value[:100_000]}, 60)...), nil},
		"behind a blocked pop": {[]string{"BLPOP {a}q 1", "MSET" + strings.Repeat(" {a}k "+value, 6)}, []string{"N", tooLong}},
	} {
		t.Run(name, func(t *testing.T) {
			w := newWorld(t, gateway.Config{BufferBytes: 2 << 20})
			w.ShortIO = 0
			c := w.dial().send("INCR a").send(form.commands...).expect(":1").expect(form.replies...)
			if form.replies == nil {
				c.lastOf(len(form.commands) - 1)
				c.expect(tooLong)
			}
			w.pass(time.Second)
			if c.says("EXISTS {a}k", ":0", "INCR a", ":2"); w.Stats().BufferBytes > 0 {
				t.Errorf("%+v", w.Stats())
			}
		})
	}
}

func TestUnfinishedRequestsOfClientsThatHaveWrittenStayWithinTheBudget(t *testing.T) {
	w := newWorld(t, gateway.Config{BufferBytes: 4 << 20})
	w.ShortIO = 0
	var all []*conn
	for range 40 {
		all = append(all, w.dial().send("INCR a").raw("*3\r\n$3\r\nSET\r\n$1\r\nk\r\n$500000\r\n"+strings.Repeat("v", 400_000)))
	}
	if w.pass(100 * ms); w.Stats().BufferBytes > 4<<20 {
		t.Errorf("%+v", w.Stats())
	}
	for _, c := range all {
		if got := c.raw(strings.Repeat("v", 100_000) + "\r\n").lastOf(2).String(); got != "+OK" && got != tooLong {
			t.Errorf("it got %s", got)
		}
		c.says("GET a", `$"40"`)
	}
}
