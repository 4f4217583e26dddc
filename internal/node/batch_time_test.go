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

// behindALongSearch has a consumer whose next change takes many seconds to recall. Its first READ has been answered.
func behindALongSearch(t *testing.T, then func(active *fleetNode, c *follower, want string)) {
	f := newFleet(t, 3, 1)
	f.world.ShortIO = 0
	active := f.named(f.awaitSettled().Partitions[0].Active)
	f.clients(active, 1, func(int) {
		writer, long := f.dial(active, active), strings.Repeat("x", 16<<10)
		writer.call("SET", "seats", long)
		c := f.dial(active, active).follow("NOW", "PREFIX", "seats")
		writer.call("APPEND", "seats", "y")
		for range 600 {
			writer.call("SET", "other", long)
		}
		active.process.Sleep(5 * time.Second)
		active.machine.Disk().Latency = 100 * time.Millisecond
		began := active.process.Now()
		events, _ := c.call("CHANGES.READ").([]any)
		if took := active.process.Now().Sub(began); len(events) != 0 || took > 2*time.Second {
			t.Errorf("%d events came after %v", len(events), took)
			return
		}
		then(active, c, long+"y")
	})()
}

func TestAReadIsAnsweredWhileALongSearchGoesOn(t *testing.T) {
	behindALongSearch(t, func(active *fleetNode, c *follower, want string) {
		var events []any
		began := active.process.Now()
		for reads := 0; reads < 2 && len(events) == 0; reads++ { // one that goes to a thread may end early
			events, _ = c.call("CHANGES.READ", "BLOCK", "50000").([]any)
		}
		if took := active.process.Now().Sub(began); !strings.Contains(fmt.Sprint(events), want) || took > 40*time.Second {
			t.Errorf("after %v it got %.100s", took, fmt.Sprint(events))
		}
	})
}

func TestALongSearchEndsWithItsStream(t *testing.T) {
	behindALongSearch(t, func(active *fleetNode, c *follower, _ string) {
		searches := func() bool { return active.StreamBytes() > 16<<20 }
		if !searches() {
			t.Error("no search holds any memory")
		}
		c.call("CHANGES.CLOSE", "0")
		if active.process.Sleep(time.Second); searches() {
			t.Error("the search goes on")
		}
	})
}
