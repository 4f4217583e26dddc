package gateway_test

import (
	"fmt"
	"slices"
	"testing"

	"example.com/baton/internal/cluster/admin"
	"example.com/baton/internal/front/gateway"
	"example.com/baton/internal/platform/scheduler"
	"example.com/baton/internal/storage/record"
	"example.com/baton/internal/testing/simhost"
)

// Each write copies a hash of 4 KB, faster than a resting snapshot or a layer takes the old ones.
func TestASnapshotsOldValuesStayWithinANodesRoom(t *testing.T) {
	const hashes, pipeline, room = 8000, 200, 8 << 20
	for _, test := range []struct {
		name, command, reply          string
		replica, layer, full, limited bool
	}{
		{name: "active", command: "HSET page%d seen 1", reply: ":0"},
		{name: "replica", command: "HSET page%d seen 1", reply: ":0", replica: true},
		{name: "layer", command: "HSET page%d seen 1", reply: ":0", layer: true},
		{name: "replica's layer", command: "HSET page%d seen 1", reply: ":0", replica: true, layer: true},
		{name: "limited", command: "HSET page%d seen 1", reply: ":0", limited: true},
		{name: "full", command: "HDEL page%d seen", reply: ":1", full: true},
	} {
		t.Run(test.name, func(t *testing.T) {
			w := newWorld(t, gateway.Config{})
			c := w.dial().says("SELECT 1", "+OK")
			each := func(command, reply string, count int, between func()) {
				for first := 0; first < count; first += pipeline {
					for i := range pipeline {
						c.send(fmt.Sprintf(command, first+i))
					}
					for range pipeline {
						c.expect(reply)
					}
					between()
				}
			}
			each("HSET page%d seen 0 text "+cachedPage, ":2", hashes, func() {})
			p := w.settle().Databases[0].Partition
			i := slices.IndexFunc(w.machines, func(m *simhost.Machine) bool { return (m.Name() == p.Active) != test.replica })
			k, ended := w.nodes[i].Keeper(), false
			snapshot := func() {
				ended = false
				w.machines[i].Process().Go(func() {
					if err := k.Snapshot(k.Copies.Get(record.PartitionID(p.ID))); err != nil {
						t.Errorf("the snapshot failed: %v", err)
					}
					ended = true
				})
			}
			if test.layer {
				snapshot()
				w.await(func() bool { return ended })
				each("HSET page%d seen 2", ":0", pipeline, func() {})
			}
			switch {
			case test.full:
				w.leaveRoom(i, -1)
			case test.limited:
				w.ask(admin.Request{Op: admin.OpDatabase, Database: 1, MemoryLimit: new(w.keyBytes(i) + room)})
				w.pass(settleTime)
			default:
				w.leaveRoom(i, room)
			}
			before := w.keyBytes(i)
			w.machines[i].Disk().Latency = 5 * ms
			process := w.machines[i].Process()
			process.Go(func() { // simulated work takes no time, so this stands for a busy node, whose snapshots rest
				for ; ; process.Sleep(10 * ms) {
					if now := process.Now(); k.Scheduler.Due(scheduler.Snapshot) < now.Add(20*ms) {
						k.Scheduler.Book(scheduler.Snapshot, now.Add(-100*ms), 8<<20)
					}
				}
			})
			snapshot()
			each(test.command, test.reply, hashes, func() {
				if grown := w.keyBytes(i) - before; grown >= room {
					t.Fatalf("the node has grown by %d bytes", grown)
				}
			})
			w.await(func() bool { return ended })

			w.restartAll()
			w.settle()
			c.says("DBSIZE", fmt.Sprint(":", hashes))
			each("HSTRLEN page%d text", fmt.Sprint(":", len(cachedPage)), hashes, func() {})
		})
	}
}
