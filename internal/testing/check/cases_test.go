package check_test

import (
	"bytes"
	"fmt"
	"maps"
	"slices"
	"strings"
	"testing"
	"time"

	"example.com/baton/internal/testing/check"
)

const (
	branch1 = "0000000100000000"
	branch2 = "0000000200000000"
)

// callAt is a call of 10 ms. Each source has one connection.
func callAt(source string, ms int64, command string, reply any) check.Event {
	return check.Event{
		Kind: check.KindCall, Source: source, Node: "a:1", Sent: ms * 1e6, Got: (ms + 10) * 1e6,
		Commands: [][]string{strings.Fields(command)}, Reply: reply,
	}
}

func with(e check.Event, change func(*check.Event)) check.Event {
	change(&e)
	return e
}

// written completes a record of sources x and y, on a cluster of one partition.
func written(uncertainty time.Duration, events ...check.Event) []check.Event {
	for _, source := range []string{"x", "y"} {
		events = append(events,
			check.Event{Kind: check.KindClock, Source: source, Uncertainty: uncertainty},
			check.Event{Kind: check.KindFinished, Source: source})
	}
	return append(events, callAt("x", 0, "CHANGES.INFO", []any{"history", fakeHistory, "partitions", int64(1)}))
}

func opened(epoch, saved int64, log ...any) []any {
	return []any{"history", fakeHistory, "epoch", epoch, "branch", noBranch, "seq", int64(0), "saved", saved, "log", log}
}

func changes(branch string, seq int64, op, key string, value any, deadline, at int64) []any {
	change := []any{seq, op, key, "string", value, deadline, at, int64(1)}
	return []any{[]any{int64(0), "changes", branch, seq, []any{change}}}
}

func writtenCases() map[string]struct {
	events []check.Event
	want   check.Rule
} {
	first, second := []any{branch1, int64(0)}, []any{branch2, int64(1)}
	set, miss := callAt("x", 100, "SET k v", "OK"), callAt("y", 150, "GET k", nil)
	doubt := with(set, func(e *check.Event) { e.Reply = check.Error{Text: "UNKNOWN outcome"} })
	open := callAt("y", 50, "CHANGES.OPEN 0 START", opened(1, 0, first))
	put := callAt("y", 120, "CHANGES.READ", changes(branch1, 1, "put", "k", "v", 0, 5))
	slow := with(callAt("x", 1000, "CHANGES.LOG 0", nil), func(e *check.Event) { e.Got, e.Broken = 7e9, "timeout" })
	watch := check.Event{Kind: check.KindWatch, Source: "x", Nodes: fakeNodes}
	fault := func(from, to int64, nodes ...string) check.Event {
		return check.Event{Kind: check.KindFault, Source: "x", Sent: from * 1e6, Got: to * 1e6, Nodes: nodes}
	}
	setElsewhere := func(ms int64) check.Event {
		return with(set, func(e *check.Event) {
			e.Node, e.Sent, e.Mark, e.Commands = "b:1", ms*1e6, "<1>", [][]string{{"SET", "k", "<1>"}}
		})
	}
	marked := callAt("y", 120, "CHANGES.READ", changes(branch1, 1, "put", "k", "<1>", 0, 5))
	return map[string]struct {
		events []check.Event
		want   check.Rule
	}{
		"another node takes a write":      {written(0, open, setElsewhere(100), marked), check.RuleOneActive},
		"it had it before the branch":     {written(0, callAt("y", 50, "CHANGES.OPEN 0 START", opened(2, 0, first)), setElsewhere(10), marked), ""},
		"no active came before that":      {written(0, open, setElsewhere(10), marked), check.RuleOneActive},
		"a stale read on another machine": {written(time.Millisecond, set, miss), check.RuleLinearizable},
		"unless the clocks could hide it": {written(30*time.Millisecond, set, miss), ""},
		"a write in doubt may land late":  {written(0, doubt, miss, callAt("y", 900, "GET k", "v")), ""},
		"but not come and go":             {written(0, doubt, callAt("y", 120, "GET k", "v"), miss), check.RuleLinearizable},
		"nor be missed after it streamed": {written(0, open, doubt, put, miss), check.RuleStreamed},
		"a change that no call made":      {written(0, open, put, callAt("x", 10, "GET k", nil)), check.RuleStreamed},
		"a write missing from the stream": {written(0, set, callAt("y", 200, "CHANGES.LOG 0", opened(1, 0, first))), check.RuleStreamed},
		"an expiry with no deadline":      {written(0, open, put, callAt("y", 130, "CHANGES.READ", changes(branch1, 2, "expire", "k", "v", 0, 9))), check.RuleReplay},
		"an epoch that goes back":         {written(0, callAt("x", 10, "CHANGES.LOG 0", opened(2, 0, first, []any{branch2, int64(0)})), open), check.RuleOneActive},
		"a slow request on a well node":   {written(0, watch, slow, fault(2000, 3000, "b:1"), fault(4000, 5000, "c:1")), check.RuleTimely},
		"a slow request on a frozen node": {written(0, watch, slow, fault(2000, 3000, "a:1")), ""},
		"a slow request with no majority": {written(0, watch, slow, fault(2000, 0, "b:1"), fault(4000, 5000, "c:1")), ""},
		"a freeze after the limit passed": {written(0, watch, slow, fault(6500, 6900, "a:1")), check.RuleTimely},
		"a command that the model lacks":  {written(0, callAt("x", 1, "GETDEL k", nil)), check.RuleRecord},
		"one file given twice":            {append(written(0), written(0)...), check.RuleRecord},
		"a change past its branch's end": {written(0, open, put,
			callAt("y", 130, "CHANGES.READ", changes(branch1, 2, "put", "k", "w", 0, 9)),
			callAt("x", 100, "CHANGES.LOG 0", opened(2, 2, first, second)),
		), check.RuleBranch},
	}
}

func TestWrittenCases(t *testing.T) {
	for name, c := range writtenCases() {
		report := checkBothWays(t, c.events)
		if got := slices.Collect(maps.Keys(report.Counts)); c.want == "" && !report.OK() || c.want != "" && !slices.Equal(got, []check.Rule{c.want}) {
			t.Errorf("%s: want %q, got:\n%v", name, c.want, report)
		}
	}
}

// With no stream to say which of them took effect, trying every order of every subset would never end.
func TestOneOfManyDoubtfulWritesIsFound(t *testing.T) {
	var events []check.Event
	for i := range int64(20) {
		e := callAt("x", 100+i, fmt.Sprint("APPEND k ", i), check.Error{Text: "UNKNOWN outcome"})
		e.Conn = int(i) + 1
		events = append(events, e)
	}
	if report := check.Check(written(0, append(events, callAt("y", 900, "GET k", "19"))...), check.Options{}); !report.OK() {
		t.Error(report)
	}
}

func TestWaits(t *testing.T) {
	down := check.Error{Text: "CLUSTERDOWN"}
	report := check.Check(written(0,
		callAt("x", 100, "SET k v", down), callAt("x", 500, "SET k v", down), callAt("x", 890, "SET k v", "OK"),
		callAt("y", 100, "CHANGES.OPEN 0 START", down), callAt("y", 390, "CHANGES.OPEN 0 START", opened(1, 0, []any{branch1, int64(0)})),
	), check.Options{})
	if want := []check.Wait{{Write: 800 * time.Millisecond, Stream: 300 * time.Millisecond}}; !slices.Equal(report.Waits, want) {
		t.Errorf("got %v, want %v", report.Waits, want)
	}
}

func TestPartitionOf(t *testing.T) {
	// The first is the check value in the Redis Cluster specification.
	for key, slot := range map[string]int{"123456789": 0x31c3, "foo": 12182, "a{foo}{b}": 12182} {
		if got := check.PartitionOf(check.Tag(key), check.Slots); got != slot {
			t.Errorf("%s: got slot %d, want %d", key, got, slot)
		}
	}
}

// FuzzRecord requires a verdict, and no panic, on any file.
func FuzzRecord(f *testing.F) {
	for _, c := range writtenCases() {
		var file bytes.Buffer
		if err := check.Write(&file, c.events); err != nil {
			f.Fatal(err)
		}
		f.Add(file.Bytes())
	}
	f.Fuzz(func(t *testing.T, file []byte) {
		if events, err := readAll(bytes.NewReader(file)); err == nil {
			if report := check.Check(events, check.Options{}); strings.HasSuffix(report.String(), "\nok") != report.OK() {
				t.Errorf("the verdict is misprinted:\n%v", report)
			}
		}
	})
}
