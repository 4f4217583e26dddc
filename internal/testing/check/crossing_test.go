package check_test

import (
	"fmt"
	"maps"
	"slices"
	"strings"
	"testing"
	"time"

	"example.com/baton/internal/testing/check"
)

// With two partitions, b and {b}2 are in the first and a is in the second.

// across is a transaction on a connection of its own. Its commands are parted by commas.
func across(conn int, ms, took int64, commands string, reply any) check.Event {
	e := alone(conn, ms, took, "MULTI", reply)
	for command := range strings.SplitSeq(commands, ",") {
		e.Commands = append(e.Commands, strings.Fields(command))
	}
	e.Commands, e.Mark = append(e.Commands, []string{"EXEC"}), fmt.Sprintf("<%d>", conn)
	return e
}

func alone(conn int, ms, took int64, command string, reply any) check.Event {
	return with(relayed("x", ms, took, command, reply), func(e *check.Event) { e.Conn = conn })
}

// twoStreams completes a record. Each change is "key value", perhaps with a transaction's name and partitions, and they are delivered in order, long after the calls.
// A + behind the value says that its transaction goes on. The value - deletes the key.
func twoStreams(log string, events ...check.Event) []check.Event {
	accept := ""
	if strings.Contains(log, " in ") {
		accept = " ACCEPT part"
	}
	for p := range int64(2) {
		events = append(events, callAt("y", 20+20*p, fmt.Sprint("CHANGES.OPEN ", p, " START", accept), opened(1, 0, []any{branch1, int64(0)})))
	}
	var seqs [2]int64
	var begun []any
	for i, change := range strings.FieldsFunc(log, func(r rune) bool { return r == ',' }) {
		words := strings.Fields(change)
		key := words[0]
		value, goesOn := strings.CutSuffix(words[1], "+")
		p := check.PartitionOf(check.Tag(key), 2)
		seqs[p]++
		batch := changes(branch1, seqs[p], "put", key, value, 0, 5)
		if value == "-" {
			batch = changes(branch1, seqs[p], "delete", key, nil, 0, 5)
			batch[0].([]any)[4].([]any)[0].([]any)[3] = "none"
		}
		batch[0].([]any)[0] = int64(p)
		if goesOn {
			begun = append(begun, batch[0].([]any)[4].([]any)[0])
			begun[len(begun)-1].([]any)[7] = int64(0)
			continue
		}
		batch[0].([]any)[4], begun = append(begun, batch[0].([]any)[4].([]any)...), nil
		if len(words) > 2 {
			name := []any{strings.Repeat(words[2], 16)}
			for _, digit := range words[4] {
				name = append(name, int64(digit-'0'))
			}
			batch = slices.Insert(batch, 0, any([]any{int64(p), "part", branch1, seqs[p], name}))
		}
		events = append(events, callAt("y", 5000+20*int64(i), "CHANGES.READ", batch))
	}
	for p, seq := range seqs {
		events = append(events, callAt("y", 6000+20*int64(p), fmt.Sprint("CHANGES.LOG ", p), opened(1, seq, []any{branch1, int64(0)})))
	}
	return twoPartitions(events...)
}

// twoPartitions makes the record of a cluster that has two, and a gateway.
func twoPartitions(events ...check.Event) []check.Event {
	events = written(0, append(events, check.Event{Kind: check.KindGateway, Source: "x", Node: "g:1", Timeout: time.Second})...)
	events[len(events)-1].Reply.([]any)[3] = int64(2)
	return events
}

func TestTransactionsAcrossPartitions(t *testing.T) {
	unknown, unavailable := check.Error{Text: "UNKNOWN outcome"}, check.Error{Text: "UNAVAILABLE for now"}
	const setBoth, bothSet = "SET a <1/0>, SET b <1/1>", "a <1/0>, b <1/1>"
	both, doubt := across(1, 100, 500, setBoth, []any{"OK", "OK"}), across(1, 100, 1000, setBoth, unknown)
	rival := across(2, 100, 500, "SET a <2/0>, SET b <2/1>", []any{"OK", "OK"})
	script := with(alone(1, 100, 500, "EVALSHA "+check.ScriptHash(check.ScriptExchange)+" 2 a b <1/0> <1/1>", []any{nil, int64(5)}),
		func(e *check.Event) { e.Mark = "<1>" })
	watching := func(conn int, key string) []check.Event {
		return []check.Event{alone(conn, 50, 10, "WATCH "+key, "OK"), alone(conn, 70, 10, "GET "+key, nil)}
	}
	underWatches := func(second any) []check.Event {
		return slices.Concat(watching(1, "b"), watching(2, "a"),
			[]check.Event{across(1, 100, 500, "SET a <1/0>", []any{"OK"}), across(2, 100, 500, "SET b <2/0>", second)})
	}
	for name, c := range map[string]struct {
		log    string
		events []check.Event
		want   []check.Rule
	}{
		"it is whole":             {bothSet, []check.Event{both, across(2, 200, 10, "GET a, GET b", []any{"<1/0>", "<1/1>"})}, nil},
		"a script is whole":       {bothSet, []check.Event{script}, nil},
		"a script is torn":        {"a <1/0>", []check.Event{with(script, func(e *check.Event) { e.Reply = unknown })}, []check.Rule{check.RuleWhole}},
		"one in doubt is whole":   {bothSet, []check.Event{doubt}, nil},
		"one in doubt never runs": {"", []check.Event{doubt}, nil},
		"one in doubt is torn":    {"b <1/1>", []check.Event{doubt}, []check.Rule{check.RuleWhole}},
		"one that is answered is torn": {
			"a <1/0>", []check.Event{both, alone(2, 900, 10, "GET b", nil)}, []check.Rule{check.RuleWhole, check.RuleLinearizable},
		},
		"a part is repeated": {
			"a <1/0>, b <1/1>, b <1/1><1/1>", []check.Event{across(1, 100, 500, "SET a <1/0>, APPEND b <1/1>", []any{"OK", int64(5)})}, []check.Rule{check.RuleOnce},
		},
		"a refused one is streamed":  {bothSet, []check.Event{across(1, 100, 1000, setBoth, unavailable)}, []check.Rule{check.RuleRefused}},
		"an aborted one is streamed": {bothSet, []check.Event{across(1, 100, 500, setBoth, nil)}, []check.Rule{check.RuleRefused}},

		"a transaction sees half":   {bothSet, []check.Event{both, across(2, 200, 10, "GET a, GET b", []any{"<1/0>", nil})}, []check.Rule{check.RuleSerial}},
		"a bare MGET may":           {bothSet, []check.Event{both, alone(2, 200, 10, "MGET a b", []any{"<1/0>", nil})}, nil},
		"a later read is stale":     {bothSet, []check.Event{both, alone(2, 200, 10, "GET a", "<1/0>"), alone(3, 300, 10, "GET b", nil)}, []check.Rule{check.RuleSerial}},
		"an overlapping one is not": {bothSet, []check.Event{both, alone(2, 200, 10, "GET a", "<1/0>"), alone(3, 205, 10, "GET b", nil)}, nil},
		"it is stale after one in doubt": {
			bothSet, []check.Event{doubt, alone(2, 2000, 10, "GET b", "<1/1>"), alone(3, 3000, 10, "GET a", nil)}, []check.Rule{check.RuleSerial},
		},
		"a read is stale after the reply": {bothSet, []check.Event{both, alone(2, 700, 10, "GET b", nil)}, []check.Rule{check.RuleLinearizable}},
		"a part is logged after a later write to another key": {"a <1/0>, {b}2 <3>, b <1/1>", []check.Event{
			both, alone(2, 200, 10, "GET a", "<1/0>"), with(alone(3, 300, 10, "SET {b}2 <3>", "OK"), func(e *check.Event) { e.Mark = "<3>" }),
		}, nil},
		"it is logged after one to the same key": {"a <1/0>, b <3>, b <1/1>", []check.Event{
			both, alone(2, 200, 10, "GET a", "<1/0>"), with(alone(3, 300, 10, "SET b <3>", "OK"), func(e *check.Event) { e.Mark = "<3>" }),
		}, []check.Rule{check.RuleSerial}},

		"two are in one order": {"a <1/0>, a <2/0>, b <1/1>, b <2/1>", []check.Event{both, rival}, nil},
		"two are in a cycle":   {"a <1/0>, a <2/0>, b <2/1>, b <1/1>", []check.Event{both, rival}, []check.Rule{check.RuleSerial}},
		"each misses the other's write": {"a <1/0>, b <2/0>", []check.Event{
			across(1, 100, 500, "GET b, SET a <1/0>", []any{nil, "OK"}), across(2, 100, 500, "GET a, SET b <2/0>", []any{nil, "OK"}),
		}, []check.Rule{check.RuleSerial}},
		"its parts are named":  {"a <1/0> f in 01, b <1/1> f in 01", []check.Event{both}, nil},
		"one is not":           {"a <1/0> f in 01, b <1/1>", []check.Event{both}, []check.Rule{check.RuleParts}},
		"they have two names":  {"a <1/0> f in 01, b <1/1> e in 01", []check.Event{both}, []check.Rule{check.RuleParts}},
		"they list a stranger": {"a <1/0> f in 012, b <1/1> f in 012", []check.Event{both}, []check.Rule{check.RuleParts}},
		"two have one name":    {"a <1/0> f in 01, a <2/0> f in 01, b <1/1> f in 01, b <2/1> f in 01", []check.Event{both, rival}, []check.Rule{check.RuleParts}},

		"a watch stops one of two": {"a <1/0>", underWatches(nil), nil},
		"it stops neither":         {"a <1/0>, b <2/0>", underWatches([]any{"OK"}), []check.Rule{check.RuleSerial}},
	} {
		t.Run(name, func(t *testing.T) {
			report := checkBothWays(t, twoStreams(c.log, c.events...))
			if got := slices.Sorted(maps.Keys(report.Counts)); !slices.Equal(got, c.want) || report.Crossings == 0 {
				t.Errorf("want %q, got:\n%v", c.want, report)
			}
		})
	}
}
