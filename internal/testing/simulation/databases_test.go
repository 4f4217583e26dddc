package simulation

import (
	"testing"
	"time"

	"example.com/baton/internal/cluster/admin"
)

// In a database above 0, a command may write keys of other slots than its first. A read of those must wait for it too.
func TestAReadWaitsForAWriteThatBeganInAnotherSlot(t *testing.T) {
	play(t, admin.Init{Nodes: 3, Partitions: 2, Copies: 3, MinCopies: 2}, func(c *cluster) {
		c.operate(admin.Request{Op: admin.OpDatabase, Database: 1})
		c.expect(c.pass(time.Second))
		active := c.serverOf(c.latest.Entries[c.latest.PartitionOfDatabase(1)].Active.Node)
		writer, reader, bystander := c.call(active), c.call(active), c.call(active)
		for _, k := range []*caller{writer, reader, bystander} {
			k.send("SELECT 1", "DEL a b").expect("+OK", ":0")
		}
		c.others(active)[0].Disk().SyncLatency = 80 * ms // far more than a read is preempted, and too little to drop the replica
		defer func() { c.others(active)[0].Disk().SyncLatency = 500 * time.Microsecond }()
		run := func(write ...string) {
			journal := active.node.Keeper().Journal
			logged := func() int64 { return journal.Written() + journal.Backlog() }
			before := logged()
			writer.send(write...)
			c.expect(c.await("the write to run", time.Second, func() bool { return logged() > before }))
		}
		for _, write := range [][]string{{"MSET a 1 b 1"}, {"MULTI", "SET a 1", "SET b 1", "EXEC"}, {`EVAL "return redis.call('SET', 'b', 1)" 1 a`}} {
			run(write...)
			began := c.world.Now()
			if reader.send("GET b").expect(`$"1"`); c.world.Now()-began < 40*ms {
				c.violate("a read did not wait for %q", write)
			}
			for range write {
				writer.next()
			}
		}
		c.others(active)[0].Disk().SyncLatency = 200 * ms
		run("SET a 2")
		began := c.world.Now()
		if bystander.send("GET b").expect(`$"1"`); len(writer.replies) > 0 || c.world.Now()-began >= 40*ms {
			c.violate("a read waited for a write of one other key")
		}
		writer.send("FLUSHDB").expect("+OK", "+OK")
	})
}

// A node makes its copy of a new database a moment before it gives that copy its role. A command must wait then too.
func TestACommandWaitsWhileItsDatabaseIsLaidOut(t *testing.T) {
	play(t, admin.Init{Nodes: 1, Partitions: 1, Copies: 1, MinCopies: 1}, func(c *cluster) {
		only := c.servers[0]
		only.node.Keeper().Copies.Get(c.latest.PartitionOfDatabase(3))
		c.call(only).send("SELECT 3", "DBSIZE", "SELECT 4", "DBSIZE").expect("+OK", ":0", "+OK", ":0")
	})
}
