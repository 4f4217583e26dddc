package check_test

import (
	"testing"
	"time"

	"example.com/baton/internal/testing/check"
)

func TestOnlyALenderOfTheOldestReleaseMayLetASweepPassALoan(t *testing.T) {
	const lender, other = "n:1", "n:2"
	runs := func(node, release string, ms int64) check.Event {
		return check.Event{Kind: check.KindRelease, Source: "x", Sent: ms * int64(time.Millisecond), Node: node, Note: release}
	}
	direct := func(conn int, node, key string) check.Event {
		return with(alone(conn, 50, 10, "GET "+key, nil), func(e *check.Event) { e.Node = node })
	}
	old := runs(lender, "v0.4.0", 1)
	open, ended := across(1, 100, 500, "SET a <1/0>, SET b <1/1>", []any{"OK", "OK"}), across(1, 100, 150, "SET a <1/0>, SET b <1/1>", []any{"OK", "OK"})
	for name, c := range map[string]struct {
		events []check.Event
		want   check.Rule
	}{
		"the lender is old":        {[]check.Event{open, old}, ""},
		"it is new":                {[]check.Event{open}, check.RuleSerial},
		"it has the mended one":    {[]check.Event{open, runs(lender, "v0.4.1", 1)}, check.RuleSerial},
		"it was old before":        {[]check.Event{open, old, runs(lender, "", 10)}, check.RuleSerial},
		"it is old afterwards":     {[]check.Event{open, runs(lender, "v0.4.0", 900)}, check.RuleSerial},
		"only another node is old": {[]check.Event{open, runs(other, "v0.4.0", 1)}, check.RuleSerial},
		"the loan has ended":       {[]check.Event{ended, old}, check.RuleScan},
	} {
		c.events = append(c.events, direct(2, other, "a"), direct(3, lender, "b"), alone(4, 200, 10, "GET a", "<1/0>"), alone(5, 300, 10, "KEYS *", []any{"a"}))
		var got check.Rule
		report := check.Check(twoStreams("a <1/0>, b <1/1>", c.events...), check.Options{})
		for _, v := range report.Violations {
			got += v.Rule
		}
		if got != c.want {
			t.Errorf("%s: got %q, want %q\n%v", name, got, c.want, report)
		}
	}
}
