package gateway_test

import (
	"fmt"
	"slices"
	"strings"
	"testing"
	"time"

	"example.com/baton/internal/front/gateway"
)

// Celery's caller subscribes to a result and reads it, without waiting in between. Its worker stores it and publishes it.
func TestAReadOfAChannelsNameFollowsAnEarlierSubscription(t *testing.T) {
	// Each delays the subscription to the result. The other channel's home is on a third node.
	delays := map[string]func(w *world, sub *conn, result, other string){
		"its home is far": func(w *world, _ *conn, result, _ string) { w.Slow(w.front, w.active(result), 100*ms, 0) },
		"it is behind one whose home is cut off": func(w *world, sub *conn, _, other string) {
			sub.says("SUBSCRIBE "+other, "*[…")
			w.Cut(w.front, w.active(other))
			w.After(100*ms, w.HealAll)
			sub.send("UNSUBSCRIBE " + other)
		},
		"it is behind one whose home is far": func(w *world, sub *conn, _, other string) {
			w.Slow(w.front, w.active(other), 100*ms, 0)
			sub.send("SUBSCRIBE "+other, "PING", "UNSUBSCRIBE "+other)
		},
	}
	for name, delay := range delays {
		for _, workers := range []int{1, 3} {
			t.Run(fmt.Sprint(name, ", with ", workers), func(t *testing.T) {
				w := newWorld(t, gateway.Config{Workers: workers})
				sub, caller, worker := w.dial(), w.dial().says("SELECT 1", "+OK"), w.dial().says("SELECT 1", "+OK", "SET used 1", "+OK")
				channels := w.keyOnEachBut(w.settle().Databases[0].Partition.Active)
				result := channels[0]
				delay(w, sub, result, channels[1])
				w.pass(ms)
				sub.send("SUBSCRIBE " + result)
				w.pass(ms)
				caller.says("GET "+result, "_")
				worker.says("MULTI", "+OK", "SET "+result+" 42", "+QUEUED", "PUBLISH "+result+" 42", "+QUEUED", "EXEC", "*[+OK :…")
				for heard := ""; heard != message(result, 42); {
					heard = sub.next().String()
				}
			})
		}
	}
}

// A worker may find the read's socket ready first, and another worker may be late.
func TestAReadFollowsASubscriptionThatIsUnreadInItsSocket(t *testing.T) {
	for _, workers := range []int{1, 3} {
		t.Run(fmt.Sprint("with ", workers), func(t *testing.T) {
			w := newWorld(t, gateway.Config{Workers: workers})
			w.ShortIO = 0
			caller, sub, far := w.dial(), w.dial(), w.keyApartFrom("a")
			w.Slow(w.front, w.active(far), 100*ms, 0)
			for i := range 10 {
				result := fmt.Sprint("{a}result", i)
				subscribe := []string{"SUBSCRIBE " + far, "UNSUBSCRIBE " + far, "SUBSCRIBE " + result}
				if i == 0 {
					sub.send(subscribe...)
					w.pass(ms)
					caller.send("GET " + result)
				} else {
					w.inOneRound([]*conn{caller, sub, caller}, []string{"PING"}, subscribe, []string{"GET " + result})
					caller.expect("+PONG")
				}
				caller.expect("_").says("PUBLISH "+result+" 42", ":1")
				sub.expect("*[…", "*[…", "*[…", message(result, 42))
			}
		})
	}
}

func TestAReadWaitsForNoRefusedSubscriptionNorItsOwnLaterOne(t *testing.T) {
	w := newWorld(t, gateway.Config{})
	w.dial().says("MULTI", "+OK", "SUBSCRIBE a", "-NOMULTI…")
	c := w.dial().says("HELLO 3", "%…")
	w.takesAtMost(50*ms, func() { c.says("SUBSCRIBE b", ">…", "GET a", "_", "SUBSCRIBE a", ">…") })
}

// keyOnEachBut returns a key for each node but the named one.
func (w *world) keyOnEachBut(node string) (keys []string) {
	for i, seen := 0, map[string]bool{node: true}; len(seen) < len(w.machines); i++ {
		key := fmt.Sprint("key", i)
		if name := w.active(key).Name(); !seen[name] {
			keys, seen[name] = append(keys, key), true
		}
	}
	return keys
}

func TestOnlyAReadOfItsNameWaitsForASubscription(t *testing.T) {
	w := newWorld(t, gateway.Config{})
	c, far := w.dial().says("SET {a}1 x", "+OK"), w.keyApartFrom("a")
	w.Slow(w.front, w.active(far), 200*ms, 0)
	sub := w.dial().send("SUBSCRIBE "+far, "SUBSCRIBE {a}1 {a}2")
	w.pass(ms)
	w.takesAtMost(50*ms, func() { c.says("GET {a}3", "_", "SET {a}1 y", "+OK", "PUBLISH {a}1 y", ":0") })
	c.says("MGET {a}3 {a}2", "*[_ _]", "PUBLISH {a}2 z", ":1")
	sub.expect("*[…", "*[…", "*[…", message("{a}2", "z"))
}

func TestAReadWaitsForNoLaterSubscription(t *testing.T) {
	w := newWorld(t, gateway.Config{})
	c, far := w.dial(), w.keyApartFrom("a")
	w.Slow(w.front, w.active(far), 100*ms, 0)
	w.dial().send("SUBSCRIBE "+far, "SUBSCRIBE a")
	w.pass(10 * ms)
	c.send("GET a")
	w.pass(180 * ms) // of the two round trips that a subscription takes
	w.dial().send("SUBSCRIBE "+far, "SUBSCRIBE a")
	w.takesAtMost(50*ms, func() { c.expect("_") })
}

func TestAReadWaitsForNoSubscriberThatDoesNotRead(t *testing.T) {
	w := newWorld(t, gateway.Config{})
	c, far := w.dial(), w.keyApartFrom("a")
	deaf := w.dial().says("SUBSCRIBE {a}bulk", "*[…")
	w.Slow(w.front, w.active(far), 200*ms, 0)
	deaf.send("SUBSCRIBE "+far, "SUBSCRIBE a")
	c.says("PUBLISH {a}bulk "+strings.Repeat("x", 2<<20), ":1")
	w.pass(500 * ms)
	w.takesAtMost(50*ms, func() { c.says("GET a", "_") })
}

func TestAReadWaitsForNoSubscriberThatWasClosed(t *testing.T) {
	w := newWorld(t, gateway.Config{})
	far := w.keyApartFrom("a")
	w.Cut(w.front, w.active(far))
	w.dial().send("SUBSCRIBE a "+far, "SUBSCRIBE a").expectEnd()
	w.takesAtMost(50*ms, func() { w.dial().says("GET a", "_") })
}

func TestAReadWaitsForASubscriptionNoLongerThanItsTimeout(t *testing.T) {
	w := newWorld(t, gateway.Config{})
	sub, far := w.dial(), w.keyApartFrom("a")
	w.Slow(w.front, w.active(far), 200*ms, 0)
	for range 10 {
		sub.send("SUBSCRIBE "+far, "UNSUBSCRIBE "+far)
	}
	sub.send("SUBSCRIBE a")
	w.pass(10 * ms)
	w.takesAtMost(gateway.DefaultTimeout+20*ms, func() { w.dial().says("GET a", "_") })
}

func TestAReadFollowsASubscriptionThatHasManyAheadOfIt(t *testing.T) {
	w := newWorld(t, gateway.Config{})
	w.ShortIO = 0 // or the subscriber would seem to have stopped reading
	caller, sub := w.dial(), w.dial()
	w.Slow(w.front, w.active("a"), ms, 0)
	for i, ahead := range []int{1, 100} { // the first shows the gateway that such keys are read
		var commands []string
		for n := range ahead {
			commands = append(commands, fmt.Sprintf("SUBSCRIBE {a}%0500d", n))
		}
		result := fmt.Sprint("{a}result", i)
		sub.send(append(commands, "SUBSCRIBE "+result)...)
		w.pass(ms)
		caller.says("GET "+result, "_").says("PUBLISH "+result+" 42", ":1")
	}
}

func TestAGatewaysFirstReadFollowsASubscriptionThatIsUnreadInItsSocket(t *testing.T) {
	for _, workers := range []int{1, 3} {
		t.Run(fmt.Sprint("with ", workers), func(t *testing.T) {
			w := newWorld(t, gateway.Config{Workers: workers})
			w.ShortIO = 0
			caller, sub, far := w.dial(), w.dial(), w.keyApartFrom("a")
			w.Slow(w.front, w.active(far), 100*ms, 0)
			w.inOneRound([]*conn{caller, sub, caller}, []string{"PING"}, []string{"SUBSCRIBE " + far, "SUBSCRIBE a"}, []string{"GET a"})
			caller.expect("+PONG", "_").says("PUBLISH a 42", ":1")
		})
	}
}

func TestAMassOfSubscriptionsHoldsUpNoReadOfAnotherName(t *testing.T) {
	w := newWorld(t, gateway.Config{})
	w.ShortIO = 0
	caller, sub := w.dial().says("GET {a}result0", "_"), w.dial()
	w.Slow(w.front, w.active("a"), 5*ms, 0)
	commands := []string{"SUBSCRIBE {a}result0"}
	for n := range 100 {
		commands = append(commands, fmt.Sprintf("SUBSCRIBE {a}%0500d", n))
	}
	sub.send(commands...)
	w.pass(ms)
	w.takesAtMost(50*ms, func() { caller.says("GET {a}result0", "_", "GET {a}result1", "_") })
}

func TestAReadFollowsASubscriptionThatIsBehindAnUnansweredCommand(t *testing.T) {
	w := newWorld(t, gateway.Config{})
	w.ShortIO = 0
	caller, sub, far := w.dial(), w.dial(), w.keyApartFrom("a")
	w.Slow(w.front, w.active(far), 100*ms, 0)
	sub.send("SET "+far+" 1", "SUBSCRIBE a")
	w.pass(ms)
	caller.says("GET a", "_", "PUBLISH a 42", ":1")
}

func TestAReadFollowsASubscriptionThatIsBehindARead(t *testing.T) {
	w := newWorld(t, gateway.Config{Workers: 1})
	w.ShortIO = 0
	caller, sub, far := w.dial(), w.dial(), w.keyApartFrom("a")
	w.Slow(w.front, w.active(far), 100*ms, 0)
	w.inOneRound([]*conn{caller, sub, caller}, []string{"PING"}, []string{"GET " + far, "SUBSCRIBE a"}, []string{"GET a"})
	caller.expect("+PONG", "_").says("PUBLISH a 42", ":1")
}

func TestAReadFollowsASubscriptionThatArrivesWhileItsConnectionWaits(t *testing.T) {
	w := newWorld(t, gateway.Config{})
	caller, sub, far := w.dial(), w.dial(), w.keyApartFrom("a")
	w.Slow(w.front, w.active(far), 100*ms, 0)
	sub.blocks("SET "+far+" 1", "WAIT 0 0").blocks("SUBSCRIBE a")
	caller.says("GET a", "_", "PUBLISH a 42", ":1")
}

// It depends on how near the subscriber's turn is, so several moments are tried.
func TestAReadFollowsASubscriptionThatWaitsItsTurn(t *testing.T) {
	t.Parallel()
	for moment := 0 * ms; moment < 30*ms; moment += ms/4 + moment/2 {
		if count := countInAnOverload(newSerialWorld(t, gateway.Config{}), moment); count != ":1" {
			t.Fatalf("after %v, PUBLISH gave %s", moment, count)
		}
	}
}

func countInAnOverload(w *world, moment time.Duration) string {
	w.ShortIO = 0
	caller, publisher := w.dial().says("DEL a", ":0"), w.dialer("a")().says("PUBLISH a 0", ":0")
	var crowd []*conn
	for range 600 {
		crowd = append(crowd, w.dial().says("PING", "+PONG"))
	}
	sub, front := w.dial().says("PING", "+PONG"), w.front.Process()
	front.Pause()
	for _, c := range append(crowd, sub) {
		c.send(slices.Repeat([]string{"PING"}, 1100)...) // under 16 KiB
	}
	w.pass(ms)
	front.Resume()
	w.pass(moment)
	sub.send("SUBSCRIBE a")
	w.pass(w.Jitter) // so that it arrives first
	caller.says("GET a", "_")
	return publisher.send("PUBLISH a 42").next().String()
}
