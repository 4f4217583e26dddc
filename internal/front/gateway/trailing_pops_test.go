package gateway_test

import (
	"bytes"
	"fmt"
	"math/rand/v2"
	"slices"
	"strconv"
	"strings"
	"testing"
	"time"

	"example.com/baton/internal/front/gateway"
	"example.com/baton/internal/front/resp"
)

func newSupervisedWorld(t *testing.T) (*world, *keeper) {
	k := newKeeper()
	return newWorld(t, gateway.Config{Keeper: k}), k
}

func TestOnlyAConnectionThatPopsHasATrail(t *testing.T) {
	w, k := newSupervisedWorld(t)
	c := w.dial().says("RPUSH q 1", ":1", "DEL a", ":0", "EVAL "+incr+" 1 a", ":1", "MULTI", "+OK", "INCR a", "+QUEUED", "EXEC", "*[:2]")
	if k.Socket != nil {
		t.Fatal("it has a trail before its first pop")
	}
	c.says("LPOP q", `$"1"`).crash().says("GET a", `$"2"`)
}

// The element has left its list, and its reply is on the way. A successor could fetch that only by its number.
func TestAPopsNumberIsOnTheTrailBeforeItRuns(t *testing.T) {
	for name, commands := range map[string][]string{
		"plain":                   {"LPOP q"},
		"blocking":                {"BLPOP q 0"},
		"script":                  {"EVAL return~redis.call('lpop',KEYS[1]) 1 q"},
		"transaction":             {"MULTI", "LPOP q", "EXEC"},
		"watched":                 {"WATCH q", "LLEN q", "MULTI", "LPOP q", "EXEC"},
		"behind a breaker":        {"CLIENT SETNAME worker", "GET q2", "LPOP q"},
		"before a message":        {"LPOP q", "PUBLISH news x"},
		"before a breaker":        {"LPOP q", "CLIENT SETNAME worker"},
		"with a message":          {"MULTI", "LPOP q", "PUBLISH news x", "EXEC"},
		"late in a slow pipeline": append(slices.Repeat([]string{"INCR {q}n", "WAIT 0 0"}, 30), "LPOP q"),
		"before a late breaker":   append(slices.Repeat([]string{"INCR {q}n", "WAIT 0 0"}, 30), "LPOP q", "CLIENT SETNAME worker"),
		"before a mistake":        {"LPOP q", "NONSENSE"},
		"before much input":       {"LPOP q", "ECHO " + strings.Repeat("x", 400<<10)},
	} {
		t.Run(name, func(t *testing.T) {
			w, k := newSupervisedWorld(t)
			direct, c := w.dialer("q")(), w.dial().says("RPUSH q job", ":1")
			w.Slow(w.active("q"), w.front, 50*ms, 0)
			for c.send(commands...); direct.send("LLEN q").next().String() != ":0"; {
				w.pass(5 * ms)
			}
			if left := k.Remains(0, k.read, k.written); left == nil || len(left.Unanswered) != 1 {
				t.Errorf("a crash would leave %.200v", left)
			}
		})
	}
}

func TestATrailThatBeginsInsideATransactionRepeatsNoReply(t *testing.T) {
	for want, watch := range map[string][]string{`*[$"job" :0]`: nil, "N": {"WATCH q {q}other", "+OK", "LLEN q", ":1"}} {
		t.Run(want, func(t *testing.T) {
			w, _ := newSupervisedWorld(t)
			c := w.dial().says("RPUSH q job", ":1").says(watch...).says("MULTI", "+OK", "LPOP q", "+QUEUED", "LLEN q", "+QUEUED")
			w.Cut(w.front, w.active("q"))
			c.blocks("EXEC").crash()
			w.HealAll()
			c.expect(want).says("PING", "+PONG")
		})
	}
}

func TestABlockedPopKeepsTheRestOfItsTimeThroughACrash(t *testing.T) {
	w, _ := newSupervisedWorld(t)
	c, began := w.dial().blocks("BLPOP q 5"), w.Now()
	w.pass(2 * time.Second)
	c.crash().expect("N")
	if took := w.Now() - began; took < 4900*ms || took > 5100*ms {
		t.Errorf("it waited for %v", took)
	}
}

func TestABlockedStreamReadMissesNoEntryAtACrash(t *testing.T) {
	for _, read := range []string{"XREAD BLOCK 0 STREAMS s $", "XREADGROUP GROUP g ada BLOCK 0 NOACK STREAMS s >"} {
		t.Run(read, func(t *testing.T) {
			w, _ := newSupervisedWorld(t)
			direct := w.dialer("s")().says("XGROUP CREATE s g $ MKSTREAM", "+OK")
			c := w.dial().says("LPOP q", "_").blocks(read)
			w.pass(100 * ms)
			w.front.Process().Pause()
			direct.says("XADD s 1-1 f v", `$"1-1"`)
			c.crash().expect(`*[*[$"s" *[*[$"1-1"…`)
		})
	}
}

// The partition's receipt has come, and its word that the message is posted has not.
func TestAPopThatPublishesOutlivesACrashAfterItsReceipt(t *testing.T) {
	for want, commands := range map[string][]string{
		`*[$"job" :1]`: {"MULTI", "LPOP q", "PUBLISH news x", "EXEC"},
		`$"job"`:       {"EVAL redis.call('publish','news','x')return~redis.call('lpop',KEYS[1]) 1 q"},
	} {
		t.Run(commands[0][:4], func(t *testing.T) {
			w, _ := newSupervisedWorld(t)
			sub, c := w.dialer("news")().says("SUBSCRIBE news", "*[…"), w.dial().says("RPUSH q job next", ":2")
			w.Slow(w.active("q"), w.front, 50*ms, 0)
			c.send(commands...)
			w.pass(80 * ms)
			for range commands[1:] {
				c.expect("+…")
			}
			c.crash().expect(want).says("LLEN q", ":1")
			sub.expect(message("news", "x")).hearsNothing()
		})
	}
}

func TestAMessagesNumberIsOnTheTrailBeforeItIsSent(t *testing.T) {
	w, k := newSupervisedWorld(t)
	sub, c := w.dialer("news")().says("SUBSCRIBE news", "*[…"), w.dial().says("LPOP q", "_", "PUBLISH other x", ":0")
	w.Slow(w.active("news"), w.front, 50*ms, 0)
	c.send("PUBLISH news x")
	sub.expect(message("news", "x"))
	if left := k.Remains(0, k.read, k.written); left == nil || len(left.Unanswered) != 1 {
		t.Errorf("a crash would leave %.200v", left)
	}
}

// Each pop waits for the command before it, and each of those for a pop. At 20 ms each, that would take 20 s.
func TestAPipelineThatKeepsBreakingItsTrailEndsInTimeAndLosesNothing(t *testing.T) {
	const pops = 1000
	w, _ := newSupervisedWorld(t)
	c := w.dial().says("RPUSH q"+strings.Repeat(" job", pops), ":"+strconv.Itoa(pops))
	w.Slow(w.active("q"), w.front, 20*ms, 0)
	began, left := w.Now(), pops
	c.send(slices.Repeat([]string{"LPOP q", "CLIENT SETNAME worker"}, pops)...)
	for range pops {
		if got := c.next().String(); got == `$"job"` {
			left--
		} else if !strings.HasPrefix(got, "-UNAVAILABLE") {
			t.Fatalf("a pop got %s", got)
		}
		c.expect("+OK")
	}
	if took := w.Now() - began; took > gateway.DefaultTimeout*5/4 {
		t.Errorf("it took %v", took)
	}
	c.says("LLEN q", ":"+strconv.Itoa(left), "CLIENT SETNAME worker", "+OK", "LPOP q", `$"job"`)
}

// Its input never runs dry, but none of it waits long.
func TestAConnectionThatCallersShareHasNoPopRefusedForItsTrail(t *testing.T) {
	w, _ := newSupervisedWorld(t)
	c, pair := w.dial(), []string{"LPOP q", "CLIENT SETNAME worker"}
	w.Slow(w.active("q"), w.front, 20*ms, 0)
	c.send(slices.Repeat(pair, 8)...)
	for range 300 {
		c.expect("_", "+OK").send(pair...)
	}
}

// A later write must not pass the one that is in doubt, so the connection cannot go on.
func TestAPopBehindAWriteInDoubtOutlivesACrash(t *testing.T) {
	w, _ := newSupervisedWorld(t)
	c := w.dial().says("RPUSH q job", ":1")
	other := w.keyApartFrom("q")
	c.says("SET "+other+" 0", "+OK")
	w.CutOneWay(w.active(other), w.front)
	c.says("INCR "+other, "-UNKNOWN…")
	c.says("LPOP nothing{q}", "_").send("GET "+other, "LPOP q", "SET "+other+" 5") // the read holds the element back
	w.pass(50 * ms)
	c.crash()
	w.HealAll()
	c.expect("-UNAVAILABLE…", `$"job"`, "-UNAVAILABLE…").expectEnd()
}

// A successor lacks its subscription, and must tell the messages that it has had from its replies.
func TestASubscribersPopOutlivesACrash(t *testing.T) {
	for name, size := range map[string]int{"behind whole messages": 1, "behind half a message": 8 << 20} {
		t.Run(name, func(t *testing.T) {
			w, k := newSupervisedWorld(t)
			other, text := w.keyApartFrom("q"), strings.Repeat("x", size)
			c := w.dial().says("HELLO 3", "%…", "SUBSCRIBE news", ">…", "RPUSH q job", ":1", "LPOP {q}none", "_")
			w.Cut(w.front, w.active(other))
			c.send("ECHO first", "GET "+other, "LPOP q") // the read holds the element back
			w.pass(50 * ms)
			c.expect(`$"first"`)
			w.dial().says("PUBLISH news "+text, ":1")
			w.pass(50 * ms)
			if left := k.Remains(0, k.read, k.written); left == nil || len(left.RestOfPush) > 0 != (size > 1) {
				t.Fatalf("a crash would leave %.200v", left)
			}
			c.crashUnread()
			w.HealAll()
			c.expect(">"+message("news", text)[1:], "-UNAVAILABLE…", `$"job"`).expectEnd()
		})
	}
}

// What it cannot tell of must wait for the element before it, and the rest it must tell of.
func TestAPopOutlivesACrashWhateverFollowsIt(t *testing.T) {
	for name, c := range map[string]struct{ commands, replies []string }{
		"a read from now on":         {[]string{"XREAD BLOCK 30 STREAMS s $"}, []string{"N"}},
		"a mistake":                  {[]string{"NONSENSE"}, []string{"-ERR…"}},
		"a mistake in a transaction": {[]string{"MULTI", "INCR {q}n", "DBSIZE", "EXEC", "GET {q}n"}, []string{"+OK", "+QUEUED", "-NOMULTI…", "-EXECABORT…", "_"}},
		"an unknown script in one":   {[]string{"MULTI", "EVALSHA " + strings.Repeat("f", 40) + " 0", "EXEC"}, []string{"+OK", "-EXECABORT…", "-NOSCRIPT…"}},
	} {
		for _, late := range []bool{false, true} {
			t.Run(fmt.Sprint(name, ", sent late: ", late), func(t *testing.T) {
				w, _ := newSupervisedWorld(t)
				other, worker := w.keyApartFrom("q"), w.dial().says("RPUSH q job", ":1", "LPOP {q}none", "_")
				w.Cut(w.front, w.active(other))
				worker.send("MULTI", "GET "+other, "EXEC", "LPOP q").expect("+OK", "+QUEUED") // the read holds the element back
				if !late {
					worker.send(c.commands...)
				}
				w.pass(50 * ms)
				if worker.crash(); late {
					worker.send(c.commands...)
				}
				w.HealAll()
				worker.expect("*[_]", `$"job"`).expect(c.replies...).says("LLEN q", ":0")
			})
		}
	}
}

func TestAnUnknownScriptStillAbortsItsTransactionAfterACrash(t *testing.T) {
	w, _ := newSupervisedWorld(t)
	c := w.dial().says("LPOP q", "_", "MULTI", "+OK", "INCR n", "+QUEUED", "EVALSHA "+strings.Repeat("f", 40)+" 0", "-EXECABORT…")
	c.crash().says("EXEC", "-NOSCRIPT…", "GET n", "_")
}

func TestASubscribersPopAcrossPartitionsOutlivesACrash(t *testing.T) {
	w, _ := newSupervisedWorld(t)
	other := w.keyApartFrom("q")
	c := w.dial().says("HELLO 3", "%…", "SUBSCRIBE news", ">…", "RPUSH q job", ":1", "LPOP {q}none", "_")
	near := "0"
	for i := 1; w.active(near) != w.active("q") || resp.Slot([]byte(near)) == resp.Slot([]byte("q")); i++ {
		near = strconv.Itoa(i)
	}
	w.Cut(w.front, w.active(other))
	c.send("GET "+other, "MULTI", "LPOP q", "INCR "+near, "EXEC") // the read holds the element back
	w.pass(100 * ms)
	c.crash()
	w.HealAll()
	c.expect("-UNAVAILABLE…", "+OK", "+QUEUED", "+QUEUED", `*[$"job" :1]`).expectEnd()
}

// Whatever is pipelined around a pop, the trail is whole from when its element leaves the list until that is written.
func TestNoPipelineBreaksTheTrailUnderAnElement(t *testing.T) {
	const script, unknown = "EVAL return~redis.call('lpop',KEYS[1]) ", "EVALSHA ffffffffffffffffffffffffffffffffffffffff 0"
	pops := []string{
		"LPOP q", "BLPOP q 1", "LMPOP 2 z q LEFT", script + "1 q", script + "2 q a", "MULTI;LPOP q;EXEC", "MULTI;LPOP q;PUBLISH n x;EXEC",
		"WATCH q a;GET a;MULTI;LPOP q;SET b 1;EXEC",
	}
	others := []string{
		"GET {q}n", "INCR {q}n", "MGET a b {q}n", "MSET a 1 {q}m 2", "DEL a b", "RENAME a b", "DBSIZE", "SCAN 0", "TIME", "NONSENSE", "DISCARD", "EXEC",
		unknown, "SCRIPT LOAD return~1", "SELECT 0", "WATCH a;UNWATCH", "PUBLISH n x", "WAIT 0 0", "XREAD BLOCK 30 STREAMS s $", "BLPOP z 0.03", "HELLO 3",
		"RESET", "SUBSCRIBE n;UNSUBSCRIBE", "MULTI;DISCARD", "MULTI;NONSENSE;EXEC", "MULTI;" + unknown + ";EXEC", "MULTI;SELECT 1;EXEC;SELECT 0", "MULTI;MULTI;EXEC",
	}
	for seed, last := range others {
		t.Run(strconv.Itoa(seed), func(t *testing.T) {
			random := rand.New(rand.NewPCG(uint64(seed), 0))
			pipeline := strings.Join([]string{others[random.IntN(len(others))], pops[random.IntN(len(pops))], pops[random.IntN(len(pops))], last}, ";")
			w, k := newSupervisedWorld(t)
			direct, c := w.dialer("q")(), w.dial().says("RPUSH q job job", ":2")
			w.Slow(w.active("q"), w.front, 50*ms, 0)
			c.send(strings.Split(pipeline, ";")...)
			for written := 0; written < 2; w.pass(5 * ms) {
				left := must(strconv.Atoi(direct.send("LLEN q").next().String()[1:]))
				if written = bytes.Count(k.output, []byte("job")); written+left < 2 && k.Remains(0, k.read, k.written) == nil {
					t.Fatalf("a crash would lose an element of %q", pipeline)
				}
			}
		})
	}
}
