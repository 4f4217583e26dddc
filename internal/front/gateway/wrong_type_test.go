package gateway_test

import (
	"testing"

	"example.com/baton/internal/front/gateway"
	"example.com/baton/internal/testing/simhost"
)

func TestAPopOfTheWrongTypeFailsAtOnceAfterAFailover(t *testing.T) {
	for _, door := range []string{"gateway", "node"} {
		t.Run(door, func(t *testing.T) {
			w := newWorld(t, gateway.Config{})
			c := w.dial().says("SET a text", "+OK")
			dead := w.active("a")
			dead.Process().Kill()
			if c.says("GET a", `$"text"`); door == "node" {
				c = w.dialActive("a", dead)
			}
			c.says("BLPOP a 0", "-WRONGTYPE…")
		})
	}
}

// dialActive finds the node that serves a key, even while the cluster is not settled.
func (w *world) dialActive(key string, dead *simhost.Machine) *conn {
	for i, addr := range w.config.Nodes {
		if w.machines[i] != dead {
			if c := w.dialFrom(w.clients, addr); c.send("EXISTS "+key).next().String() == ":1" {
				return c
			}
		}
	}
	w.t.Fatal("no node has the key")
	return nil
}
