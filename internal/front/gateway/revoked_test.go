package gateway_test

import (
	"testing"
	"time"

	"example.com/baton/internal/front/auth"
	"example.com/baton/internal/front/gateway"
	"example.com/baton/internal/node"
)

func TestAPasswordThatOnlyTheNodesHaveRemovedLeavesNothingInDoubt(t *testing.T) {
	both, later := must(auth.ParseUsers("shop data old\nshop data new")), must(auth.ParseUsers("shop data new"))
	users := both
	w := newWorld(t, gateway.Config{Users: func() auth.Users { return both }})
	w.config.Users = func() auth.Users { return users } // for the nodes alone
	for i, m := range w.machines {
		m.Process().Kill()
		w.start(i)
		w.settle()
	}
	writer, waiter := w.dial().says("AUTH shop old", "+OK", "INCR a", ":1"), w.dial().says("AUTH shop old", "+OK")
	link := w.dialFrom(w.clients, "n0:7000").says("AUTH shop old", "+OK", "CLIENT SETNAME gateway", "+OK")
	waiter.send("BLPOP jobs 0")
	w.pass(100 * ms)
	w.Slow(w.active("a"), w.front, 20*ms, 0)
	writer.blocks("INCR a") // so it is in flight. One that came after the dismissal would rightly never start.
	users = later
	for i, m := range w.machines {
		m.Process().Go(func() { w.nodes[i].Reconfigure(node.Limits{MemoryLimit: 1 << 30, MaxConnections: 100}) })
	}
	w.pass(100 * ms)
	writer.expect(":2")
	writer.expectEnd()
	waiter.expect("N")
	waiter.expectEnd()
	w.pass(6 * time.Second)
	link.expectEnd()
}
