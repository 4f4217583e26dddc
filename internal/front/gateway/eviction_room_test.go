package gateway_test

import (
	"slices"
	"strconv"
	"testing"
	"time"

	"example.com/baton/internal/cluster/admin"
	"example.com/baton/internal/front/gateway"
	"example.com/baton/internal/platform/scheduler"
	"example.com/baton/internal/storage/eviction"
	"example.com/baton/internal/testing/simhost"
)

// writeSteadily writes 4 MB a second.
func (w *world) writeSteadily(c *conn, command string, pages int) {
	for i := 0; i < pages; i += 20 {
		c.writePages(command, i, 20)
		w.pass(20 * ms)
	}
}

func TestEvictionsForANodesRoomWaitForNoShareOfTime(t *testing.T) {
	const room = 8 << 20
	w := newWorld(t, gateway.Config{})
	cache, sales := w.dialCache(0, eviction.AllKeysLRU), w.dial()
	w.leaveRoom(0, room)
	w.writeSteadily(cache, "SET page%d %s", 2000)
	w.wantCacheNear(room * 3 / 4)
	for i, m := range w.machines {
		p := m.Process()
		p.Go(func() { // simulated work takes no time, so this stands for expiry that uses up its share
			for ; ; p.Sleep(10 * ms) {
				w.nodes[i].Keeper().Scheduler.Book(scheduler.Expiry, p.Now().Add(-100*ms), 0)
			}
		})
	}
	w.writeSteadily(sales, "SET seat%d %s", 1200)
}

func TestAFillWaitsForACacheToMakeRoom(t *testing.T) {
	const room = 8 << 20
	for _, pages := range []int{1200, 1660} { // the second needs the reserve too, so the fill must go on when the cache is empty
		t.Run(strconv.Itoa(pages), func(t *testing.T) {
			w := newWorld(t, gateway.Config{})
			w.ask(admin.Request{Op: admin.OpCopies, Copies: 2, MinCopies: 2})
			cache, orders := w.dialCache(0, eviction.AllKeysLRU), w.dial().says("SELECT 2", "+OK")
			orders.writePages("SET order%d %s", 0, pages)
			databases := w.settle().Databases
			holds := func(database int, m *simhost.Machine) bool {
				p := databases[database-1].Partition
				return p.Active == m.Name() || slices.Contains(p.Replicas, m.Name())
			}
			target := slices.IndexFunc(w.machines, func(m *simhost.Machine) bool { return holds(1, m) && !holds(2, m) })
			w.leaveRoom(target, room)
			w.writeSteadily(cache, "SET page%d %s", 2000)
			w.wantCacheNear(room * 3 / 4)
			w.slowSyncs(100 * ms) // so evictions are saved late

			w.ask(admin.Request{Op: admin.OpCopies, Copies: 3, MinCopies: 2})
			for began := w.Now(); w.Now() < began+10*time.Second; w.pass(ms) {
				if held := w.keyBytes(target); held >= room {
					t.Fatalf("the node holds %d bytes, and may hold %d", held, room)
				}
			}
			if databases = w.settle().Databases; !holds(2, w.machines[target]) {
				t.Errorf("the node has no copy: %+v", databases[1].Partition)
			}
		})
	}
}
