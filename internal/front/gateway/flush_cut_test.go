package gateway_test

import (
	"testing"

	"example.com/baton/internal/cluster/admin"
)

func TestFlushAllOutlastsACutBetweenTheControllerAndItsChecker(t *testing.T) {
	w, _, _ := newSparseWorld(t)
	controller, checker := w.machines[w.settle().Controller[1]-'0'], w.machines[6]
	w.ask(admin.Request{Op: admin.OpMove, Partition: 0, Node: checker.Name()})
	w.pass(2000 * ms)
	w.ask(admin.Request{Op: admin.OpDrain, Node: controller.Name()})
	w.pass(2000 * ms)
	c := w.dial().says("FLUSHALL", "+OK", "SET k v", "+OK") // which leaves a connection to the controller
	w.Cut(controller, checker)
	w.pass(3000 * ms)
	if s := w.settle(); s.Partitions[0].Active != checker.Name() || s.Controller != controller.Name() {
		t.Fatalf("%s is the controller, and %s would check", s.Controller, s.Partitions[0].Active)
	}
	c.says("FLUSHALL", "+OK", "GET k", "_", "SET b 1", "+OK", "FLUSHALL", "+OK", "GET b", "_")
}
