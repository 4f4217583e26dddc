package gateway_test

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"example.com/baton/internal/front/gateway"
)

// Messages are published all through a subscription's life, by a client that no slow link holds up.
func TestWhoeverIsCountedHearsTheMessage(t *testing.T) {
	for _, command := range []string{"SUBSCRIBE news", "PSUBSCRIBE n*"} {
		for _, slow := range []string{"no link", "to the home", "from the home", "from another node"} {
			t.Run(command+" "+slow, func(t *testing.T) {
				w := newWorld(t, gateway.Config{})
				publisher, home := w.dialer("news")().says("PUBLISH news before", ":0"), w.active("news")
				switch slow {
				case "to the home":
					w.Slow(w.front, home, 10*ms, 0)
				case "from the home":
					w.Slow(home, w.front, 10*ms, 0)
				case "from another node":
					w.Slow(w.active(w.keyApartFrom("news")), w.front, 10*ms, 0)
				}
				const rounds = 400
				sub := w.dial().send(command)
				for i := range rounds {
					if i == rounds/2 {
						sub.send("UNSUBSCRIBE", "PUNSUBSCRIBE", "ECHO left")
					}
					publisher.send(fmt.Sprint("PUBLISH news ", i))
					w.pass(250 * time.Microsecond)
				}
				sub.expect("*[…")
				var heard []string
				for reply := sub.next(); reply.Text != "left"; reply = sub.next() {
					if kind := reply.Parts[0].Text; kind == "message" || kind == "pmessage" {
						heard = append(heard, reply.Parts[len(reply.Parts)-1].Text)
					}
				}
				counted := 0
				for i := range rounds {
					if publisher.next().String() == ":0" {
						continue
					}
					counted++
					if !slices.Contains(heard, fmt.Sprint(i)) {
						t.Fatalf("message %d counted the subscriber, which heard only %v", i, heard)
					}
				}
				if counted == 0 || counted == rounds || slices.Contains(heard, "before") {
					t.Errorf("%d messages counted the subscriber, which heard %v", counted, heard)
				}
			})
		}
	}
}

// Its link looks like a dead one's, so it may be left out of the count.
func TestASubscriberHearsWhileItsLinkIsReplaced(t *testing.T) {
	w := newWorld(t, gateway.Config{})
	sub, publisher, home := w.dial().says("SUBSCRIBE news", "*[…"), w.dialer("news"), w.active("news")
	w.Slow(w.front, home, 100*ms, 0)
	resetLinks(home.Process())
	w.pass(10 * ms)
	publisher().says("PUBLISH news x", ":…")
	sub.expect(message("news", "x"))
}
