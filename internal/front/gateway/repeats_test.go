package gateway_test

import (
	"fmt"
	"strings"
	"testing"

	"example.com/baton/internal/cluster/partmap"
	"example.com/baton/internal/front/gateway"
	"example.com/baton/internal/front/pubsub"
	"example.com/baton/internal/front/resp"
)

// asks counts the commands by which listeners have asked the nodes for their places.
func (w *world) asks() (count uint64) {
	for _, n := range w.nodes {
		for _, c := range n.Info().Traffic.Commands {
			if c.Name == "listen.from" || c.Name == "listen.again" {
				count += c.Count
			}
		}
	}
	return count
}

func TestAFurtherPatternAsksEachNodeAndNotEachPartition(t *testing.T) {
	w := newWorld(t, gateway.Config{})
	w.wipe()
	w.found(64)
	w.restartGateway(w.config.Nodes...)
	c := w.dial().says("PSUBSCRIBE a*", "*[…")
	w.pass(ms)
	before, publisher := w.asks(), w.dial().says("PUBLISH b1 early", ":0")
	c.says("PSUBSCRIBE b*", "*[…")
	publisher.says("PUBLISH b1 heard", ":1")
	c.send("PUNSUBSCRIBE b*").expect(`*[$"pmessage" $"b*" $"b1" $"heard"]`, `*[$"punsubscribe" $"b*" :1]`)
	w.pass(ms)
	if asks := w.asks() - before; asks != 3*uint64(len(w.nodes)) {
		t.Errorf("three waits took %d commands", asks)
	}
}

func TestOnlyAnOpenTagIsAskedAgain(t *testing.T) {
	w := newWorld(t, gateway.Config{})
	p := resp.Slot([]byte("news")) * partitions / partmap.Slots
	c := w.dialer("news")().says("HELLO 3", "%…")
	c.says(fmt.Sprint("LISTEN.AGAIN ", p, " 1 1"), "+OK").expect(">[+retry …")
	c.says(fmt.Sprint("LISTEN.FROM ", p, " 2 0 0"), "+OK").expect(">[+at …", ">[+at …")
	c.says(fmt.Sprint("LISTEN.AGAIN ", p, " 1 1"), "+OK").expect(">[+retry …")
	c.says(fmt.Sprint("LISTEN.AGAIN ", p, " 2 7"), "+OK")
	if at := c.next(); at.Parts[0].Text != "at" || at.Parts[5].Text != "7" {
		t.Error("the ask was answered with", at)
	}
	for _, args := range []string{" 1 1 1 1", " 1 x 1", " 99999 1 1", strings.Repeat(" 1 1 1", pubsub.MaxAsks+1)} {
		c.says("LISTEN.AGAIN"+args, "-ERR…")
	}
}
