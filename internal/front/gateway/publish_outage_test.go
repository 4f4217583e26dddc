package gateway_test

import (
	"strings"
	"testing"
	"time"

	"example.com/baton/internal/front/gateway"
)

// journal/bugs/messages-waited-out-an-outage-again-and-again.md
func TestAPipelineOfMessagesWaitsOneTimeoutForSomeOfTheirHomes(t *testing.T) {
	w := newManyPartitionsWorld(t)
	w.ShortIO = 0
	c, pipeline := w.dial().says("DBSIZE", ":0"), inRounds(4000, "PUBLISH k# "+strings.Repeat("v", 5000))
	w.Cut(w.front, w.machines[0])
	w.clients.Go(func() { c.send(pipeline...) })
	w.takesAtMost(mostWait+500*ms, func() { c.lastOf(len(pipeline)) })
}

func TestAMessageForAHomeThatStaysOutIsRefusedAtOnce(t *testing.T) {
	w := newWorld(t, gateway.Config{})
	c := w.dial().says("PUBLISH news 1", ":0")
	w.outage(func() {
		for range 5 {
			c.says("PUBLISH news 2", "-UN…")
		}
		w.takesAtMost(10*ms, func() { c.says("PUBLISH news 3", "-UNAVAILABLE…") })
	})
	w.pass(5 * time.Second)
	c.says("PUBLISH news 4", ":0")
}

func TestMessagesBehindAWriteThatTimesOutAreNotLeftInDoubt(t *testing.T) {
	w := newWorld(t, gateway.Config{})
	far := w.keyApartFrom("a")
	c := w.dial().says("PUBLISH "+far+" 1", ":0")
	w.Cut(w.front, w.active("a"))
	c.send("SET a 1", "PUBLISH "+far+" 2", "PUBLISH "+far+" 3").expect("-UNAVAILABLE…")
	for range 2 {
		if reply := c.next().String(); strings.HasPrefix(reply, "-UNKNOWN") {
			t.Errorf("a message whose home is well got %s", reply)
		}
	}
}
