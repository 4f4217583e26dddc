//go:build !race

package node_test

import (
	"testing"
	"time"

	"example.com/baton/internal/testing/known"
	"example.com/baton/internal/testing/simhost"
)

// journal/bugs/a-slow-node-was-left-behind-and-then-needed.md
func TestKnownIssueANodeThatCannotTakeTheWritesIsBehindWhenItIsNeeded(t *testing.T) {
	f, holders := inThreeZones(t, false)
	slow, victim := holders[1], holders[2]
	failures, _ := f.writers(victim)
	f.writeValues(20_000)
	quarter := &simhost.Bottleneck{PerByte: 2 * time.Microsecond}
	for _, n := range f.nodes {
		if n != slow {
			f.world.Squeeze(n.machine, slow.machine, quarter)
		}
	}
	f.run(6 * time.Second)
	*failures = nil
	victim.process.Kill()
	f.run(4 * time.Second)
	known.Issue(t, len(*failures) > 0, "%d writes failed", len(*failures))
}
