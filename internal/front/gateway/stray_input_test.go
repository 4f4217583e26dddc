package gateway_test

import (
	"fmt"
	"strings"
	"testing"

	"example.com/baton/internal/front/auth"
	"example.com/baton/internal/front/gateway"
	"example.com/baton/internal/front/gateway/base"
)

func TestARefusalAcrossSlotsIsAnswered(t *testing.T) {
	users := must(auth.ParseUsers("shop data pohs prefix=cart:\nroot all toor"))
	w := newWorld(t, gateway.Config{Users: func() auth.Users { return users }})
	first := w.settle().Partitions[0].Active + ":7000"
	shop, root := w.logInAt(first, "shop pohs"), w.logInAt(first, "root toor")
	shop.says("ONCE.ACROSS 1 0 2 0 0 0 0 3 MGET cart:1 card:1", `*[:1 +done $"-NOPERM…`)
	id := root.send("ONCE.OPEN 1 0").next().Parts[2].Text
	root.says("ONCE.ACROSS 2 0 2 "+id+" 1 1 0 1 FLUSHALL", `*[:2 +done $"-ERR the command cannot run in a tagged request…`)
}

func TestTheInputOfAClosingConnectionIsNotParsed(t *testing.T) {
	w := newWorld(t, gateway.Config{})
	dial, node := w.dialer("a"), w.active("a").Process()
	for _, start := range []string{"*2\r\n$3\r\nGET\r\n$100\r\nk", strings.Repeat("k", 50)} {
		closing, other := dial().raw("*x\r\n").expect("-ERR Protocol error…"), dial()
		for _, piece := range []string{start, start[:2]} {
			node.Pause() // so that one turn has both
			closing.raw(piece)
			other.send("PING")
			w.pass(5 * ms)
			node.Resume()
			other.expect("+PONG")
		}
	}
}

func TestAPipelineThatPublishesIsAnsweredByANodeWithNoMap(t *testing.T) {
	w := newWorld(t, gateway.Config{})
	for _, m := range w.machines {
		m.Process().Kill()
	}
	w.start(0)
	c := w.dialFrom(w.clients, "n0:7000")
	c.send("MULTI", "PUBLISH jobs started", "EXEC", "EVALSHA "+strings.Repeat("0", 40)+" 1 job")
	c.expect("+OK", "+QUEUED", "-UNAVAILABLE…", "-CLUSTERDOWN_UNAVAILABLE…")
}

func TestAConnectionThatHasConsumedIsClosedIfKilledAsItSubscribes(t *testing.T) {
	var w *world
	w = newWorld(t, gateway.Config{NewConsumer: func() base.Consumer {
		answered := w.front.Process().NewSignal()
		answered.Notify()
		return waitingConsumer{w.front.Process(), answered}
	}})
	c := w.dial().says("CHANGES.CONSUME n 0", "+OK")
	id := c.send("CLIENT ID").next().String()[1:]
	w.Slow(w.front, w.active("news"), 100*ms, 0)
	c.blocks("SUBSCRIBE news")
	w.dial().says(fmt.Sprint("CLIENT KILL ID ", id), ":1")
	c.expectEnd()
}
