package check_test

import (
	"math"
	"slices"
	"testing"

	"example.com/baton/internal/testing/check"
)

func TestEveryTrimNeedsACauseThatHeld(t *testing.T) {
	events := scenario{tune: busy, trim: true}.record(t, 1)
	overBudget := check.Trim{Through: math.MaxInt64, Cause: "budget", HistoryBytes: 2, Budget: 1}
	for name, c := range map[string]struct {
		edit func(*check.Trim)
		ok   bool
	}{
		"over a set budget":           {func(*check.Trim) {}, true},
		"within it":                   {func(t *check.Trim) { t.Budget = 2 }, false},
		"the other kind of budget":    {func(t *check.Trim) { t.BudgetIsDefault = true }, false},
		"on a full disk":              {func(t *check.Trim) { t.Cause, t.DiskShort = "disk", true }, true},
		"on a disk with room":         {func(t *check.Trim) { t.Cause = "disk" }, false},
		"lost with a disk":            {func(t *check.Trim) { t.Cause, t.DiskLost = check.CauseLost, true }, true},
		"lost, though a peer has it":  {func(t *check.Trim) { t.Cause, t.DiskLost, t.HeldElsewhere = check.CauseLost, true, true }, false},
		"lost for no reason":          {func(t *check.Trim) { t.Cause = check.CauseLost }, false},
		"not as far as the consumers": {func(t *check.Trim) { t.Through = 0 }, false},
		"after they were told":        {func(t *check.Trim) { t.At = math.MaxInt64 }, false},
	} {
		options := check.Options{TrimsKnown: true}
		for p := range fakePartitions {
			trim := overBudget
			trim.Partition = p
			c.edit(&trim)
			options.Trims = append(options.Trims, trim)
		}
		report := check.Check(events, options)
		if broken := slices.ContainsFunc(report.Violations, func(v *check.Violation) bool { return v.Rule == check.RuleTrim }); broken == c.ok {
			t.Errorf("%s: want ok to be %t, got:\n%v", name, c.ok, report)
		}
	}
}
