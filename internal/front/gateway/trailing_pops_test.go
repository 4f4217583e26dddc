package gateway_test

import (
	"strings"
	"testing"
	"time"

	"example.com/baton/internal/front/gateway"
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
		"plain":             {"LPOP q"},
		"blocking":          {"BLPOP q 0"},
		"script":            {"EVAL return~redis.call('lpop',KEYS[1]) 1 q"},
		"transaction":       {"MULTI", "LPOP q", "EXEC"},
		"watched":           {"WATCH q", "LLEN q", "MULTI", "LPOP q", "EXEC"},
		"behind a breaker":  {"CLIENT SETNAME worker", "GET q2", "LPOP q"},
		"before a message":  {"LPOP q", "PUBLISH news x"},
		"before a mistake":  {"LPOP q", "NONSENSE"},
		"before much input": {"LPOP q", "ECHO " + strings.Repeat("x", 400<<10)},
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
