package check_test

import (
	"iter"
	"slices"
	"testing"

	"example.com/baton/internal/testing/check"
)

// hinting gives each change as a transaction of its own.
func hinting(changes []check.Change) check.Options {
	return check.Options{Hint: func(_ int, after int64) iter.Seq[[]check.Change] { return slices.Chunk(changes[after:], 1) }}
}

// Without hints, none of these gets a verdict.
func TestAHintGivesAVerdictOnADenseRush(t *testing.T) {
	for seed := range uint64(4) {
		events, changes := rush(seed, 150, 20)
		if report := check.Check(written(0, events...), hinting(changes)); !report.OK() || report.Hinted != 1 {
			t.Fatalf("seed %d: %d hinted: %v", seed, report.Hinted, report)
		}
	}
}

func TestAHintIsNoEvidence(t *testing.T) {
	put := func(seq int64, value string) check.Change {
		return check.Change{Seq: seq, Op: "put", Key: "k", Type: "string", Value: value, Last: true}
	}
	for name, hint := range map[string][]check.Change{
		"true":      {put(1, "a"), put(2, "b")},
		"reversed":  {put(1, "b"), put(2, "a")},
		"invented":  {put(1, "a"), put(2, "b"), put(3, "a")},
		"short":     {put(1, "a")},
		"malformed": {{Seq: 1, Op: "patch", Key: "k"}},
	} {
		for read, right := range map[string]bool{"a": false, "b": true} {
			events := written(0, callAt("x", 100, "SET k a", "OK"), callAt("x", 200, "SET k b", "OK"), callAt("y", 300, "GET k", read))
			report := check.Check(events, hinting(hint))
			if report.OK() != right || !right && report.Counts[check.RuleLinearizable] != 1 {
				t.Errorf("a %s hint, and a read of %s: %v", name, read, report)
			}
		}
	}
}
