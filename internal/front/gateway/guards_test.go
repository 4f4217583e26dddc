package gateway_test

import (
	"strings"
	"testing"

	"example.com/baton/internal/front/gateway"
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
