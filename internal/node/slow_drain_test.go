//go:build !race

package node_test

import (
	"slices"
	"testing"
	"time"

	"example.com/baton/internal/cluster/admin"
	"example.com/baton/internal/cluster/partmap"
)

func TestADrainEndsBesideASlowNode(t *testing.T) {
	f, holders := inThreeZones(t, true)
	sound, slow, drained := holders[0], holders[1], holders[2]
	failures, _ := f.writers(slow)
	slow.machine.Disk().SyncLatency += 200 * ms
	f.run(2 * time.Second)
	f.await("spares", 2*time.Minute, 500*ms, func(s *admin.Status) bool { return s.Complete })
	sound.process.Go(func() {
		if _, err := sound.Admin(admin.Request{Op: admin.OpDrain, Node: drained.Name}); err != nil {
			panic(err)
		}
	})
	f.await("the drain", 20*time.Second, 500*ms, func(s *admin.Status) bool {
		if !s.Complete {
			t.Errorf("a partition is short: %q", s.Problems)
		}
		return !slices.ContainsFunc(sound.Map().Entries, func(e *partmap.Entry) bool { return e.Holds(drained.Self()) })
	})
	f.run(2 * time.Second)
	if f.expectRolesToStay(sound, 5*time.Second); len(*failures) > 0 {
		t.Errorf("these writes failed: %q", *failures)
	}
}
