//go:build !race

package node_test

import (
	"strconv"
	"strings"
	"testing"
	"time"

	"example.com/baton/internal/node"
)

func TestConsumersThatPauseBehindABitmapHoldUpNoOther(t *testing.T) {
	f := newFleet(t, 3, 1, func(_ int, cfg *node.Config) { cfg.AllowanceBytes = 69 << 20 }) // a pool of just over 4 MiB
	f.world.ShortIO = 0
	active := f.named(f.awaitSettled().Partitions[0].Active)
	f.clients(active, 1, func(int) {
		writer := f.dial(active, active)
		writer.call("SET", "seen", strings.Repeat("x", 10_000))
		for i := range 500 {
			writer.call("BITFIELD", "seen", "INCRBY", "u1", strconv.Itoa(i), "1")
		}
		for range 2 {
			paused := f.dial(active, active)
			paused.call("CHANGES.OPEN", "0", "START")
			for range 3 {
				paused.call("CHANGES.READ", "BYTES", "25000")
			}
			active.process.Sleep(3 * time.Second) // after which its batch has been freed
		}
		other := f.dial(active, active)
		other.call("CHANGES.OPEN", "0", "NOW")
		writer.call("SET", "cart", strings.Repeat("x", 500_000))
		if events, _ := other.call("CHANGES.READ", "BLOCK", "2000").([]any); len(events) == 0 {
			t.Error("a saved write did not come")
		}
	})()
}
