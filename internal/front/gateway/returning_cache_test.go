package gateway_test

import (
	"testing"
	"time"

	"example.com/baton/internal/front/gateway"
	"example.com/baton/internal/node"
	"example.com/baton/internal/storage/eviction"
	"example.com/baton/internal/testing/simhost"
)

// The cache's evictions come at the end of a long log, so database 0 would catch up first.
func TestAReturningNodesCacheShrinksBeforeItsOtherDataGrows(t *testing.T) {
	const limit = 24 << 20
	w := newWorld(t, gateway.Config{})
	setLimit := func(i int) {
		w.machines[i].Process().Go(func() { w.nodes[i].Reconfigure(node.Limits{MemoryLimit: limit, MaxConnections: 100}) })
	}
	for i := range w.machines {
		setLimit(i)
	}
	cache, sales := w.dialCache(0, eviction.AllKeysLRU), w.dial()
	w.writeSteadily(cache, "SET page%d %s", 6000)
	w.wantCacheNear(limit * 3 / 4)
	w.killNamed("n2")
	w.pass(settleTime)
	w.writeSteadily(cache, "SET page%d %s", 6000)
	w.writeSteadily(sales, "SET seat%d %s", 3000)

	narrow := &simhost.Bottleneck{PerByte: 100}
	w.Squeeze(w.machines[0], w.machines[2], narrow)
	w.Squeeze(w.machines[1], w.machines[2], narrow)
	w.start(2)
	setLimit(2)
	w.awaitLoadOfN2()
	for began := w.Now(); w.Now() < began+10*time.Second; w.pass(5 * ms) {
		if held := w.keyBytes(2); held >= limit {
			t.Fatalf("the node holds %d bytes, and may hold %d", held, limit)
		}
		sales.says("SET hold 1", "+OK")
	}
	if p := w.settle().Databases[0].Partition; len(p.Replicas) != 2 {
		t.Errorf("the cache is a copy short: %+v", p)
	}
}
