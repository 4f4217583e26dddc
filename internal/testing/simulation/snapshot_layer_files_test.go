package simulation

import (
	"fmt"
	"slices"
	"strings"
	"testing"
	"time"
)

func TestALayeredSnapshotCountsAsTwoDescriptors(t *testing.T) {
	play(t, oneNodeOfTwoPartitions, func(c *cluster) {
		c.shape.node.ClientDescriptors = c.shape.node.MaxConnections + 2
		s, key := c.servers[0], c.keyIn(0)
		s.end(false)
		s.start()
		c.expect(c.settle())
		for _, keys := range []int{60, 3, 3} {
			for k := range keys {
				c.call(s).send(fmt.Sprint("SET {", key, "}", k, " ", strings.Repeat("v", 2000))).expect("+OK")
			}
			c.snapshotAll()
		}
		if !slices.Contains(s.Disk().Files(), "snapshot-00000-layer") {
			c.violate("the snapshot has no layer")
		}
		begins := func(k *caller) bool {
			for range 2 { // the first batch may hold only a rollback
				if strings.Contains(k.send("CHANGES.READ BYTES 1 BLOCK 500").next().String(), "snapshot-begin") {
					return true
				}
			}
			return false
		}
		first, second := c.call(s).send("CHANGES.OPEN 0 SNAPSHOT").expect("*"), c.call(s).send("CHANGES.OPEN 0 SNAPSHOT").expect("*")
		if !begins(first) || begins(second) {
			c.violate("with two descriptors, one reader should have begun")
		}
		first.hangUp()
		if c.expect(c.pass(time.Second)); !begins(second) {
			c.violate("the second reader still waits")
		}
		c.flush(c.actives())
	})
}
