package gateway_test

import (
	"slices"
	"strings"
	"testing"
	"time"

	"example.com/baton/internal/front/gateway"
	"example.com/baton/internal/testing/known"
)

// journal/bugs/limit-count-of-a-transactions-message.md
func TestKnownIssueATransactionKeepsItsOwnCountIfItsHomeFailsToo(t *testing.T) {
	w, rows, _ := newSparseWorld(t)
	reply := w.execAcrossAFailure(rows, 190*ms, w.machines[rows[0].Active[1]-'0'])
	known.Issue(t, reply == "*[:3 :0 :0]", "EXEC gave %s, and one subscriber heard it", reply)
}

// journal/bugs/read-passed-a-subscription-on-a-node.md
func TestKnownIssueAReadPassesAnUnreadSubscriptionOnANodeOfSeveral(t *testing.T) {
	w := newWorld(t, gateway.Config{})
	w.ShortIO = 0
	dial, node := w.dialer("a"), w.active("a").Process()
	caller, sub := dial().says("PUBLISH a 0", ":0"), dial().says("SUBSCRIBE b", "*[…")
	node.Pause()
	caller.send("PING")
	w.pass(ms)
	sub.send(append(slices.Repeat([]string{"UNSUBSCRIBE b", "SUBSCRIBE b"}, 10), "SUBSCRIBE a")...)
	w.pass(ms)
	caller.send("GET a")
	w.pass(ms)
	node.Resume()
	count := caller.expect("+PONG", "_").send("PUBLISH a 42").next()
	known.Issue(t, count.String() == ":0", "PUBLISH gave %s", count)
}

// It depends on how near the subscriber's turn is, so several moments are tried.
func TestKnownIssueAReadPassesASubscriptionThatWaitsItsTurn(t *testing.T) {
	t.Parallel()
	var count string
	for moment := 0 * ms; moment < 30*ms && count != ":0"; moment += ms/4 + moment/2 {
		count = countInAnOverload(newSerialWorld(t, gateway.Config{}), moment)
	}
	known.Issue(t, count == ":0", "PUBLISH gave %s", count)
}

func countInAnOverload(w *world, moment time.Duration) string {
	w.ShortIO = 0
	caller, publisher := w.dial().says("DEL a", ":0"), w.dialer("a")().says("PUBLISH a 0", ":0")
	var crowd []*conn
	for range 600 {
		crowd = append(crowd, w.dial().says("PING", "+PONG"))
	}
	sub, front := w.dial().says("PING", "+PONG"), w.front.Process()
	front.Pause()
	for _, c := range append(crowd, sub) {
		c.send(slices.Repeat([]string{"PING"}, 1100)...) // under 16 KiB
	}
	w.pass(ms)
	front.Resume()
	w.pass(moment)
	sub.send("SUBSCRIBE a")
	w.pass(w.Jitter) // so that it arrives first
	caller.says("GET a", "_")
	return publisher.send("PUBLISH a 42").next().String()
}

// journal/bugs/message-waited-for-a-script.md
func TestKnownIssueMailWaitsBehindADirectMessageThatWaitsForAScript(t *testing.T) {
	w := newWorld(t, gateway.Config{})
	direct := w.dialer("b")().says("PUBLISH {a}news x", ":0")
	w.dial().runLongScript(3 * time.Second)
	direct.send("PUBLISH {a}news direct")
	w.pass(30 * ms)
	commands := inMulti("INCR b", "PUBLISH {a}news hello")
	reply := w.dial().send(commands...).lastOf(len(commands)).String()
	known.Issue(t, strings.HasPrefix(reply, "-UNKNOWN"), "EXEC gave %s", reply)
}
