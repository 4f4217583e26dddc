package check_test

import (
	"testing"

	"example.com/baton/internal/testing/check"
)

func TestAnOverwriteAndThePutInItsPlace(t *testing.T) {
	start := opened(1, 0, []any{branch1, int64(0)})
	first := changes(branch1, 1, "put", "k", "v", 0, 5)
	overwrite := func(offset int64) []any { return changes(branch1, 2, "overwrite", "k", []any{offset, "w"}, 0, 6) }
	put := func(value string) []any { return changes(branch1, 2, "put", "k", value, 0, 6) }
	for name, c := range map[string]struct {
		accepting, other []any
		want             check.Rule
	}{
		"agree":                           {overwrite(1), put("vw"), ""},
		"must have the same effect":       {overwrite(1), put("vx"), check.RuleAgreement},
		"must be what the command did":    {overwrite(0), put("w"), check.RuleStreamed},
		"go only to those that accept it": {overwrite(1), overwrite(1), check.RuleReply},
	} {
		t.Run(name, func(t *testing.T) {
			report := check.Check(written(0,
				callAt("x", 20, "CHANGES.OPEN 0 START ACCEPT overwrite", start), callAt("y", 20, "CHANGES.OPEN 0 START", start),
				callAt("x", 100, "SET k v", "OK"), callAt("x", 120, "APPEND k w", int64(2)),
				callAt("x", 140, "CHANGES.READ", first), callAt("x", 160, "CHANGES.READ", c.accepting),
				callAt("y", 140, "CHANGES.READ", first), callAt("y", 160, "CHANGES.READ", c.other)), check.Options{})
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
