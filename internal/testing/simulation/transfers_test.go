package simulation

import (
	"fmt"
	"testing"
	"time"

	"example.com/baton/internal/front/exec"
	"example.com/baton/internal/storage/blockfile"
)

var startBackup = fmt.Sprint("BATON BACKUP 0 START ", blockfile.Version)

func TestATransferLastsWhileItsClientPings(t *testing.T) {
	play(t, oneNodeOfTwoPartitions, func(c *cluster) {
		c.expect(c.settle())
		busy := c.call(c.servers[0]).send(startBackup).expect("$")
		silent := c.call(c.servers[0]).send(startBackup).expect("$")
		for range 3 {
			c.expect(c.pass(exec.StallTime / 2))
			busy.send("PING").expect("+PONG")
		}
		silent.send("BATON BACKUP 0 NEXT MANY").expect("-ERR no such transfer")
		busy.send("BATON BACKUP 0 NEXT MANY").expect("*")
		// The connection may be used for days more, and must not keep the snapshot's file.
		busy.send("BATON BACKUP 0 NEXT MANY").expect("-ERR no such transfer")
	})
}

func TestATransferOutlastsASlowSnapshot(t *testing.T) {
	play(t, oneNodeOfTwoPartitions, func(c *cluster) {
		c.expect(c.settle())
		k := c.call(c.servers[0])
		c.servers[0].Machine.Disk().Stall(exec.StallTime + 5*time.Second)
		k.send(startBackup)
		c.expect(c.pass(exec.StallTime + 5*time.Second))
		k.expect("$").send("BATON BACKUP 0 NEXT MANY").expect("*")
	})
}
