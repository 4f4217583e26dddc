package gateway_test

import (
	"fmt"
	"slices"
	"strings"
	"testing"
	"time"

	"example.com/baton/internal/control/admin"
	"example.com/baton/internal/front/gateway"
)

func TestInfoCountsKeysWithoutAControllerWhileAllAreServed(t *testing.T) {
	w := newWorld(t, gateway.Config{})
	w.wipe()
	for i := 3; i < 8; i++ {
		w.machines, w.nodes = append(w.machines, w.NewMachine(fmt.Sprint("n", i))), append(w.nodes, nil)
	}
	for i := range w.nodes {
		w.start(i)
	}
	w.pass(2 * time.Second)
	w.ask(admin.Request{Op: admin.OpInit, Init: &admin.Init{Nodes: 8, Partitions: 2, Copies: 2, MinCopies: 2}})
	rows := w.settle().Partitions
	w.restartGateway(w.config.Nodes...)
	c := w.dial().says("SET a 1", "+OK", "SET b 1 EX 1000", "+OK")
	shows := func(want string) {
		t.Helper()
		if got := strings.TrimSpace(strings.TrimPrefix(c.send("INFO keyspace").next().Text, "# Keyspace")); got != want {
			t.Fatalf("INFO gives %q, want %q", got, want)
		}
	}
	w.pass(5 * time.Second)
	for _, m := range w.machines {
		if !slices.Contains(slices.Concat(rows[0].Plan, rows[1].Plan), m.Name()) {
			m.Process().Kill()
		}
	}
	for range 100 {
		w.pass(200 * ms)
		shows("db0:keys=2,expires=1,avg_ttl=0")
	}
	c.says("SET c 1", "+OK")
	w.pass(2 * time.Second)
	shows("db0:keys=3,expires=1,avg_ttl=0")
	w.restartGateway(w.config.Nodes...) // to which the nodes' last totals are news
	w.pass(3 * time.Second)
	c = w.dial()
	shows("db0:keys=3,expires=1,avg_ttl=0")

	// An idle active that has lost its replica may have been deposed, for all that it knows.
	w.machines[rows[0].Replicas[0][1]-'0'].Process().Kill()
	w.pass(20 * time.Second)
	shows("")
}
