package gateway_test

import (
	"testing"

	"example.com/baton/internal/front/auth"
	"example.com/baton/internal/front/gateway"
	"example.com/baton/internal/node"
)

func TestAGatewaysLimitsHoldWhereTheNodesGrantMore(t *testing.T) {
	for name, onNodes := range map[string]auth.Users{"open": nil, "wider": must(auth.ParseUsers("default data pw"))} {
		t.Run(name, func(t *testing.T) {
			users := must(auth.ParseUsers("default data pw"))
			w := newWorld(t, gateway.Config{Users: func() auth.Users { return users }})
			w.config.Users = func() auth.Users { return onNodes }
			restartNodes := func() {
				for i, m := range w.machines {
					m.Process().Kill()
					w.start(i)
					w.settle()
				}
			}
			reload := func(line string) {
				users = must(auth.ParseUsers(line))
				w.UsersChanged()
				w.pass(100 * ms)
			}
			const read, write = "EVAL return(redis.call('GET','card:1')) 1 cart:{card:1}", "EVAL return(redis.call('SET','cart:1','x')) 1 cart:1"
			expectLimits := func() {
				t.Helper()
				w.dial().says("AUTH pw", "+OK", "KEYS *", `*[$"cart:1"]`, read, "-…", write, "-…", "GET cart:1", `$"own"`)
			}
			restartNodes()
			w.dial().says("AUTH pw", "+OK", "SET card:1 secret", "+OK", "SET cart:1 own", "+OK")
			reload("default read pw prefix=cart:")
			expectLimits()
			restartNodes()
			expectLimits()
			for i, m := range w.machines {
				m.Process().Go(func() { w.nodes[i].Reconfigure(node.Limits{MemoryLimit: 1 << 30, MaxConnections: 100}) })
			}
			w.pass(100 * ms)
			expectLimits()
			reload("default data pw")
			w.dial().says("AUTH pw", "+OK", read, `$"secret"`, write, "+OK")
		})
	}
}
