package check_test

import (
	"slices"
	"testing"

	"example.com/baton/internal/testing/check"
)

func TestOnlyAFaultAndRivalsTogetherExcuseARefusalInACalm(t *testing.T) {
	unavailable := check.Error{Text: "UNAVAILABLE for now"}
	fault := func(from, to int64) check.Event {
		return check.Event{Kind: check.KindFault, Source: "x", Sent: from * 1e6, Got: to * 1e6}
	}
	const both = "GET a, GET b"
	rival := func(conn int, answeredAt int64, commands string) check.Event {
		return across(conn, answeredAt-50, 50, commands, []any{nil, nil})
	}
	// The timeout is 1 s.
	refused, outage, early := across(1, 3000, 950, "SET a <1/0>, GET b", unavailable), fault(3300, 3800), rival(2, 3200, both)
	atLevel5 := with(alone(9, 100, 10, "MGET a b", []any{nil, nil}), func(e *check.Event) { e.Atomic = true })
	older := across(2, 2900, 300, both, []any{nil, nil})
	recovery := func(ms int64) check.Event {
		return check.Event{Kind: check.KindReturn, Source: "x", Partitions: []int{0}, Sent: ms * 1e6, Got: ms * 1e6}
	}
	bare := alone(1, 3000, 950, "DEL a b", unavailable)
	watch := func(conn int, ms int64, keys string) check.Event { return alone(conn, ms, 10, "WATCH "+keys, "OK") }
	writer, onlyC := across(2, 3150, 50, "DEL a, GET b", []any{int64(0), nil}), across(1, 3000, 950, "SET c <1/0>", unavailable)
	for name, c := range map[string]struct {
		events []check.Event
		passes bool
	}{
		"it has both":               {[]check.Event{outage, early, refused}, true},
		"a call is behind it":       {[]check.Event{outage, early, refused, alone(1, 3000, 960, "GET a", unavailable)}, true},
		"a later call is refused":   {[]check.Event{outage, early, refused, alone(1, 5000, 960, "GET a", unavailable)}, false},
		"it is in doubt":            {[]check.Event{outage, early, across(1, 3000, 950, "SET a <1/0>, GET b", check.Error{Text: "UNKNOWN outcome"})}, false},
		"it has one slot":           {[]check.Event{outage, early, across(1, 3000, 950, "DEL b, GET {b}2", unavailable)}, false},
		"it is refused early":       {[]check.Event{outage, early, across(1, 3000, 850, "SET a <1/0>, GET b", unavailable)}, false},
		"there is no fault":         {[]check.Event{early, rival(3, 3600, both), refused}, false},
		"the fault is long past":    {[]check.Event{fault(1000, 8000), early, rival(3, 3600, both), refused}, false},
		"there is no rival":         {[]check.Event{outage, refused}, false},
		"the rival has other keys":  {[]check.Event{outage, rival(2, 3200, "GET {a}2, GET {b}2"), refused}, false},
		"the rival has one slot":    {[]check.Event{outage, rival(2, 3200, "GET a, GET {a}2"), refused}, false},
		"the rival was served late": {[]check.Event{outage, rival(2, 4000, both), refused}, false},
		"the rival was refused too": {[]check.Event{outage, across(2, 2950, 950, both, unavailable), refused}, false},
		"nothing happens for long":  {[]check.Event{fault(3300, 3400), early, refused}, false},
		"both only read":            {[]check.Event{outage, early, across(1, 3000, 950, both, unavailable)}, false},
		"the rival is older":        {[]check.Event{atLevel5, outage, older, refused}, true},
		"the rival is younger":      {[]check.Event{atLevel5, outage, early, refused}, false},
		"younger ones fill a lull":  {[]check.Event{atLevel5, fault(3300, 3400), older, rival(3, 3700, both), refused}, false},

		"the rival writes a key that it watches": {[]check.Event{outage, writer, watch(1, 2900, "a"), onlyC}, true},
		"it is bare, at any level":               {[]check.Event{outage, early, bare}, true},
		"it surely ran in parts":                 {[]check.Event{outage, early, with(bare, func(e *check.Event) { e.Unbundled = true })}, false},
		"a recovery ends the outage":             {[]check.Event{fault(3300, 3400), recovery(3600), early, refused}, true},
		"the recovery takes too long":            {[]check.Event{fault(3300, 3400), recovery(3920), early, refused}, false},
		"the rival only reads that key":          {[]check.Event{outage, writer, watch(1, 2900, "b"), onlyC}, false},
		"a later call of its backlog is refused": {[]check.Event{
			outage, early, refused, alone(1, 3900, 200, "GET a", nil), alone(1, 4000, 960, "GET a", unavailable),
		}, false},
		"rivals fill that time": {[]check.Event{fault(3300, 3400), early, rival(3, 3700, both), refused}, true},
	} {
		t.Run(name, func(t *testing.T) {
			calm := check.Event{Kind: check.KindCalm, Source: "x", Sent: 1, Got: 9e9}
			report := check.Check(twoStreams("", append(c.events, calm)...), check.Options{})
			failed := slices.ContainsFunc(report.Violations, func(v *check.Violation) bool { return v.Rule == check.RuleAnswered })
			if c.passes && (!report.OK() || report.Outwaited != 1) || !c.passes && !failed {
				t.Errorf("%d were excused:\n%v", report.Outwaited, report.String())
			}
		})
	}
}

func TestOnlyACrossingThatWritesMayBeATenthLate(t *testing.T) {
	listsFaults := check.Event{Kind: check.KindWatch, Source: "x", Nodes: []string{"a:1"}}
	unavailable := check.Error{Text: "UNAVAILABLE for now"}
	for name, c := range map[string]struct {
		call   check.Event
		passes bool
	}{
		"it writes":       {across(1, 3000, 1100, "SET a <1/0>, GET b", unavailable), true},
		"it watches":      {across(3, 3000, 1100, "GET a, GET b", unavailable), true},
		"it is bare":      {alone(1, 3000, 1100, "DEL a b", unavailable), true},
		"it is later":     {across(1, 3000, 1200, "SET a <1/0>, GET b", unavailable), false},
		"it only reads":   {across(1, 3000, 1100, "GET a, GET b", unavailable), false},
		"it has one slot": {across(1, 3000, 1100, "DEL b, GET {b}2", unavailable), false},
	} {
		report := check.Check(twoStreams("",
			listsFaults, check.Event{Kind: check.KindFault, Source: "x", Sent: 3100e6}, alone(2, 100, 10, "GET a", nil),
			alone(3, 2900, 10, "WATCH a", "OK"), across(4, 3000, 50, "GET a, GET b", []any{nil, nil}), c.call,
		), check.Options{})
		late := slices.ContainsFunc(report.Violations, func(v *check.Violation) bool { return v.Rule == check.RulePrompt })
		if late == c.passes || c.passes && !report.OK() {
			t.Errorf("%s:\n%v", name, report.String())
		}
	}
}
