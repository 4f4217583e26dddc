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
