package gateway_test

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"example.com/baton/internal/front/gateway"
	"example.com/baton/internal/node"
	"example.com/baton/internal/testing/simhost"
)

// The deletes are spread over a long log, so the database that grows would catch up first.
func TestAReturningNodeReplaysDeletesBeforeItsOtherDataGrows(t *testing.T) {
	for _, emptied := range []int{0, 1} {
		t.Run(fmt.Sprint("database ", emptied), func(t *testing.T) {
			const limit, pages = 24 << 20, 4000
			w := newWorld(t, gateway.Config{})
			old, grown := w.dial().says(fmt.Sprint("SELECT ", emptied), "+OK"), w.dial().says(fmt.Sprint("SELECT ", 1-emptied), "+OK", "SET {b}hold 1", "+OK")
			old.writePages("SET {a}page%d %s", 0, pages)
			w.pass(settleTime)
			w.killNamed("n2")
			w.pass(settleTime)
			for i := range pages {
				old.last(append(slices.Repeat([]string{"SET {a}churn " + cachedPage}, 4), fmt.Sprint("DEL {a}page", i))...)
			}
			grown.writePages("SET {b}seat%d %s", 0, pages)

			narrow := &simhost.Bottleneck{PerByte: 8}
			w.Squeeze(w.machines[0], w.machines[2], narrow)
			w.Squeeze(w.machines[1], w.machines[2], narrow)
			w.start(2)
			for i, m := range w.machines {
				m.Process().Go(func() { w.nodes[i].Reconfigure(node.Limits{MemoryLimit: limit, MaxConnections: 100}) })
			}
			w.awaitLoadOfN2()
			for began := w.Now(); w.Now() < began+10*time.Second; w.pass(5 * ms) {
				if held := w.keyBytes(2); held >= limit {
					t.Fatalf("the node holds %d bytes, and may hold %d", held, limit)
				}
			}
			if s := w.settle(); !s.Healthy {
				t.Errorf("the cluster is not healthy: %+v", s)
			}
		})
	}
}
