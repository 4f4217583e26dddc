package gateway_test

import (
	"strings"
	"testing"
	"time"

	"example.com/baton/internal/front/gateway"
	"example.com/baton/internal/testing/known"
)

func TestKnownIssueTransactionsAcrossPartitionsBehindALongScriptAreInDoubt(t *testing.T) {
	w, doubts := newWorld(t, gateway.Config{}), 0
	other := w.dial()
	for _, keys := range [][2]string{{"{a}count", "b"}, {"b", "{a}count"}} { // either may be the home
		transact := func() string {
			other.send("MULTI", "INCR "+keys[0], "INCR "+keys[1], "EXEC")
			other.expect("+OK", "+QUEUED", "+QUEUED")
			return other.next().Text
		}
		transact() // which opens an id
		c := w.dial().runLongScript(3 * time.Second)
		if strings.HasPrefix(transact(), "UNKNOWN") {
			doubts++
		}
		c.expect(":1")
		w.pass(5 * time.Second)
		c.says("DEL {a}set {a}runs", ":2")
		c.says("INCRBY b 0", c.send("INCRBY {a}count 0").next().String())
	}
	known.Issue(t, doubts > 0, "%d transactions got UNKNOWN", doubts)
}
