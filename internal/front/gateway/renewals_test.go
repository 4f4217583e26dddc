package gateway_test

import (
	"errors"
	"fmt"
	"io"
	"strings"
	"testing"
	"time"

	"example.com/baton/internal/front/gateway"
)

func (c *conn) isClosedWithNoAnswerTo(command string) {
	c.w.t.Helper()
	c.SetTimeout(gateway.DefaultTimeout + gateway.DefaultTimeout/10)
	if reply, err := c.send(command).receive(); !errors.Is(err, io.EOF) {
		c.w.t.Errorf("%s got %v, %v", command, reply, err)
	}
}

// go-redis and ioredis subscribe again after a lost connection, but not after an error.
func TestASubscriptionThatMayBeARenewalGetsNoErrorInAnOutage(t *testing.T) {
	t.Run("the home is out", func(t *testing.T) {
		w := newWorld(t, gateway.Config{})
		const confirmed = `*[$"subscribe" $"a" :1]`
		old := w.dial().says("SUBSCRIBE a", confirmed)
		w.pass(2 * time.Second)
		begun := w.dial().says("SUBSCRIBE a", confirmed)
		w.outage(func() {
			begun.isClosedWithNoAnswerTo("PSUBSCRIBE *")
			w.dial().isClosedWithNoAnswerTo("SUBSCRIBE b")
			old.says("SUBSCRIBE b", "-UNAVAILABLE…")
		})
		w.dial().says("PUBLISH a hello", ":…")
		old.expect(`*[$"message" $"a" $"hello"]`)
	})
	t.Run("the gateway has no map", func(t *testing.T) {
		w := newWorld(t, gateway.Config{Users: shop()})
		for _, m := range w.machines {
			m.Process().Kill()
		}
		w.dial().says("AUTH shop pohs", "+OK", "UNSUBSCRIBE", "-UNAVAILABLE…").isClosedWithNoAnswerTo("SUBSCRIBE a")
	})
	t.Run("a node is alone, and then starts again", func(t *testing.T) {
		w := newWorld(t, gateway.Config{})
		w.machines[1].Process().Kill()
		w.machines[2].Process().Kill()
		w.pass(3 * time.Second)
		w.dialFrom(w.clients, "n0:7000").isClosedWithNoAnswerTo("SUBSCRIBE a")
		w.machines[0].Process().Kill()
		w.start(0)
		w.dialFrom(w.clients, "n0:7000").says("GET a", "-CLUSTERDOWN_UNAVAILABLE This node is not serving yet").isClosedWithNoAnswerTo("SUBSCRIBE a")
	})
}

// The outage begins at each point of a further SUBSCRIBE, also after the first of its messages have come.
func TestAFailedSubscriptionLeavesTheOthersWhole(t *testing.T) {
	refused := 0
	for rounds := 5; rounds <= 50; rounds += 5 {
		t.Run(fmt.Sprint(rounds), func(t *testing.T) {
			w := newSerialWorld(t, gateway.Config{})
			sub, publisher := w.dial().says("SUBSCRIBE {a}old", "*[…"), w.dialer("a")()
			w.dial().says("SUBSCRIBE {a}new", "*[…") // so that its messages are coming already
			w.pass(2 * time.Second)
			w.Slow(w.front, w.active("a"), 20*ms, 0)
			sub.send("SUBSCRIBE {a}new")
			for i := range rounds {
				publisher.send("PUBLISH {a}new x", fmt.Sprint("PUBLISH {a}old ", i))
				w.pass(ms)
			}
			w.outage(func() { w.pass(2 * gateway.DefaultTimeout) })
			publisher.send("PUBLISH {a}old end")
			heard, confirmed := 0, false
			for reply := sub.next(); reply.String() != message("{a}old", "end"); reply = sub.next() {
				switch text := reply.String(); {
				case text == message("{a}old", fmt.Sprint(heard)):
					heard++
				case strings.HasPrefix(text, "-UNAVAILABLE"):
					refused++
				case text == `*[$"subscribe" $"{a}new" :2]`:
					confirmed = true
				case text != message("{a}new", "x") || !confirmed:
					t.Fatalf("it got %s", text)
				}
			}
			if heard != rounds {
				t.Errorf("it heard %d messages", heard)
			}
		})
	}
	if refused == 0 {
		t.Error("none was refused")
	}
}
