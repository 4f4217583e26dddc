package check_test

import (
	"math"
	"slices"
	"testing"

	"example.com/baton/internal/testing/check"
)

type trimAt struct {
	check.Trim
	at int64
}

func TestEveryTrimNeedsACauseThatHeld(t *testing.T) {
	events := scenario{tune: busy, trim: true}.record(t, 1)
	overBudget := check.Trim{Through: math.MaxInt64, Cause: "budget", HistoryBytes: 2, Budget: 1}
	for name, c := range map[string]struct {
		edit func(*trimAt)
		ok   bool
	}{
		"over a set budget":           {func(*trimAt) {}, true},
		"within it":                   {func(t *trimAt) { t.Budget = 2 }, false},
		"the other kind of budget":    {func(t *trimAt) { t.BudgetIsDefault = true }, false},
		"on a full disk":              {func(t *trimAt) { t.Cause, t.DiskShort = "disk", true }, true},
		"on a disk with room":         {func(t *trimAt) { t.Cause = "disk" }, false},
		"lost with a disk":            {func(t *trimAt) { t.Cause, t.DiskLost = check.CauseLost, true }, true},
		"lost, though a peer has it":  {func(t *trimAt) { t.Cause, t.DiskLost, t.HeldElsewhere = check.CauseLost, true, true }, false},
		"lost for no reason":          {func(t *trimAt) { t.Cause = check.CauseLost }, false},
		"not as far as the consumers": {func(t *trimAt) { t.Through = 0 }, false},
		"of another partition":        {func(t *trimAt) { t.Partition += fakePartitions }, false},
		"old enough":                  {func(t *trimAt) { t.Cause, t.AgeLimit, t.ChangeAge = "age", 10, 5 }, true},
		"too young":                   {func(t *trimAt) { t.Cause, t.AgeLimit, t.ChangeAge = "age", 10, 4 }, false},
		"only before the record":      {func(t *trimAt) { t.Cause, t.Through = check.CauseEarlier, 0 }, false},
		"after they were told":        {func(t *trimAt) { t.at = math.MaxInt64 / 2 }, false},
	} {
		source := events[0].Source
		all := append(slices.Clone(events), check.Event{Kind: check.KindWatchTrims, Source: source})
		for p := range fakePartitions {
			trim := trimAt{Trim: overBudget}
			trim.Partition = p
			c.edit(&trim)
			all = append(all, check.Event{Kind: check.KindTrim, Source: source, Sent: trim.at, Got: trim.at, Trim: &trim.Trim})
		}
		report := check.Check(all, check.Options{})
		if broken := slices.ContainsFunc(report.Violations, func(v *check.Violation) bool { return v.Rule == check.RuleTrim }); broken == c.ok {
			t.Errorf("%s: want ok to be %t, got:\n%v", name, c.ok, report)
		}
	}
}
