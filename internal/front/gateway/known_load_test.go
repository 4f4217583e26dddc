package gateway_test

import (
	"slices"
	"strconv"
	"strings"
	"testing"
	"time"

	"example.com/baton/internal/front/gateway"
	"example.com/baton/internal/testing/known"
)

func TestKnownIssueADrainCutsAPipelineThatTricklesIn(t *testing.T) {
	w := newWorld(t, gateway.Config{})
	const count = 50
	c := w.dial().send("INCR a") // the first part of a pipeline, whose replies are read at its end
	w.pass(2 * ms)
	w.drain()
	for range count - 1 {
		w.pass(100 * ms)
		_, _ = c.Write([]byte("INCR a\r\n"))
	}
	ran := w.dialer("a")().send("GET a").next().Text
	known.Issue(t, ran != strconv.Itoa(count), "%s of its %d writes ran", ran, count)
}

// Such a client then sends all of it again.
func TestKnownIssueAPipelineOfTransactionsOutlastsItsClient(t *testing.T) {
	const count, goRedisWaits = 1500, 5 * time.Second
	w := newWorld(t, gateway.Config{})
	far := w.keyApartFrom("a")
	w.slowSyncs(ms)
	began := w.Now()
	w.dial().finalReply(slices.Repeat([]string{incrBoth("a", far)}, count)...)
	known.Issue(t, w.Now()-began > goRedisWaits, "%d scripts took %v", count, w.Now()-began)
}

func TestKnownIssueTransactionsThatBorrowOneLargeKeyAreRefused(t *testing.T) {
	w := newWorld(t, gateway.Config{})
	far, large := w.keyApartFrom("a"), strings.Repeat("v", 100<<10)
	w.dial().says("SET a "+large, "+OK", "SET "+far+" "+large, "+OK")
	w.slowSyncs(60 * ms)
	refused := 0
	runs := w.rush(w.dialMany(24), 5*time.Second, func(_ int, c *conn) {
		reply := c.send("EVAL redis.call('setrange',KEYS[1],0,'x')redis.call('setrange',KEYS[2],0,'x') 2 a " + far).next()
		if strings.HasPrefix(reply.Text, "UNAVAILABLE") {
			refused++
		}
	})()
	known.Issue(t, refused > 0, "%d of %d were refused", refused, runs)
}
