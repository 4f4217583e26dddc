package gateway_test

import (
	"strings"
	"testing"
	"time"

	"example.com/baton/internal/front/auth"
	"example.com/baton/internal/front/gateway"
	"example.com/baton/internal/node"
)

func TestNoMessageOrSurveyIsTooLargeForALink(t *testing.T) {
	w := newWorld(t, gateway.Config{})
	w.SocketBytes, w.ShortIO = 8<<20, 0
	first, second := strings.Repeat("0", 16<<20-64), strings.Repeat("0", 16<<20)
	for _, pair := range [][2]string{
		{"PUBLISH " + first + " " + second, "-ERR a channel's name is at most 64 KiB"},
		{"PUBSUB NUMSUB" + strings.Repeat(" a", 1<<20-2), "-ERR the request is too large…"},
	} {
		w.dial().says(pair[0], pair[1])
	}
	if w.Stats().LinksLost > 0 {
		t.Error("a link was lost")
	}
}

func TestAKilledSubscriberHearsNothingMore(t *testing.T) {
	w := newWorld(t, gateway.Config{})
	spy, c := w.dial(), w.dial()
	id := spy.send("CLIENT ID").next().Text
	spy.says("SUBSCRIBE news", "*[…").raw("*x\r\n").expect("-ERR Protocol error…")
	c.says("CLIENT KILL ID "+id, ":1")
	for range 10 {
		c.send("PUBLISH news secret").next()
		w.pass(50 * ms)
	}
	spy.expectEnd()
}

func TestConnectionsOfARemovedPasswordAreClosedWhenTheyLoseALink(t *testing.T) {
	for name, down := range map[string]bool{"a link breaks": false, "a login is refused": true} {
		t.Run(name, func(t *testing.T) {
			both, later := must(auth.ParseUsers("shop data old\nshop data new")), must(auth.ParseUsers("shop data new"))
			users := both
			w := newWorld(t, gateway.Config{Users: func() auth.Users { return users }})
			writer, current := w.dial().says("AUTH shop old", "+OK", "INCR a", ":1"), w.dial().says("AUTH shop new", "+OK")
			subscriber := w.dial().says("AUTH shop old", "+OK", "SUBSCRIBE news", "*[…")
			if down { // the links are down already when the password goes
				w.outage(func() {
					writer.says("DBSIZE", "-UNAVAILABLE…")
					w.pass(5 * time.Second)
					users = later
				})
			} else {
				users = later
				writer.says("GET a", `$"1"`)
				w.active("a").Process().ResetConnections(1)
			}
			writer.expectEnd()
			subscriber.expectEnd()
			current.says("INCR a", ":2")
		})
	}
}

func TestASubscriberHearsWhatItsUserGains(t *testing.T) {
	for _, door := range []string{plainAddr, "n0:7000"} {
		t.Run(door, func(t *testing.T) {
			users := must(auth.ParseUsers("root all toor\ncarts data pw prefix=cart:"))
			w := newWorld(t, gateway.Config{Users: func() auth.Users { return users }})
			subscriber := w.dialFrom(w.clients, door).says("AUTH carts pw", "+OK", "PSUBSCRIBE *", "*[…")
			users = must(auth.ParseUsers("root all toor\ncarts data pw prefix=cart: prefix=seat:"))
			w.UsersChanged()
			for i, m := range w.machines {
				m.Process().Go(func() { w.nodes[i].Reconfigure(node.Limits{MemoryLimit: 1 << 30, MaxConnections: 100}) })
			}
			w.pass(100 * ms)
			w.dial().says("AUTH root toor", "+OK", "PUBLISH other:1 no", ":0", "PUBLISH seat:1 yes", ":1")
			subscriber.expect(`*[$"pmessage" $"*" $"seat:1" $"yes"]`)
		})
	}
}
