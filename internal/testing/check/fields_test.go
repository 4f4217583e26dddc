package check_test

import (
	"testing"

	"example.com/baton/internal/testing/check"
)

func TestTheExpiryOfAFieldAndThePatchInItsPlace(t *testing.T) {
	const accepts = "CHANGES.OPEN 0 START ACCEPT touch-fields ACCEPT expire-fields"
	start := opened(1, 0, []any{branch1, int64(0)})
	ofHash := func(seq int64, op string, deadline, timeMs int64, members ...any) []any {
		event := changes(branch1, seq, op, "h", append([]any{}, members...), deadline, timeMs)
		event[0].([]any)[4].([]any)[0].([]any)[3] = "hash"
		return event
	}
	expiry, removal := ofHash(4, "expire-fields", 50, 60, "a", "1"), ofHash(4, "patch", 0, 60, "a", nil)
	for name, c := range map[string]struct {
		ttl              string
		accepting, other []any
		later            any
		want             check.Rule
	}{
		"agree":                     {"1", expiry, removal, nil, ""},
		"must have the same effect": {"1", expiry, ofHash(4, "patch", 0, 60, "b", nil), nil, check.RuleAgreement},
		"must be due":               {"1", ofHash(4, "expire-fields", 40, 40, "a", "1"), ofHash(4, "patch", 0, 40, "a", nil), nil, check.RuleReplay},
		"must carry the value":      {"1", ofHash(4, "expire-fields", 50, 60, "a", "2"), removal, nil, check.RuleReplay},
		"must not be early":         {"100000", expiry, removal, nil, check.RuleExpiry},
		"must be final":             {"1", expiry, removal, "1", check.RuleStreamed},
	} {
		t.Run(name, func(t *testing.T) {
			events := []check.Event{
				callAt("x", 20, accepts, start), callAt("y", 20, "CHANGES.OPEN 0 START", start),
				callAt("x", 100, "HSET h a 1", int64(1)), callAt("x", 120, "HSET h b 2", int64(1)),
				callAt("x", 140, "HPEXPIRE h "+c.ttl+" FIELDS 1 a", []any{int64(1)}), callAt("x", 400, "HGET h a", c.later),
			}
			for conn, last := range map[string][][]any{"x": {ofHash(3, "touch-fields", 0, 7, "a", "50"), c.accepting}, "y": {ofHash(3, "patch", 0, 7), c.other}} {
				for i, reply := range append([][]any{ofHash(1, "put", 0, 5, "a", "1"), ofHash(2, "patch", 0, 6, "b", "2")}, last...) {
					events = append(events, callAt(conn, 200+20*int64(i), "CHANGES.READ", reply))
				}
			}
			report := check.Check(written(0, events...), check.Options{})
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
