package gateway_test

import (
	"testing"
	"time"

	"example.com/baton/internal/front/gateway"
)

func TestSubscribersAreCountedOnceAfterTheirLinksAreLostInSilence(t *testing.T) {
	w := newWorld(t, gateway.Config{})
	channel, pattern := w.dial().says("SUBSCRIBE news", "*[…"), w.dial().says("PSUBSCRIBE n*", "*[…")
	publisher := w.dialer("news")()
	for range 3 {
		w.front.Process().LoseConnectionsTo(w.machines...)
		w.pass(time.Second)
		publisher.says("PUBLISH news x", ":2")
		channel.expect(message("news", "x"))
		pattern.expect("*[…")
	}
}

func TestAListenersNameEndsItsLastConnection(t *testing.T) {
	w := newWorld(t, gateway.Config{})
	dial := w.dialer("news")
	listen := func(name string) {
		dial().says("HELLO 3", "%…", "LISTEN.AS "+name, "+OK", "LISTEN.AS "+name, "+OK", "LISTEN.TO CHANNEL news 1", "+OK")
	}
	for _, name := range []string{"a", "b", "a", "a"} {
		listen(name)
	}
	dial().says("PUBLISH news x", ":2")
}
