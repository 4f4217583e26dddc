package gateway_test

import (
	"fmt"
	"testing"

	"example.com/baton/internal/front/gateway"
	"example.com/baton/internal/front/gateway/moving"
)

// Subscribers arrive more often than the successor's node can answer, while messages flow.
func TestAFeedGoesOnWhileSubscribersKeepArriving(t *testing.T) {
	const crowd = 60
	w := newWorld(t, gateway.Config{})
	machine, publisher := w.NewMachine("next"), w.dialer("news")()
	next := must(gateway.Start(machine.Boot(), w.config, nil, nil))
	w.Slow(machine, w.active("news"), 100*ms, 0)
	port := must(machine.Process().Listen("next:1"))
	var subs []*conn
	var moves []*moving.Moved
	for range crowd {
		subs = append(subs, w.dial().says("SUBSCRIBE news", "*[…"))
		moves = append(moves, w.giveAway())
	}
	w.pass(500 * ms)
	published := 0
	arrive := func(i int) {
		machine.Process().Go(func() { next.Adopt(must(port.Accept()), moves[i]) })
		subs[i].Conn = w.dialFrom(w.clients, "next:1").Conn
		publisher.says(fmt.Sprint("PUBLISH news ", published), ":…")
		published++
		w.pass(20 * ms)
	}
	hears := func(c *conn, messages int) *conn {
		for i := range messages {
			c.expect(message("news", i))
		}
		return c
	}
	const leaver = crowd / 2
	for i := range crowd {
		if arrive(i); i == 1 {
			subs[0].send("SUBSCRIBE {news}:late")
		} else if i == leaver {
			subs[i].send("UNSUBSCRIBE")
		}
	}
	subs[0].SetTimeout(ms)
	for confirmed := false; !confirmed; {
		confirmed = subs[0].next().String() == `*[$"subscribe" $"{news}:late" :2]`
	}
	subs[1].SetTimeout(ms)
	hears(subs[1], crowd/2)
	hears(subs[leaver], leaver+1)
	publisher.says("PUBLISH news last", ":…")
	for i := 2; i < crowd; i++ {
		if i != leaver {
			hears(subs[i], crowd).expect(message("news", "last"))
		}
	}
}

func TestASubscriberThatMovesOnBeforeItsFeedGoesBackMissesNothing(t *testing.T) {
	w := newWorld(t, gateway.Config{})
	machine, publisher := w.NewMachine("next"), w.dialer("news")()
	next := must(gateway.Start(machine.Boot(), w.config, nil, nil))
	sub := w.dial().says("SUBSCRIBE news", "*[…")
	moved := w.giveAway()
	publisher.says("PUBLISH news 1", ":…")
	other := w.dial().says("SUBSCRIBE news", "*[…")
	w.Slow(w.front, w.active("news"), 300*ms, 0)
	other.send("SUBSCRIBE {news}:late") // whose answer the feed awaits
	w.pass(10 * ms)
	sub.goesOnAt(w.Gateway, w.front, moved)
	w.pass(10 * ms)
	sub.goesOnAt(next, machine, w.giveAway())
	publisher.says("PUBLISH news 2", ":…")
	sub.expect(message("news", 1), message("news", 2))
}
