package replication

import (
	"fmt"
	"slices"
	"strings"
	"testing"
	"time"

	"example.com/baton/internal/cluster/partmap"
	"example.com/baton/internal/format"
	"example.com/baton/internal/storage/record"
	"example.com/baton/internal/testing/simhost"
)

// crowd has b, which is empty, and a node for each partition. Their slow disks draw refills out.
type crowd struct {
	*pair
	sources []*node
}

func newCrowd(t *testing.T, partitions int) *crowd {
	c := &crowd{pair: &pair{TB: t, world: simhost.NewWorld(1), valueBytes: 2000}}
	t.Cleanup(c.world.Close)
	c.m = (&partmap.Map{Settings: partmap.Settings{Partitions: partitions, Copies: 2, MinCopies: 1}}).Blank()
	c.m.BeginAt(format.Latest)
	start := func(name string, id int) *node {
		n := &node{Machine: c.world.NewMachine(name), self: partmap.Member{Node: partmap.NodeID(id)}, budget: 1 << 30}
		c.boot(n)
		return n
	}
	c.b = start("b", partitions+1)
	for i := range partitions {
		n, p := start(fmt.Sprint("a", i), i+1), record.PartitionID(i)
		c.sources = append(c.sources, n)
		c.assign(p, []partmap.Member{n.self})
		c.writeTo(n.Copies.Get(p), n, 50)
		must(0, n.Keeper.Snapshot(n.Copies.Get(p)))
		n.Machine.Disk().Latency = 20 * time.Millisecond
	}
	return c
}

func (c *crowd) assign(p record.PartitionID, set []partmap.Member, pending ...partmap.NodeID) {
	c.change(partmap.Command{Changes: []partmap.Change{{Partition: p, Entry: partmap.Entry{Active: set[0], Set: set, Pending: pending}}}})
}

// heal has b filled for the partitions in a range.
func (c *crowd) heal(from, to int) {
	for i := from; i < to; i++ {
		c.assign(record.PartitionID(i), []partmap.Member{c.sources[i].self}, c.b.self.Node)
	}
}

func (c *crowd) logs(what string) int { return strings.Count(c.b.logged.String(), what) }

// arriving counts the snapshots that b is writing.
func (c *crowd) arriving() int {
	return len(slices.DeleteFunc(c.b.Machine.Disk().Files(), func(name string) bool {
		return !strings.HasPrefix(name, "snapshot-") || !strings.HasSuffix(name, ".tmp")
	}))
}

func TestAFewRefillsRunAtOnceAndOlderHistoryWaitsForThem(t *testing.T) {
	const partitions = 10
	c, most := newCrowd(t, partitions), 0
	c.heal(0, partitions)
	c.await("the refills", func() bool {
		most = max(most, c.arriving())
		return c.logs("refilled") == partitions
	})
	if fetched := c.logs("fetched older history"); most != 4 || fetched > 0 {
		t.Errorf("%d ran at once, and %d copies got their history meanwhile", most, fetched)
	}
	c.await("the history", func() bool { return c.logs("fetched older history") == partitions })
}

func TestFrozenSourcesHoldUpNoOtherRefill(t *testing.T) {
	c := newCrowd(t, 5)
	c.heal(0, 4)
	c.await("the first blocks", func() bool { return c.arriving() == 4 })
	for _, n := range c.sources[:4] {
		n.Process().Pause()
	}
	c.heal(4, 5)
	began := c.world.Now()
	if c.await("the refill", func() bool { return c.logs("refilled") == 1 }); c.world.Now()-began > time.Second {
		t.Errorf("it took %v", c.world.Now()-began)
	}
}

func TestASourceThatKeepsFailingHoldsUpNoOtherRefill(t *testing.T) {
	const failing = 12
	c := newCrowd(t, failing+1)
	bad := c.sources[0]
	bad.Machine.Disk().Latency = 0
	for p := record.PartitionID(1); p < failing; p++ {
		c.sources[p].PowerCut()
		c.sources[p] = bad
		c.assign(p, []partmap.Member{bad.self})
		c.writeTo(bad.Copies.Get(p), bad, 50)
		must(0, bad.Keeper.Snapshot(bad.Copies.Get(p)))
	}
	c.change(partmap.Command{Nodes: []*partmap.Node{{ID: bad.self.Node, Boot: bad.self.Boot, Profile: partmap.Profile{PeerAddr: "a0:2"}}}})
	c.heal(0, failing)
	c.await("the first failures", func() bool { return c.logs("fill failed") > failing })
	c.heal(failing, failing+1)
	began := c.world.Now()
	if c.await("the refill", func() bool { return c.logs("refilled") == 1 }); c.world.Now()-began > time.Second {
		t.Errorf("it took %v", c.world.Now()-began)
	}
}

func TestARefillThatEndsAnOutageWaitsForNoTurn(t *testing.T) {
	const partitions = 6
	c := newCrowd(t, partitions)
	c.m.MinCopies = 2
	c.heal(0, partitions)
	c.await("all to be arriving", func() bool { return c.arriving() == partitions })
}
