package gateway_test

import (
	"strconv"
	"testing"
	"time"

	"example.com/baton/internal/cluster/admin"
	"example.com/baton/internal/front/gateway"
	"example.com/baton/internal/node"
	"example.com/baton/internal/storage/eviction"
)

func TestACacheShrinksByUpToHalfForTheCopyThatItLacks(t *testing.T) {
	const room = 16 << 20
	for name, test := range map[string]struct {
		limit, cacheBytes int64
		replicas          int
	}{"a smaller node": {room * 2 / 3, room / 2, 2}, "a tiny node": {room / 4, room * 3 / 4, 1}} {
		t.Run(name, func(t *testing.T) {
			w := newWorld(t, gateway.Config{})
			cache := w.dialCache(0, eviction.AllKeysLRU)
			for i := range w.machines {
				w.leaveRoom(i, room)
			}
			w.writeSteadily(cache, "SET page%d %s", 4000)
			w.wantCacheNear(room * 3 / 4)
			w.machines, w.nodes = append(w.machines, w.NewMachine("n3")), append(w.nodes, nil)
			w.start(3)
			w.machines[3].Process().Go(func() { w.nodes[3].Reconfigure(node.Limits{MemoryLimit: test.limit, MaxConnections: 100}) })
			w.pass(5 * time.Second)
			w.killNamed("n2")
			w.pass(5 * time.Second)
			w.ask(admin.Request{Op: admin.OpRemove, Node: "n2"})

			for i := range 400 {
				if w.writeSteadily(cache, "SET page%d"+strconv.Itoa(i)+" %s", 20); w.keyBytes(3) >= test.limit {
					t.Fatalf("the new node holds %d bytes", w.keyBytes(3))
				}
			}
			d := w.ask(admin.Request{Op: admin.OpStatus}).(*admin.Status).Databases[0]
			if len(d.Partition.Replicas) != test.replicas || d.MemoryBytes < test.cacheBytes*8/10 {
				t.Errorf("the cache has %d bytes, and is on %+v", d.MemoryBytes, d.Partition)
			}
		})
	}
}
