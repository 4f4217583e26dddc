package check_test

import (
	"testing"

	"example.com/baton/internal/testing/check"
)

func TestAnExpiryAfterACorrectionOfTheClocks(t *testing.T) {
	for name, c := range map[string]struct {
		before, after int64 // the skews of the two branches
		want          check.Rule
	}{
		"is due by the correction":        {0, 1600, ""},
		"is early by a smaller one":       {0, 1500, check.RuleReplay},
		"is early by one the other way":   {1600, 0, check.RuleReplay},
		"is early if none lay in between": {1600, 1600, check.RuleReplay},
	} {
		t.Run(name, func(t *testing.T) {
			report := check.Check(written(0,
				callAt("x", 100, "SET k v PX 1", "OK"),
				callAt("y", 200, "CHANGES.OPEN 0 START", opened(2, 2, []any{branch1, int64(0)}, []any{branch2, int64(1)})),
				callAt("y", 220, "CHANGES.READ", changes(branch1, 1, "put", "k", "v", 2000, 1999)),
				callAt("y", 240, "CHANGES.READ", changes(branch2, 2, "expire", "k", "v", 400, 410)),
			), check.Options{Skew: func(_ int, branch string) int64 { return map[string]int64{branch1: c.before, branch2: c.after}[branch] }})
			var got check.Rule
			if len(report.Violations) > 0 {
				got = report.Violations[0].Rule
			}
			if got != c.want {
				t.Fatalf("want %q, got %v", c.want, report.Violations)
			}
		})
	}
}
