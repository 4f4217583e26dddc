package gateway_test

import (
	"fmt"
	"slices"
	"strings"
	"testing"
	"time"

	"example.com/baton/internal/cluster/admin"
	"example.com/baton/internal/cluster/partmap"
	"example.com/baton/internal/front/gateway"
	"example.com/baton/internal/front/resp"
)

func TestAReadOnANodeFollowsAnEarlierSubscription(t *testing.T) {
	w := newWorld(t, gateway.Config{})
	dial, far := w.dialer("a"), w.keyApartFrom("a")
	caller, sub := dial().says("DEL a", ":0"), dial().says("SUBSCRIBE "+far, "*[…")
	w.Slow(w.active("a"), w.active(far), 15*ms, 0)
	for i, pause := range []time.Duration{0, ms} { // the second comes while the session waits
		result := fmt.Sprint("{a}", i)
		sub.send("UNSUBSCRIBE "+far, "SUBSCRIBE "+far, "UNSUBSCRIBE "+far, "SUBSCRIBE "+far, "UNSUBSCRIBE "+far)
		w.pass(pause)
		sub.send("subscribe " + result)
		w.pass(ms)
		caller.says("GET "+result, "_").says("PUBLISH "+result+" 42", ":1")
	}
}

func newLoneWorld(t *testing.T) *world {
	w := newWorld(t, gateway.Config{})
	w.wipe()
	w.alone, w.ShortIO = true, 0
	w.start(0)
	w.ask(admin.Request{Op: admin.OpInit, Init: &admin.Init{Nodes: 1, Partitions: partitions, Copies: 1, MinCopies: 1, Level: w.level}})
	return w
}

func TestAReadOnALoneNodeFollowsASubscriptionThatIsUnreadInItsSocket(t *testing.T) {
	w := newLoneWorld(t)
	dial, node := w.dialer("a"), w.machines[0].Process()
	caller, sub := dial().says("PING", "+PONG"), dial().says("SUBSCRIBE b", "*[…")
	node.Pause()
	caller.blocks("PING")
	sub.blocks(append(slices.Repeat([]string{"UNSUBSCRIBE b", "SUBSCRIBE b"}, 10), "SUBSCRIBE a")...)
	caller.blocks("GET a")
	node.Resume()
	caller.expect("+PONG", "_").says("PUBLISH a 42", ":1")
}

func TestALoneNodesFirstMessageFollowsASubscriptionThatAReadHasPassed(t *testing.T) {
	const script = "EVAL return~redis.call('PUBLISH','a',42) "
	home := resp.Slot([]byte("a")) * partitions / partmap.Slots
	for name, c := range map[string]struct {
		channel  string
		commands []string
	}{
		"PUBLISH":               {"a", []string{"PUBLISH a 42"}},
		"a transaction":         {"a", []string{"MULTI", "SET a 42", "PUBLISH a 42", "EXEC"}},
		"a script":              {"a", []string{script + "1 a"}},
		"a script with no keys": {"a", []string{script + "0"}},
		"a key event":           {"__keyspace@0__:a", []string{"SET a 42"}},
		"a link":                {"a", []string{fmt.Sprint("ONCE.OPEN 1 ", home)}},
	} {
		t.Run(name, func(t *testing.T) {
			w := newLoneWorld(t)
			dial, node := w.dialer("a"), w.machines[0].Process()
			caller, sub := dial().says("PING", "+PONG"), dial().says("SUBSCRIBE b", "*[…")
			node.Pause()
			caller.blocks("PING")
			sub.blocks(append(slices.Repeat([]string{"UNSUBSCRIBE b", "SUBSCRIBE b"}, 50), "SUBSCRIBE "+c.channel)...)
			caller.blocks(append([]string{"GET " + c.channel}, c.commands...)...)
			node.Resume()
			caller.expect("+PONG", "_")
			if name == "a link" {
				caller.send(fmt.Sprint("ONCE.WRITE 2 ", home, " 2 ", caller.next().Parts[2].Text, " 1 1 3 PUBLISH a 42"))
			}
			for range 101 {
				sub.next()
			}
			sub.expect(fmt.Sprintf(`*[$"message" $%q …`, c.channel))
		})
	}
}

func TestFirstMessagesDoNotWaitForEachOthersLaterSubscriptions(t *testing.T) {
	w := newLoneWorld(t)
	dial, node := w.dialer("a"), w.machines[0].Process()
	first, second := dial().says("PING", "+PONG"), dial().says("PING", "+PONG")
	node.Pause()
	first.blocks("PUBLISH a 1", "SUBSCRIBE b")
	second.blocks("PUBLISH c 1", "SUBSCRIBE d")
	node.Resume()
	w.takesAtMost(500*ms, func() {
		first.expect(":0", "*[…")
		second.expect(":0", "*[…")
	})
}

func TestReadsDoNotWaitForEachOthersLaterSubscriptions(t *testing.T) {
	atEachDoor(t, gateway.Config{}, func(w *world, dial func() *conn) {
		first, second, far := dial().says("PING", "+PONG"), dial().says("PING", "+PONG"), w.keyApartFrom("a")
		w.Slow(w.front, w.active(far), 30*ms, 0)
		w.Slow(w.active("a"), w.active(far), 30*ms, 0)
		dial().blocks("SUBSCRIBE "+far, "SUBSCRIBE a")
		first.send("GET a", "GET {a}2", "GET {a}1", "SUBSCRIBE {a}1")
		second.send("GET a", "GET {a}1", "SUBSCRIBE {a}2")
		w.takesAtMost(time.Second, func() {
			first.expect("_", "_", "_", "*[…")
			second.expect("_", "_", "*[…")
		})
	})
}

func TestAReadWaitsForNoSubscriptionBehindABlockedPop(t *testing.T) {
	atEachDoor(t, gateway.Config{}, func(w *world, dial func() *conn) {
		dial().blocks("GET {a}1", "BLPOP {a}q 0", "SUBSCRIBE a")
		w.takesAtMost(50*ms, func() { dial().says("GET a", "_") })
	})
}

func TestAReadOnANodeWaitsForNoSubscriberThatDoesNotRead(t *testing.T) {
	w := newWorld(t, gateway.Config{})
	dial := w.dialer("a")
	c := dial().says("SET {a}bulk "+strings.Repeat("x", 1<<20), "+OK")
	dial().send(append(slices.Repeat([]string{"GET {a}bulk"}, 100), "SUBSCRIBE a")...)
	w.pass(500 * ms)
	w.takesAtMost(50*ms, func() { c.says("GET a", "_") })
}
