//go:build !race

package node_test

import (
	"fmt"
	"strings"
	"testing"
	"time"
)

// Each of these changes is recalled from a slow disk, so all that would fit in one batch take many seconds.
func TestABatchLeavesInTimeWithWhatItHas(t *testing.T) {
	const keys = 40
	f := newFleet(t, 3, 1)
	f.world.ShortIO = 0
	active := f.named(f.awaitSettled().Partitions[0].Active)
	f.clients(active, 1, func(int) {
		writer, long := f.dial(active, active), strings.Repeat("x", 16<<10)
		for i := range keys {
			writer.call("SET", fmt.Sprint(i), long)
		}
		c := f.dial(active, active).follow("NOW")
		for i := range keys {
			writer.call("APPEND", fmt.Sprint(i), "y")
		}
		for range 200 { // which takes the older records out of memory
			writer.call("SET", "other", long)
		}
		active.machine.Disk().Latency = 10 * time.Millisecond
		began := active.process.Now()
		events, _ := c.call("CHANGES.READ", "BYTES", "4194304").([]any)
		if took := active.process.Now().Sub(began); len(events) == 0 || took > time.Second {
			t.Errorf("%d events came after %v", len(events), took)
		}
		if c.drain(); c.ended != "" || c.seq != 2*keys+200 || c.keys[fmt.Sprint(keys-1)] != long+"y" {
			t.Errorf("it then came to change %d, and ended as %q", c.seq, c.ended)
		}
	})()
}
