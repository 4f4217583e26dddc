package gateway_test

import (
	"slices"
	"strings"
	"testing"
	"time"

	"example.com/baton/internal/front/gateway"
	"example.com/baton/internal/node"
	"example.com/baton/internal/testing/simhost"
)

// The writes take less time than lies between two of the gateway's requests for its place.
func TestASubscriberThatHasMissedNothingOutlastsATrimAndAFailover(t *testing.T) {
	w := newWorld(t, gateway.Config{})
	w.historyBudget = 4 << 20
	w.restartAll()
	active, writer, value := w.active("a"), w.dial(), strings.Repeat("v", 256<<10)
	subscriber := w.dial().says("SUBSCRIBE __keyevent@0__:del", "*[…")
	for range 160 {
		writer.says("SET a "+value, "+OK")
	}
	active.Process().Kill()
	writer.says("DEL a", ":1")
	subscriber.expect(message("__keyevent@0__:del", "a"))
}

// Nobody wants key events, so the node skips the writes between the messages.
func TestAQuietChannelsSubscriberOutlastsATrimAndAFailover(t *testing.T) {
	w := newWorld(t, gateway.Config{})
	w.historyBudget = 4 << 20
	w.restartAll()
	active, writer, value := w.active("a"), w.dial(), strings.Repeat("v", 256<<10)
	subscriber := w.dial().says("SUBSCRIBE {a}quiet", "*[…")
	for range 160 {
		writer.says("SET a "+value, "+OK", "PUBLISH {a}busy x", ":0")
	}
	active.Process().Kill()
	writer.says("PUBLISH {a}quiet hello", ":…")
	subscriber.expect(message("{a}quiet", "hello"))
}

// The trim is for another partition's writes, so nothing tells the gateway its place in this one.
func TestAWideSubscriberOutlastsANeighboursWritesAndARoleChange(t *testing.T) {
	for name, fault := range map[string]func(*world, *simhost.Machine){
		"a failover":       func(_ *world, active *simhost.Machine) { active.Process().Kill() },
		"a restart of all": func(w *world, _ *simhost.Machine) { w.restartAll() },
		"a restart that the gateway is slow to notice": func(w *world, _ *simhost.Machine) {
			w.front.Process().Pause()
			w.restartAll()
			w.pass(2 * time.Second)
			w.front.Process().Resume()
		},
	} {
		t.Run(name, func(t *testing.T) {
			w := newWorld(t, gateway.Config{})
			w.historyBudget = 4 << 20
			w.restartAll()
			active, neighbour, writer, value := w.active("a"), w.keyApartFrom("a"), w.dial(), strings.Repeat("v", 256<<10)
			ofEvents, ofPattern := w.dial().says("SUBSCRIBE __keyevent@0__:del", "*[…"), w.dial().says("PSUBSCRIBE *news", "*[…")
			writer.says("SET a 1", "+OK", "PUBLISH {a}other x", ":0")
			for range 80 {
				writer.says("SET "+neighbour+" "+value, "+OK")
			}
			fault(w, active)
			w.pass(3 * time.Second)
			writer.says("DEL a", ":1", "PUBLISH {a}news hello", ":…")
			ofEvents.expect(message("__keyevent@0__:del", "a"))
			ofPattern.expect(`*[$"pmessage" $"*news" $"{a}news" $"hello"]`)
		})
	}
}

func TestSubscribersKeepHistoryOverTheBudgetOnlyForAWhile(t *testing.T) {
	w := newWorld(t, gateway.Config{})
	w.historyBudget = 4 << 20
	w.restartAll()
	w.settle()
	writer, value := w.dial(), strings.Repeat("v", 256<<10)
	w.dial().says("PSUBSCRIBE *news", "*[…")
	for range 80 {
		writer.says("SET a "+value, "+OK")
	}
	if w.pass(10 * time.Second); !w.withinBudget() {
		t.Error("a node still has too much history")
	}
}

func (w *world) withinBudget() bool {
	return !slices.ContainsFunc(w.nodes, func(n *node.Node) bool { return n.Keeper().Shelf.Bytes() > w.historyBudget })
}

func TestATrimClosesASubscriberOnlyIfItsChannelHadAMessage(t *testing.T) {
	for _, published := range []string{"{a}other", "{a}quiet"} {
		t.Run(published, func(t *testing.T) {
			w := newWorld(t, gateway.Config{})
			w.historyBudget = 4 << 20
			w.restartAll()
			active, writer, value := w.active("a"), w.dialer("a")(), strings.Repeat("v", 256<<10)
			subscriber := w.dial().says("SUBSCRIBE {a}quiet", "*[…")
			w.Cut(w.front, active)
			w.pass(5 * time.Second) // so the link is given up
			writer.says("PUBLISH "+published+" x", ":…")
			for range 160 {
				writer.says("SET a "+value, "+OK")
			}
			w.await(w.withinBudget)
			w.HealAll()
			if published == "{a}quiet" {
				subscriber.expectEnd()
				return
			}
			w.dial().says("SUBSCRIBE {a}quiet", "*[…") // so the gateway is back
			writer.says("PUBLISH {a}quiet hello", ":…")
			subscriber.expect(message("{a}quiet", "hello"))
		})
	}
}
