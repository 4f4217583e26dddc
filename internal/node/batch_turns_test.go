//go:build !race

package node_test

import (
	"fmt"
	"strings"
	"testing"
	"time"
)

// Every batch needs a slow disk, so the node takes far longer than 5 s to go once round its consumers.
func TestEachOfACrowdOfBackfillsIsAnsweredInTimeAndGetsItsTurn(t *testing.T) {
	const consumers, keys = 600, 2
	f := newFleet(t, 3, 1)
	f.world.ShortIO = 0
	active := f.named(f.awaitSettled().Partitions[0].Active)
	f.clients(active, 1, func(int) {
		writer, long := f.dial(active, active), strings.Repeat("x", 16<<10)
		for i := range keys {
			writer.call("SET", fmt.Sprint("wanted", i), "1")
		}
		for range 400 { // which takes those out of memory
			writer.call("SET", "other", long)
		}
	})()
	active.machine.Disk().Latency = 20 * time.Millisecond
	var slowest, longestTurn time.Duration
	f.clients(active, consumers, func(int) {
		c := f.dial(active, active)
		c.call("CHANGES.OPEN", "0", "START", "PREFIX", "wanted")
		first := active.process.Now()
		for events := []any(nil); len(events) == 0; {
			began := active.process.Now()
			events, _ = c.call("CHANGES.READ", "BYTES", "1000").([]any)
			slowest, longestTurn = max(slowest, active.process.Now().Sub(began)), max(longestTurn, active.process.Now().Sub(first))
		}
	})()
	if slowest > 4*time.Second || longestTurn < 5*time.Second {
		t.Errorf("the slowest READ took %v, and the last consumer got its first changes after %v", slowest, longestTurn)
	}
}
