package simulation

import (
	"strconv"
	"testing"
	"time"

	"example.com/baton/internal/cluster/admin"
	"example.com/baton/internal/testing/known"
)

// The mark in a cursor depends on the cluster's past, so this tries each that a scan could have got before the restart.
func TestKnownIssueAScanThatSpansARestartCanPassTheGuard(t *testing.T) {
	const marks = 512
	play(t, fourNodes, func(c *cluster) {
		c.writeSweptKeys()
		s := c.servers[0]
		cursor, err := strconv.ParseUint(c.call(s).send("SCAN 0 COUNT 1").next().Parts[0].Text, 10, 64)
		c.expect(err)
		c.operate(admin.Request{Op: admin.OpDrain, Node: c.servers[3].Name()})
		c.expect(c.pass(3 * time.Second))
		s.end(false)
		c.expect(c.pass(2 * time.Second))
		s.start()
		c.expect(c.settle())
		k, passed := c.call(s), 0
		for mark := range uint64(marks) {
			if k.send("SCAN " + strconv.FormatUint(cursor-cursor%marks+mark, 10) + " COUNT 100000 MATCH none").next().Parts[0].Text == "0" {
				passed++
			}
		}
		known.Issue(t, passed > 0, "%d of %d marks end the scan with no second look at what has moved", passed, marks)
		c.flush(c.inService())
	})
}
