package gateway_test

import (
	"fmt"
	"testing"
	"time"

	"example.com/baton/internal/cluster/admin"
	"example.com/baton/internal/front/gateway"
	"example.com/baton/internal/node"
	"example.com/baton/internal/testing/simhost"
)

const returningPages = 4000

// returnAfterATrim starts n2 with an old copy of database 1, which takes so much of every node's limit. Its refill takes 2.5 s.
func (w *world) returnAfterATrim(percent int64) (c *conn, data, limit int64) {
	w.historyBudget = 4 << 20
	w.restartAll()
	c = w.dial().says("SELECT 1", "+OK")
	c.writePages("SET page%d old%s", 0, returningPages)
	w.pass(2 * time.Second)
	data = w.keyBytes(2)
	w.killNamed("n2")
	c.writePages("SET page%d new%s", 0, returningPages)
	w.pass(5 * time.Second)

	narrow := &simhost.Bottleneck{PerByte: 150}
	w.Squeeze(w.machines[0], w.machines[2], narrow)
	w.Squeeze(w.machines[1], w.machines[2], narrow)
	limit = data * 100 / percent
	w.start(2)
	for i, m := range w.machines {
		m.Process().Go(func() { w.nodes[i].Reconfigure(node.Limits{MemoryLimit: limit, MaxConnections: 100}) })
	}
	w.awaitLoadOfN2()
	return c, data, limit
}

func (w *world) awaitLoadOfN2() {
	w.await(func() bool { return w.nodes[2].Keeper() != nil && w.nodes[2].Keeper().Loaded() })
}

func (w *world) wantNewPagesOnN2(c *conn) {
	p := w.settle().Databases[0].Partition
	if len(p.Replicas) != 2 {
		w.t.Fatalf("the database is a copy short: %+v", p)
	}
	w.ask(admin.Request{Op: admin.OpMove, Partition: p.ID, Node: "n2"})
	if p = w.settle().Databases[0].Partition; p.Active != "n2" {
		w.t.Fatalf("the active is %s", p.Active)
	}
	c.says("DBSIZE", fmt.Sprint(":", returningPages))
	for i := 0; i < returningPages; i += 97 {
		c.says(fmt.Sprintf("GETRANGE page%d 0 2", i), `$"new"`)
	}
}

// At 97% the plan gives a node no copy that it does not have.
func TestAReturningNodeHoldsADatabaseTwiceOnlyIfItHasTheRoom(t *testing.T) {
	for _, percent := range []int64{20, 85, 97} {
		t.Run(fmt.Sprint(percent, "% full"), func(t *testing.T) {
			w := newWorld(t, gateway.Config{})
			c, data, limit := w.returnAfterATrim(percent)
			least, most := data, data
			for began := w.Now(); w.Now() < began+10*time.Second; w.pass(ms) {
				least, most = min(least, w.keyBytes(2)), max(most, w.keyBytes(2))
			}
			if twice := least > data*9/10 && most > data*3/2; most >= limit || twice != (percent < 50) {
				t.Errorf("with %d bytes of keys and a limit of %d, the node held from %d to %d", data, limit, least, most)
			}
			w.wantNewPagesOnN2(c)
		})
	}
}

func TestANodeWithNoRoomForTwoCopiesAlwaysHasOneOnItsDisk(t *testing.T) {
	for name, cutNow := range map[string]func(held, most, data int64) bool{
		"as it fetches": func(held, most, data int64) bool { return held < most-data/20 },
		"as it loads":   func(held, _, data int64) bool { return held < data/2 },
	} {
		t.Run(name, func(t *testing.T) {
			w := newWorld(t, gateway.Config{})
			c, data, _ := w.returnAfterATrim(85)
			most := data
			w.await(func() bool { most = max(most, w.keyBytes(2)); return cutNow(w.keyBytes(2), most, data) })
			w.machines[2].PowerCut()
			w.start(2)
			if w.awaitLoadOfN2(); w.keyBytes(2) < data*9/10 {
				t.Errorf("it has loaded %d bytes of %d", w.keyBytes(2), data)
			}
			w.wantNewPagesOnN2(c)
		})
	}
}
