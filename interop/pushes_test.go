//go:build interop

package interop

import (
	"testing"
	"time"

	"example.com/baton/internal/testing/testcluster/wire"
	"example.com/baton/interop/drivers"
)

// On default options it has no timeout and never refreshes its map, so only SMIGRATED can free it.
func TestNodeRedisLeavesAFrozenNode(t *testing.T) {
	c := wire.New(t)
	client := connect(t, "node-redis", drivers.Options{Addrs: c.Addrs(), Cluster: true})
	load := drivers.Start(client, "node-redis")
	defer load.Stop()
	writing := func(when string) {
		took, err := load.Await(time.Now(), patience)
		if err != nil {
			t.Fatalf("%s: %v", when, err)
		}
		t.Logf("%s: writing within %v", when, took)
	}
	writing("at first")
	victim := c.Active(firstSlotKey)
	victim.Freeze()
	writing("after a freeze")
	victim.Thaw()
	c.Must(c.WaitSettled(t.Context()))
	writing("after the node's return")
	load.Stop()
	c.Must(load.Verify(t.Context(), c.Addrs()))
}
