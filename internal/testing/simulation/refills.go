package simulation

import (
	"fmt"
	"slices"
	"strings"
	"time"

	"example.com/baton/internal/cluster/admin"
	"example.com/baton/internal/front/resp"
)

// refillFaults make epochs slow to open while spares are filled.
var refillFaults = []fault{slowEpoch, slowEpoch, slowEpoch, slowEpoch, stallDisk, slowDisk, delay, kill, cutPower, wipe, move, drain}

// forRefills makes a run in which busy actives refill copies from memory while their epochs are late.
//
// Other runs seldom get there. It takes a spare node, a log that has outgrown its snapshot, and a write between the
// branch record and a slow sync.
func (s shape) forRefills(r *run) shape {
	const ms = time.Millisecond
	s.Nodes, s.Partitions, s.Copies, s.MinCopies = pick(r, 4, 5), 2, pick(r, 2, 2, 3), 2
	s.node.LongBytes, s.node.RebuildAfter = pick(r, 64, 128, 512), time.Second
	s.faults, s.gap, s.longest = refillFaults, pick(r, 400*ms, 800*ms, 1500*ms), 3*time.Second
	s.clientPause = 60 * ms
	s.faultsWhileFresh, s.siege, s.disaster = false, false, false
	if r.oneIn(3) {
		s = s.withOtherTiming(r).withGateways(r)
		s.crossings = true
	}
	return s
}

// slowEpoch moves a partition to a node that has no copy, and is late to ask for one. Meanwhile a member's syncs are slow.
func slowEpoch(c *cluster, _ *server) {
	p := c.rand.IntN(c.shape.Partitions)
	e := c.latest.Entries[p]
	spares := slices.DeleteFunc(c.inService(), func(s *server) bool {
		n := c.latest.NodeNamed(s.Name())
		return n == nil || e.Holds(n.ID)
	})
	if len(spares) == 0 {
		return
	}
	spare, active, member := pick(c.run, spares...), c.serverOf(e.Active.Node), c.serverOf(pick(c.run, e.Set...).Node)
	extra := 400*time.Millisecond + c.upTo(600*time.Millisecond)
	member.Disk().SyncLatency += extra
	c.world.Slow(spare.Machine, active.Machine, extra/10+c.upTo(extra/6), 0)
	c.forAWhile("fault: slow epoch", func() {
		member.Disk().SyncLatency -= extra
		c.world.Slow(spare.Machine, active.Machine, 0, 0)
	}, member, spare, active)
	c.operate(admin.Request{Op: admin.OpMove, Node: spare.Name(), Partition: p})
	c.keepBusy(p, 3*extra)
}

// keepBusy writes new keys to a partition for a while, and waits for no reply. They stay unchanged, so layers pay.
func (c *cluster) keepBusy(p int, d time.Duration) {
	until := c.world.Now() + d
	c.every(40*time.Millisecond, func() bool {
		key := ""
		for key == "" || int(c.latest.PartitionOf(resp.Slot([]byte(key)))) != p {
			key = fmt.Sprint("ballast", c.rand.Uint32())
		}
		c.clients.Go(func() { c.sendBallast(c.clients, "SET", key, strings.Repeat("x", c.rand.IntN(200))) })
		return c.mix != nil && c.world.Now() < until
	})
}
