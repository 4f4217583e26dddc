// The race detector makes a seed many times slower, and finds nothing in threads that take turns.
// Run these with -tags invariants.

//go:build !race

package simulation

import (
	"bytes"
	"fmt"
	"slices"
	"strings"
	"sync"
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

// sample runs a family's first seeds, and goes on to later ones until it has reached each mechanism.
// Any change to the order of events moves the rare ones to other seeds. Every seed must pass.
// Each family has a test of its own, since scripts/test runs tests side by side.
func sample(t *testing.T, family Family, seeds uint64, wanted ...string) {
	const rounds = 6
	for round := uint64(0); round < rounds && len(wanted) > 0; round++ {
		for _, result := range runSeeds(t, family, round*seeds, seeds) {
			wanted = slices.DeleteFunc(wanted, func(what string) bool { return result.Counts[what] > 0 })
		}
	}
	if len(wanted) > 0 {
		t.Errorf("the sample had none of %q", wanted)
	}
}

func TestSampleOfCluster(t *testing.T) {
	sample(t, Cluster, 48,
		"epochs: failover", "epochs: recovery", "epochs: handover", "epochs: grow", "epochs: shrink", "checkpoints", "snapshots", "trims", "refills",
		"streams ended", "streams rolled back", "streams from a snapshot", "calls in doubt", "bad disks made good", "damage found", "copies compared", "sieges",
		"groups that a hint put in order",
	)
}

func TestSampleOfDatabases(t *testing.T) {
	sample(t, Databases, 16, "databases used", "epochs: failover", "epochs: handover", "epochs: recovery", "refills", "sweeps through a gateway")
}

func TestSampleOfCaches(t *testing.T) {
	sample(t, Caches, 12, "values cached", "keys evicted", "caches with no size", "epochs: failover", "epochs: handover", "fault: gateway cut off")
}

func TestSampleOfGateway(t *testing.T) {
	sample(t, Gateway, 24,
		"fault: gateway killed", "fault: gateway paused", "fault: gateway cut off", "refills", "epochs: handover", "epochs: recovery",
		"calls through a gateway in a calm", "sweeps through a gateway", "gateways' naps in a beat", "nodes' naps in a beat",
	)
}

func TestSampleOfPipelines(t *testing.T) {
	sample(t, Pipelines, 12, "fault: stranded with a gateway", "fault: blackout", "epochs: failover", "epochs: recovery", "calls that a gateway left in doubt")
}

func TestSampleOfTransactions(t *testing.T) {
	sample(t, Transactions, 16, "transactions across slots", "fault: gateway killed", "fault: gateway paused", "epochs: failover", "epochs: handover", "refills")
}

func TestSampleOfQueues(t *testing.T) {
	sample(t, Queues, 8, "transactions across slots", "epochs: failover", "epochs: handover", "refills", "streams from a snapshot")
}

func TestSampleOfSweeps(t *testing.T) {
	sample(t, Sweeps, 16, "transactions across slots", "sweeps through a gateway", "flushes", "epochs: failover", "epochs: handover")
}

func TestSampleOfMessages(t *testing.T) {
	sample(t, Messages, 12, "messages heard", "fault: gateway cut off", "epochs: handover", "epochs: recovery")
}

func TestSampleOfLeases(t *testing.T) {
	sample(t, Leases, 12, "fault: isolation", "fault: pause", "epochs: failover", "calls refused")
}

func TestSampleOfRefills(t *testing.T) {
	sample(t, Refills, 24, "fault: stalled disk", "fault: slow disk", "fault: slow epoch", "refills from memory")
}

func TestSampleOfRecovery(t *testing.T) {
	sample(t, Recovery, 32,
		"lines of maps", "operation: forced vote", "epochs: forced-recovery", "fault: old disk", "fault: empty disk", "fault: Raft file lost", "returns of missing nodes",
		"fault: a set is cut off", "orphans found",
	)
}

func TestSampleOfFloors(t *testing.T) {
	sample(t, Floors, 8, "fault: two old disks", "old disks held back", "epochs: recovery")
}

func TestSampleOfVotes(t *testing.T) {
	sample(t, Votes, 100, "elections", "votes regained", "changes of voters", "bad disks made good")
}

func TestSampleOfMembership(t *testing.T) {
	sample(t, Membership, 200, "changes of voters", "fault: cut off at a change of voters", "bad disks made good")
}

func replayExactly(t *testing.T, families ...Family) {
	for _, family := range families {
		var hashes sync.Map
		for seed := range uint64(5) {
			t.Run(fmt.Sprint(family, "/", seed), func(t *testing.T) {
				t.Parallel()
				var trace bytes.Buffer
				first, second := Run(family, seed, nil), Run(family, seed, &trace)
				if first.Hash != second.Hash {
					t.Error("it ran differently the second time")
				}
				if _, known := hashes.LoadOrStore(first.Hash, true); known || !strings.Contains(trace.String(), "*** heal") {
					t.Error("it ran like another seed, or was not traced")
				}
			})
		}
	}
}

func TestASeedReplaysExactly(t *testing.T) { replayExactly(t, Cluster, Votes, Membership) }

func TestASeedReplaysExactlyWithGateways(t *testing.T) {
	replayExactly(t, Gateway, Pipelines, Messages)
}

func TestASeedReplaysExactlyWithTransactions(t *testing.T) { replayExactly(t, Transactions) }
