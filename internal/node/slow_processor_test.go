//go:build !race

package node_test

import (
	"testing"
	"time"
)

func TestASlowProcessorFollowsAndIsNotTakenForFailed(t *testing.T) {
	f, holders := inThreeZones(t, false)
	sound, slow, victim := holders[0], holders[1], holders[2]
	failures, _ := f.writers(victim)
	stutter(f, slow)
	f.run(3 * time.Second)
	before := sound.Map()
	f.run(4 * time.Second)
	m := sound.Map()
	for p, e := range m.Entries[:m.Partitions] {
		if e.Names(slow.Self()) || !e.Holds(slow.Self()) {
			t.Errorf("partition %d has %+v", p, e)
		}
	}
	if m.Index != before.Index {
		t.Errorf("the map went from %d to %d", before.Index, m.Index)
	}
	victim.process.Kill()
	if f.run(4 * time.Second); len(*failures) > 0 {
		t.Errorf("these writes failed: %q", *failures)
	}
}

// stutter stops a node for 150 ms in every 200, and its pulse too.
func stutter(f *fleet, n *fleetNode) {
	n.process.Pause()
	f.world.After(150*ms, n.process.Resume)
	f.world.After(200*ms, func() { stutter(f, n) })
}
