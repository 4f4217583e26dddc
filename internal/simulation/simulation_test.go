// The race detector makes a seed many times slower, and finds nothing in threads that take turns.
// Run these with -tags invariants.

//go:build !race

package simulation

import (
	"bytes"
	"fmt"
	"strings"
	"testing"
)

// TestSample runs a fixed sample, and requires it to have reached each mechanism.
func TestSample(t *testing.T) {
	for _, sample := range []struct {
		family Family
		seeds  uint64
		wanted []string
	}{
		{Cluster, 48, []string{
			"epochs: failover", "epochs: recovery", "epochs: handover", "epochs: grow", "epochs: shrink", "checkpoints", "snapshots", "trims", "refills",
			"streams ended", "streams rolled back", "streams from a snapshot", "calls in doubt", "bad disks made good", "damage found", "copies compared", "sieges",
		}},
		{Votes, 100, []string{"elections", "votes regained", "changes of voters", "bad disks made good"}},
	} {
		t.Run(string(sample.family), func(t *testing.T) {
			results := make([]Result, sample.seeds)
			t.Run("seed", func(t *testing.T) {
				for seed := range sample.seeds {
					t.Run(fmt.Sprint(seed), func(t *testing.T) {
						t.Parallel()
						if results[seed] = Run(sample.family, seed, nil); results[seed].Err != nil {
							t.Error(results[seed].Err)
						}
					})
				}
			})
			for _, what := range sample.wanted {
				total := 0
				for _, result := range results {
					total += result.Counts[what]
				}
				if total == 0 {
					t.Errorf("the sample had no %s", what)
				}
			}
		})
	}
}

func TestASeedReplaysExactly(t *testing.T) {
	for _, family := range []Family{Cluster, Votes} {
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
