package gateway_test

import (
	"fmt"
	"testing"
	"time"

	"example.com/baton/internal/front/gateway"
	"example.com/baton/internal/front/gateway/moving"
)

// giveAway returns what goes with the gateway's only connection.
func (w *world) giveAway() *moving.Moved {
	successor := new(taker)
	w.SetSuccessor(successor)
	for range w.Invitations() {
		w.await(func() bool { return len(successor.taken) > 0 })
	}
	w.SetSuccessor(nil)
	return successor.taken[0]
}

func TestASubscriberIsCountedOnceThroughAHandover(t *testing.T) {
	for _, course := range []string{"the successor is slow", "the predecessor is slow", "it is taken back"} {
		t.Run(course, func(t *testing.T) {
			w := newWorld(t, gateway.Config{})
			machine, home, publisher := w.NewMachine("next"), w.active("news"), w.dialer("news")()
			next := must(gateway.Start(machine.Boot(), w.config, nil, nil))
			sub := w.dial().says("SUBSCRIBE news", "*[…", "PSUBSCRIBE n*", "*[…")
			switch w.pass(100 * ms); course {
			case "the successor is slow":
				w.Slow(machine, home, 50*ms, 0)
			case "the predecessor is slow":
				w.Slow(w.front, home, 50*ms, 0)
			default:
				next, machine = w.Gateway, w.front
			}
			const messages = 30
			moved := w.giveAway()
			for i := range messages {
				if i == 2 {
					sub.goesOnAt(next, machine, moved)
				}
				if i == 3 && course == "the successor is slow" {
					w.front.Process().Kill()
				}
				publisher.says(fmt.Sprint("PUBLISH news ", i), ":2")
				w.pass(5 * ms)
			}
			for i := range messages {
				sub.expect(message("news", i), `*[$"pmessage"…`)
			}
			sub.says("UNSUBSCRIBE news", "*[…")
			w.pass(100 * ms)
			publisher.says("PUBLISH news x", ":1")
		})
	}
}

func TestASubscriberThatNeverArrivesIsNotCountedForLong(t *testing.T) {
	w := newWorld(t, gateway.Config{})
	publisher := w.dialer("news")()
	w.dial().says("SUBSCRIBE news", "*[…")
	w.giveAway()
	w.pass(time.Second)
	publisher.says("PUBLISH news x", ":1")
	w.pass(2100 * ms)
	publisher.says("PUBLISH news x", ":0", "PUBSUB CHANNELS", "*[]")
}
