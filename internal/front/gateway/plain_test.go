package gateway_test

import (
	"testing"
	"time"

	"example.com/baton/internal/front/auth"
	"example.com/baton/internal/front/gateway"
)

// expectShort runs a write and a read, and checks how many of them take the short way.
func (c *conn) expectShort(w *world, want uint64) {
	w.t.Helper()
	w.ShortIO = 0 // a command that arrives in pieces takes the general way
	before := w.Traffic().Short
	c.says("SET cart:1 full", "+OK", "GET cart:1", `$"full"`)
	if got := w.Traffic().Short - before; got != want {
		w.t.Errorf("%d commands took the short way, want %d", got, want)
	}
}

func TestUsersWithLimitsAndSupervisedGatewaysTakeTheShortWay(t *testing.T) {
	users := must(auth.ParseUsers("shop data pw prefix=cart:"))
	w := newWorld(t, gateway.Config{Users: func() auth.Users { return users }, Keeper: newKeeper()})
	c := w.dial().says("AUTH shop pw", "+OK", "DEL cart:1", ":0")
	c.expectShort(w, 2)
	c.says("GET order:1", "-NOPERM…", "SET order:1 x", "-NOPERM…")
	c.expectShort(w, 2)
}

func TestAClientReturnsToTheShortWay(t *testing.T) {
	for name, detour := range map[string]func(*world, *conn){
		"a transaction": func(_ *world, c *conn) {
			c.says("WATCH a", "+OK", "MULTI", "+OK", "INCR a", "+QUEUED", "EXEC", "*[…")
		},
		"a crossing":     func(_ *world, c *conn) { c.says("MSET a 1 b 2 c 3", "+OK", "GET a", `$"1"`) },
		"a blocking pop": func(_ *world, c *conn) { c.says("BLPOP a 0.01", "N") },
		"a subscription": func(_ *world, c *conn) { c.says("SUBSCRIBE a", "*[…", "RESET", "+RESET", "AUTH shop pohs", "+OK") },
		"a database":     func(_ *world, c *conn) { c.says("SELECT 3", "+OK", "DEL a", ":0") },
		"a failover": func(w *world, c *conn) {
			w.active("cart:1").Process().Kill()
			c.says("DEL cart:1", ":1")
		},
		"an outage": func(w *world, c *conn) {
			for _, m := range w.machines {
				m.Process().Pause()
			}
			c.says("GET cart:1", "-UNAVAILABLE…")
			for _, m := range w.machines {
				m.Process().Resume()
			}
			w.pass(3 * time.Second)
		},
	} {
		t.Run(name, func(t *testing.T) {
			w := newWorld(t, gateway.Config{Users: shop()})
			c := w.dial().says("AUTH shop pohs", "+OK", "DEL cart:1", ":0")
			c.expectShort(w, 2)
			detour(w, c)
			c.expectShort(w, 2)
		})
	}
}

func TestATestCanForceTheGeneralWay(t *testing.T) {
	w := newWorld(t, gateway.Config{GeneralWay: true})
	w.dial().says("DEL cart:1", ":0").expectShort(w, 0)
}
