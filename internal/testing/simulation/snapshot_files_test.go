package simulation

import (
	"fmt"
	"strings"
	"testing"
	"time"

	"example.com/baton/internal/storage/blockfile"
)

func TestReadersOfSnapshotsWaitForDescriptors(t *testing.T) {
	play(t, oneNodeOfTwoPartitions, func(c *cluster) {
		const files = 2
		c.shape.node.ClientDescriptors = c.shape.node.MaxConnections + files
		s, key := c.servers[0], c.keyIn(0)
		s.end(false)
		s.start()
		c.expect(c.settle())
		for _, suffix := range []string{"a", "b", "c", "d"} {
			c.call(s).send("SETRANGE {" + key + "}" + suffix + " 100000 x").expect(":")
		}
		c.call(s).send(fmt.Sprint("BATON BACKUP 0 START ", blockfile.Version)).expect("$") // which takes a snapshot
		begins := func(k *caller) bool {
			for range 2 { // the first batch may hold only a rollback
				if strings.Contains(k.send("CHANGES.READ BYTES 1 BLOCK 500").next().String(), "snapshot-begin") {
					return true
				}
			}
			return false
		}
		var readers []*caller
		for i := range files + 1 {
			readers = append(readers, c.call(s).send("CHANGES.OPEN 0 SNAPSHOT").expect("*"))
			if begins(readers[i]) != (i < files) {
				c.violate("reader %d of %d files: the wrong ones have begun", i, files)
			}
		}
		readers[0].hangUp()
		if c.expect(c.pass(time.Second)); !begins(readers[files]) {
			c.violate("the last reader still waits")
		}
		c.flush(c.actives())
	})
}
