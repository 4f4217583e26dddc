package check_test

import (
	"fmt"
	"testing"

	"example.com/baton/internal/testing/check"
)

// countedTo20 is a record with forty INCRs in doubt, and a stream that counts to 20. Slow INCRs got the given replies.
func countedTo20(connections int, replies ...int64) []check.Event {
	events := []check.Event{callAt("y", 50, "CHANGES.OPEN 0 START", opened(1, 0, []any{branch1, int64(0)}))}
	for i := range 40 {
		doubt := callAt("x", 100+int64(i), "INCR c", check.Error{Text: "UNKNOWN outcome"})
		events = append(events, with(doubt, func(e *check.Event) { e.Conn = i%connections + 1 }))
	}
	for i, reply := range replies {
		events = append(events, with(callAt("x", 200+int64(i), "INCR c", reply), func(e *check.Event) { e.Got += 900e6 }))
	}
	for n := int64(1); n <= 20; n++ {
		events = append(events, callAt("y", 300+20*n, "CHANGES.READ", changes(branch1, n, "put", "c", fmt.Sprint(n), 0, n)))
	}
	return written(0, events...)
}

func TestManyDoubtsThatFitOthersChangesGetAVerdict(t *testing.T) {
	var replies []int64
	for n := range int64(20) {
		replies = append(replies, n+1)
	}
	if report := check.Check(countedTo20(40, replies...), check.Options{}); !report.OK() {
		t.Error(report)
	}
}

func TestARepeatedCountIsFoundBesidePipelinesInDoubt(t *testing.T) {
	if report := check.Check(countedTo20(2, 19, 20), check.Options{}); !report.OK() {
		t.Error(report)
	}
	if report := check.Check(countedTo20(2, 20, 20), check.Options{}); report.Counts[check.RuleLinearizable] != 1 {
		t.Errorf("two replies of 20 got:\n%v", report)
	}
}
