package gateway_test

import (
	"fmt"
	"strings"
	"testing"
	"time"

	"example.com/baton/internal/cluster/admin"
	"example.com/baton/internal/front/gateway"
)

// numbered returns a command with a format for each of so many numbers.
func numbered(name, format string, count int) string {
	var b strings.Builder
	b.WriteString(name)
	for i := range count {
		fmt.Fprintf(&b, format, i)
	}
	return b.String()
}

func TestASubscribeOfTooManyNamesIsRefused(t *testing.T) {
	w := newWorld(t, gateway.Config{})
	w.dial().says(numbered("SUBSCRIBE", " c%d", 200_001), "-ERR one command subscribes to at most…", "PING", "+PONG")
}

func TestManyTopicsAreAllDroppedInTheEnd(t *testing.T) {
	const count = 10_000
	w := newWorld(t, gateway.Config{})
	leaving, closing := w.dial().send(numbered("SUBSCRIBE", " a%d", count)), w.dial().send(numbered("SUBSCRIBE", " b%d", count))
	for range count {
		leaving.next()
		closing.next()
	}
	closing.Close()
	leaving.send("UNSUBSCRIBE", "SUBSCRIBE a9999")
	for range count + 1 {
		leaving.next()
	}
	w.pass(time.Second)
	w.dial().says("PUBSUB CHANNELS", `*[$"a9999"]`, "PUBLISH a9999 x", ":1")
	leaving.expect(`*[$"message" $"a9999" $"x"]`)
}

// Each outage is shorter than the timeout. If each began it anew, the client would give up first and send the write again.
func TestTheOutagesOfAWideWriteShareOneTimeout(t *testing.T) {
	w := newWorld(t, gateway.Config{})
	c := w.dial().says(numbered("MSET", " k%d v", 100), "+OK")
	for _, m := range w.machines {
		w.Slow(m, w.front, 900*ms, 0)
	}
	began := w.Now()
	if c.send(numbered("MSET", " k%d v", 8000)).next(); w.Now()-began > gateway.DefaultTimeout*5/4 {
		t.Errorf("it took %v", w.Now()-began)
	}
}

func TestInfoCountsEachKeyOnceThroughMoves(t *testing.T) {
	w := newWorld(t, gateway.Config{})
	c := w.dial().says(numbered("MSET", " k%d v", 100), "+OK")
	w.pass(5 * time.Second)
	w.machines[1].Process().Kill()
	w.start(1)
	for i := range 300 {
		if i%50 == 49 {
			w.ask(admin.Request{Op: admin.OpMove, Partition: i / 50, Node: fmt.Sprint("n", i/50%3)})
		}
		if info := c.send("INFO keyspace").next().Text; !strings.Contains(info, "db0:keys=100,") {
			t.Fatalf("at %v it gives %q", w.Now(), info)
		}
		w.pass(100 * ms)
	}
}

// The slots of a node that is out of reach fill the window, so the others' start a few at a time, and each shows progress.
func TestAWideReadGetsOneTimeoutForEach1024Slots(t *testing.T) {
	atEachLevel(t, gateway.Config{}, func(w *world) {
		c := w.dial().says(numbered("MSET", " k%d v", 100), "+OK")
		w.Cut(w.front, w.machines[0])
		for _, m := range w.machines[1:] {
			w.Slow(m, w.front, 1100*ms, 0)
		}
		began, want := w.Now(), ":100" // as a transaction, it goes round the cut
		if c.says(numbered("EXISTS", " k%d", 2048), want); w.Now()-began > 2*gateway.DefaultTimeout+50*ms {
			w.t.Errorf("it took %v", w.Now()-began)
		}
	})
}
