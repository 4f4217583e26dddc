// The race detector makes a seed many times slower, and finds nothing in threads that take turns.
// Run these with -tags invariants.

//go:build !race

package simulation

import (
	"bytes"
	"fmt"
	"slices"
	"strings"
	"testing"
)

func runSeeds(t *testing.T, family Family, first, count uint64) []Result {
	results := make([]Result, count)
	t.Run("seed", func(t *testing.T) {
		for i := range count {
			t.Run(fmt.Sprint(first+i), func(t *testing.T) {
				t.Parallel()
				if results[i] = Run(family, first+i, nil); results[i].Err != nil {
					t.Error(results[i].Err)
				}
			})
		}
	})
	return results
}

// TestSample runs a fixed sample, and goes on to later seeds until it has reached each mechanism.
// Any change to the order of events moves the rare ones to other seeds. Every seed must pass.
func TestSample(t *testing.T) {
	const rounds = 6
	for _, sample := range []struct {
		family Family
		seeds  uint64
		wanted []string
	}{
		{Cluster, 48, []string{
			"epochs: failover", "epochs: recovery", "epochs: handover", "epochs: grow", "epochs: shrink", "checkpoints", "snapshots", "trims", "refills",
			"streams ended", "streams rolled back", "streams from a snapshot", "calls in doubt", "bad disks made good", "damage found", "copies compared", "sieges",
		}},
		{Databases, 16, []string{"databases used", "epochs: failover", "epochs: handover", "epochs: recovery", "refills", "sweeps through a gateway"}},
		{Gateway, 24, []string{
			"fault: gateway killed", "fault: gateway paused", "fault: gateway cut off", "refills", "epochs: handover", "epochs: recovery",
			"calls through a gateway in a calm", "sweeps through a gateway",
		}},
		{Pipelines, 12, []string{"fault: stranded with a gateway", "fault: blackout", "epochs: failover", "epochs: recovery", "calls that a gateway left in doubt"}},
		{Transactions, 16, []string{"transactions across slots", "fault: gateway killed", "fault: gateway paused", "epochs: failover", "epochs: handover", "refills"}},
		{Queues, 8, []string{"transactions across slots", "epochs: failover", "epochs: handover", "refills", "streams from a snapshot"}},
		{Sweeps, 16, []string{"transactions across slots", "sweeps through a gateway", "flushes", "epochs: failover", "epochs: handover"}},
		{Messages, 12, []string{"messages heard", "fault: gateway cut off", "epochs: handover", "epochs: recovery"}},
		{Leases, 12, []string{"fault: isolation", "fault: pause", "epochs: failover", "calls refused"}},
		{Refills, 24, []string{"fault: stalled disk", "fault: slow disk", "fault: slow epoch", "refills from memory"}},
		{Recovery, 32, []string{
			"lines of maps", "operation: forced vote", "epochs: forced-recovery", "fault: old disk", "fault: empty disk", "fault: Raft file lost", "returns of missing nodes",
			"fault: a set is cut off", "orphans found",
		}},
		{Floors, 8, []string{"fault: two old disks", "old disks held back", "epochs: recovery"}},
		{Votes, 100, []string{"elections", "votes regained", "changes of voters", "bad disks made good"}},
		{Membership, 200, []string{"changes of voters", "fault: cut off at a change of voters", "bad disks made good"}},
	} {
		t.Run(string(sample.family), func(t *testing.T) {
			missing := sample.wanted
			for round := uint64(0); round < rounds && len(missing) > 0; round++ {
				for _, result := range runSeeds(t, sample.family, round*sample.seeds, sample.seeds) {
					missing = slices.DeleteFunc(missing, func(what string) bool { return result.Counts[what] > 0 })
				}
			}
			if len(missing) > 0 {
				t.Errorf("the sample had none of %q", missing)
			}
		})
	}
}

func TestASeedReplaysExactly(t *testing.T) {
	for _, family := range []Family{Cluster, Gateway, Pipelines, Transactions, Messages, Votes, Membership} {
		hashes := map[uint64]bool{}
		for seed := range uint64(5) {
			var trace bytes.Buffer
			first, second := Run(family, seed, nil), Run(family, seed, &trace)
			if first.Hash != second.Hash {
				t.Errorf("%s seed %d ran differently the second time", family, seed)
			}
			if hashes[first.Hash] || !strings.Contains(trace.String(), "*** heal") {
				t.Errorf("%s seed %d ran like another, or was not traced", family, seed)
			}
			hashes[first.Hash] = true
		}
	}
}
