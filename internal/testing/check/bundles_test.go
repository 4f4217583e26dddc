package check_test

import (
	"maps"
	"slices"
	"testing"

	"example.com/baton/internal/testing/check"
)

func TestBareCommandsAndTheirBundles(t *testing.T) {
	bare := func(conn int, ms, took int64, command string, reply any) check.Event {
		return with(alone(conn, ms, took, command, reply), func(e *check.Event) { e.Atomic = true })
	}
	plain := func(ms int64, mark string) check.Event {
		return with(alone(1, ms, 500, "SET a "+mark, "OK"), func(e *check.Event) { e.Mark = mark })
	}
	first, second := bare(1, 100, 500, "MSET a <1> b <2>", "OK"), bare(1, 100, 500, "MSET a <3> b <4>", "OK")
	rival := bare(2, 100, 500, "MSET a <3> b <4>", "OK")
	doubt := bare(1, 100, 1000, "MSET a <1> b <2>", check.Error{Text: "UNKNOWN outcome"})
	atLevel4 := func(e check.Event) check.Event {
		return with(e, func(e *check.Event) { e.Atomic, e.Unbundled = false, true })
	}
	read := func(a, b any) check.Event { return bare(1, 100, 500, "MGET a b", []any{a, b}) }
	stranger, onlyA := bare(2, 100, 500, "MSET a <5> b <6>", "OK"), with(plain(100, "<7>"), func(e *check.Event) {
		e.Commands = [][]string{{"SET", "{a}2", "<7>"}}
	})
	const one, apart, together = "a <1>, b <2>", "a <1>, a <3>, b <2>, b <4>", "a <1>+, a <3>, b <2>+, b <4>"
	for name, c := range map[string]struct {
		log    string
		events []check.Event
		want   []check.Rule
	}{
		"it is whole":            {one, []check.Event{first, bare(2, 200, 10, "MGET a b", []any{"<1>", "<2>"})}, nil},
		"a read sees half":       {one, []check.Event{first, bare(2, 200, 10, "MGET a b", []any{"<1>", nil})}, []check.Rule{check.RuleSerial}},
		"two are mixed":          {"a <1>, a <3>, b <4>, b <2>", []check.Event{first, rival}, []check.Rule{check.RuleSerial}},
		"one in doubt is torn":   {"a <1>", []check.Event{doubt}, []check.Rule{check.RuleWhole}},
		"a pipeline runs singly": {apart, []check.Event{first, second}, nil},
		"it runs as a bundle":    {together, []check.Event{first, second}, nil},
		"a read is amid it":      {together, []check.Event{first, bare(1, 100, 500, "MGET a b", []any{"<1>", "<2>"}), second}, nil},
		"a plain write joins":    {"a <1>+, a <3>, b <2>", []check.Event{first, plain(100, "<3>")}, nil},
		"that read is stale": {
			together, []check.Event{first, bare(1, 100, 500, "MGET a b", []any{nil, nil}), second}, []check.Rule{check.RulePipeline},
		},
		"a stranger sees amid it": {
			together, []check.Event{first, second, alone(2, 200, 10, "GET a", "<1>")}, []check.Rule{check.RuleStreamed},
		},
		"its order is wrong":        {"a <3>+, a <1>, b <4>+, b <2>", []check.Event{first, second}, []check.Rule{check.RuleStreamed, check.RulePipeline}},
		"two connections share one": {together, []check.Event{first, rival}, []check.Rule{check.RuleStreamed}},
		"there are none at level 4": {together, []check.Event{atLevel4(first), atLevel4(second)}, []check.Rule{check.RulePipeline}},
		"nor behind a read that is atomic there": {
			"a <5>+, a <3>", []check.Event{with(read(nil, nil), func(e *check.Event) { e.Unbundled = true }), plain(100, "<5>"), plain(100, "<3>")},
			[]check.Rule{check.RulePipeline},
		},
		"a command on one slot leads none": {
			"a <1>+, a <3>", []check.Event{bare(1, 100, 500, "MSET a <1>", "OK"), plain(100, "<3>")}, []check.Rule{check.RulePipeline},
		},
		"a read behind a write is whole": {"a <1>, a <5>, b <2>, b <6>", []check.Event{first, stranger, read("<5>", "<6>")}, nil},
		"it is torn":                     {"a <1>, a <5>, b <2>, b <6>", []check.Event{first, stranger, read("<5>", "<2>")}, []check.Rule{check.RuleSerial}},
		"it is torn between two that ran singly": {
			"a <1>, a <5>, a <3>, b <2>, b <6>, b <4>", []check.Event{first, stranger, read("<5>", "<2>"), second}, []check.Rule{check.RuleSerial},
		},
		"it is whole amid a bundle": {
			"a <1>+, {a}2 <7>, a <5>, b <2>, b <6>", []check.Event{first, stranger, read("<1>", "<2>"), onlyA}, nil,
		},
		"it sees a later transaction from amid one": {
			"a <1>+, {a}2 <7>, a <5>, b <2>, b <6>", []check.Event{first, stranger, read("<1>", "<6>"), onlyA}, []check.Rule{check.RuleSerial},
		},
		"it misses an earlier one from there": {
			"a <5>, a <8>+, a <3>, b <6>", []check.Event{
				bare(1, 100, 500, "MGET {a}2 {b}2", []any{nil, nil}), stranger, plain(100, "<8>"), read("<8>", nil), plain(100, "<3>"),
			}, []check.Rule{check.RuleSerial},
		},
		"it lists a stranger's partition": {
			"a <1>+, a <3> f in 012, b <2>+, b <4> f in 012", []check.Event{first, second}, []check.Rule{check.RuleParts},
		},
		"it lists its own": {"a <1>+, a <3> f in 01, b <2>+, b <4> f in 01", []check.Event{first, second}, nil},
		"no bare command leads one": {
			"a <5>+, a <3>, a <1>, b <2>", []check.Event{plain(50, "<5>"), plain(50, "<3>"), first}, []check.Rule{check.RulePipeline},
		},
	} {
		t.Run(name, func(t *testing.T) {
			report := checkBothWays(t, twoStreams(c.log, c.events...))
			if got := slices.Sorted(maps.Keys(report.Counts)); !slices.Equal(got, c.want) {
				t.Errorf("want %q, got:\n%v", c.want, report)
			}
		})
	}
}

// Only the later of two equal DELs can share a step with the MSET behind it, so the earlier cannot stand in for it.
func TestABundleInDoubtRepeatsAnEarlierWrite(t *testing.T) {
	bare := func(ms int64, command string, reply any) check.Event {
		return with(alone(1, ms, 1000, command, reply), func(e *check.Event) { e.Atomic = true })
	}
	unknown, unavailable := check.Error{Text: "UNKNOWN outcome"}, check.Error{Text: "UNAVAILABLE no change"}
	const log = "{a}r <1>, b <2>, {a}r -+, {a}t <3>, b -+, b <4>"
	for name, c := range map[string]struct {
		del, mset any
		sent      int64 // the MSET
		want      []check.Rule
	}{
		"it ran":                   {unknown, unknown, 2400, nil},
		"its DEL was refused":      {unavailable, unknown, 2400, []check.Rule{check.RuleRefused}},
		"its MSET was refused":     {unknown, unavailable, 2400, []check.Rule{check.RuleRefused}},
		"they were not a pipeline": {unknown, unknown, 3500, []check.Rule{check.RuleStreamed}},
	} {
		t.Run(name, func(t *testing.T) {
			report := checkBothWays(t, twoStreams(log,
				bare(100, "MSET {a}r <1> b <2>", "OK"), bare(1200, "DEL {a}r b", unknown),
				bare(2400, "MSET {a}t <5> b <6>", unavailable),
				bare(2400, "DEL {a}r b", c.del), bare(c.sent, "MSET {a}t <3> b <4>", c.mset)))
			if got := slices.Sorted(maps.Keys(report.Counts)); !slices.Equal(got, c.want) {
				t.Errorf("want %q, got:\n%v", c.want, report)
			}
		})
	}
}
