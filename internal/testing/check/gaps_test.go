package check_test

import (
	"fmt"
	"testing"

	"example.com/baton/internal/testing/check"
)

// Sixteen scripts in doubt draw tickets in history that nobody saw. The snapshot shows that every other one ran, last sent first.
func TestManyDoubtsInAGapGetAVerdict(t *testing.T) {
	record := func(counter string) []check.Event {
		var events []check.Event
		var tickets []any
		for i := range int64(16) {
			e := callAt("x", 100+i, "EVAL", check.Error{Text: "UNKNOWN outcome"})
			e.Conn, e.Mark = int(i)+1, fmt.Sprintf("<%d>", i)
			e.Commands = [][]string{{"EVAL", check.ScriptTicket, "2", "c{g}", "h{g}", e.Mark}}
			if events = append(events, e); i%2 == 0 {
				tickets = append(tickets, e.Mark, fmt.Sprint(8-i/2))
			}
		}
		put := func(key, kind string, value any) any {
			return []any{int64(0), "put", key, kind, value, int64(0), int64(0), int64(1)}
		}
		event := func(kind string, detail any) any { return []any{int64(0), kind, branch1, int64(16), detail} }
		return written(0, append(events,
			callAt("y", 900, "CHANGES.OPEN 0 SNAPSHOT", opened(1, 16, []any{branch1, int64(0)})),
			callAt("y", 920, "CHANGES.READ", []any{
				event("snapshot-begin", nil), event("snapshot", []any{put("c{g}", "string", counter), put("h{g}", "hash", tickets)}), event("snapshot-end", nil),
			}))...)
	}
	if report := check.Check(record("8"), check.Options{}); !report.OK() {
		t.Error(report)
	}
	if report := check.Check(record("9"), check.Options{}); report.Counts[check.RuleStreamed] != 1 {
		t.Errorf("a ticket that nobody holds got:\n%v", report)
	}
}

// Forty writes in doubt land after a snapshot. Each also fits the gap before it, where an answered write would hide it.
func TestDoubtsThatLandAfterAGapGetAVerdict(t *testing.T) {
	event := func(kind string, detail any) any { return []any{int64(0), kind, branch1, int64(1), detail} }
	put := []any{int64(0), "put", "k", "string", "v", int64(0), int64(0), int64(1)}
	events := []check.Event{
		with(callAt("x", 500, "SET k v", "OK"), func(e *check.Event) { e.Conn = 41 }),
		callAt("y", 900, "CHANGES.OPEN 0 SNAPSHOT", opened(1, 1, []any{branch1, int64(0)})),
		callAt("y", 920, "CHANGES.READ", []any{event("snapshot-begin", nil), event("snapshot", []any{put}), event("snapshot-end", nil)}),
	}
	for i := range int64(40) {
		mark := fmt.Sprintf("<%d>", i)
		doubt := callAt("x", 100+i, "SET k "+mark, check.Error{Text: "UNKNOWN outcome"})
		doubt.Conn, doubt.Mark = int(i)+1, mark
		events = append(events, doubt, callAt("y", 940+20*i, "CHANGES.READ", changes(branch1, i+2, "put", "k", mark, 0, i+2)))
	}
	if report := check.Check(written(0, events...), check.Options{}); !report.OK() {
		t.Error(report)
	}
}
