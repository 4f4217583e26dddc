package check_test

import (
	"maps"
	"slices"
	"testing"

	"example.com/baton/internal/testing/check"
)

// A lender logs its part after the home's has been seen, and perhaps after a gap that began later still.
func TestAPartMayFollowALaterGapThatLeftItsKeyAlone(t *testing.T) {
	start := []any{branch1, int64(0)}
	event := func(kind string, payload any) []any { return []any{int64(0), kind, branch1, int64(1), payload} }
	home := changes(branch1, 1, "put", "a", "<1/0>", 0, 5)
	home[0].([]any)[0] = int64(1)
	// The gap is one write, of <2> to a key.
	record := func(key string, more ...check.Event) []check.Event {
		put := []any{int64(0), "put", key, "string", "<2>", int64(0), int64(0), int64(1)}
		return twoPartitions(append(more,
			callAt("y", 20, "CHANGES.OPEN 1 START", opened(1, 0, start)),
			across(1, 100, 1000, "SET a <1/0>, SET b <1/1>", check.Error{Text: "UNKNOWN outcome"}),
			callAt("y", 200, "CHANGES.READ", home),
			callAt("y", 300, "CHANGES.LOG 0", opened(1, 0, start)),
			with(alone(2, 400, 10, "SET "+key+" <2>", "OK"), func(e *check.Event) { e.Mark = "<2>" }),
			callAt("y", 500, "CHANGES.OPEN 0 SNAPSHOT", opened(1, 1, start)),
			callAt("y", 520, "CHANGES.READ", []any{event("snapshot-begin", nil), event("snapshot", []any{put}), event("snapshot-end", nil)}),
			callAt("y", 540, "CHANGES.READ", changes(branch1, 2, "put", "b", "<1/1>", 0, 5)),
			callAt("y", 6000, "CHANGES.LOG 0", opened(1, 2, start)),
			callAt("y", 6020, "CHANGES.LOG 1", opened(1, 1, start)),
		)...)
	}
	for name, c := range map[string]struct {
		events []check.Event
		want   []check.Rule
	}{
		"the gap has another key":   {record("{b}2"), nil},
		"it has the part's key":     {record("b"), []check.Rule{check.RuleSerial}},
		"a read before it is stale": {record("{b}2", alone(3, 250, 10, "GET b", nil)), []check.Rule{check.RuleSerial}},
		"a read after it is stale":  {record("{b}2", alone(3, 450, 10, "GET b", nil)), []check.Rule{check.RuleSerial}},
	} {
		t.Run(name, func(t *testing.T) {
			report := checkBothWays(t, c.events)
			if got := slices.Sorted(maps.Keys(report.Counts)); !slices.Equal(got, c.want) || report.Gaps != 1 {
				t.Errorf("want %q and one gap, got:\n%v", c.want, report)
			}
		})
	}
}

// A lender may log its part in a gap that began after the home's part had been seen. A due key's expiry comes with it.
func TestAPartMayBeInALaterGap(t *testing.T) {
	start := []any{branch1, int64(0)}
	event := func(kind string, payload any) []any { return []any{int64(0), kind, branch1, int64(3), payload} }
	home := changes(branch1, 1, "put", "a", "<1/0>", 0, 5)
	home[0].([]any)[0] = int64(1)
	record := func(left string, more ...check.Event) []check.Event {
		put := []any{int64(0), "put", "b", "string", left, int64(0), int64(0), int64(1)}
		return twoPartitions(append(more,
			callAt("y", 20, "CHANGES.OPEN 1 START", opened(1, 0, start)),
			callAt("y", 40, "CHANGES.OPEN 0 START", opened(1, 0, start)),
			with(alone(2, 50, 5, "SET b <2> PX 10", "OK"), func(e *check.Event) { e.Mark = "<2>" }),
			callAt("y", 60, "CHANGES.READ", changes(branch1, 1, "put", "b", "<2>", 62, 52)),
			callAt("y", 200, "CHANGES.READ", home),
			callAt("y", 300, "CHANGES.LOG 0", opened(1, 1, start)),
			callAt("y", 500, "CHANGES.OPEN 0 SNAPSHOT", opened(1, 3, start)),
			callAt("y", 520, "CHANGES.READ", []any{event("snapshot-begin", nil), event("snapshot", []any{put}), event("snapshot-end", nil)}),
			callAt("y", 6000, "CHANGES.LOG 0", opened(1, 3, start)),
			callAt("y", 6020, "CHANGES.LOG 1", opened(1, 1, start)),
		)...)
	}
	reader := across(1, 100, 300, "SET a <1/0>, GET b", []any{"OK", "<3>"})
	early := with(alone(3, 90, 310, "SET b <3>", "OK"), func(e *check.Event) { e.Mark = "<3>" })
	for name, c := range map[string]struct {
		events []check.Event
		want   []check.Rule
	}{
		"it reads a write that may be in a bundle": {record("<3>", reader, alone(3, 90, 310, "MGET a b", []any{nil, nil}), early), nil},
		"that write is alone":                      {record("<3>", reader, early), []check.Rule{check.RuleSerial}},
		"it finds the key expired":                 {record("<1/1>", across(1, 100, 300, "SET a <1/0>, GET b, SET b <1/1>", []any{"OK", nil, "OK"})), nil},
		"it reads a plain write of the gap": {record("<3>",
			across(1, 100, 300, "SET a <1/0>, GET b", []any{"OK", "<3>"}),
			with(alone(3, 350, 10, "SET b <3>", "OK"), func(e *check.Event) { e.Mark = "<3>" }),
		), []check.Rule{check.RuleSerial}},
	} {
		t.Run(name, func(t *testing.T) {
			report := checkBothWays(t, c.events)
			if got := slices.Sorted(maps.Keys(report.Counts)); !slices.Equal(got, c.want) || report.Gaps != 1 {
				t.Errorf("want %q and one gap, got:\n%v", c.want, report)
			}
		})
	}
}
