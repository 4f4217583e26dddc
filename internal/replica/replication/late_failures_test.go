package replication

import (
	"testing"
	"time"

	"example.com/baton/internal/cluster/partmap"
	"example.com/baton/internal/storage/record"
)

func TestASourceThatKeepsFailingPartwayHoldsUpNoOtherFill(t *testing.T) {
	const failing = 12
	c := newCrowd(t, failing+1)
	bad := c.sources[0]
	bad.Machine.Disk().Latency, c.valueBytes = 0, 20_000
	for p := range record.PartitionID(failing) {
		if c.sources[p] != bad {
			c.sources[p].PowerCut()
			c.sources[p] = bad
			c.assign(p, []partmap.Member{bad.self})
		}
		c.writeTo(bad.Copies.Get(p), bad, 50)
		must(0, bad.Keeper.Snapshot(bad.Copies.Get(p)))
	}
	bad.ByteTime = time.Microsecond
	var reset func()
	reset = func() {
		bad.Process().ResetConnections(1)
		c.world.After(200*time.Millisecond, reset)
	}
	reset()
	c.heal(0, failing)
	c.await("the first failures", func() bool { return c.logs("fill failed") > failing })
	c.heal(failing, failing+1)
	began := c.world.Now()
	c.await("the sound source's history", func() bool { return c.logs("fetched older history") == 1 })
	if took, refilled := c.world.Now()-began, c.logs("refilled"); took > 2*time.Second || refilled != 1 {
		t.Errorf("it took %v, with %d refills", took, refilled)
	}
}
