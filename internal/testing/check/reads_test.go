package check_test

import (
	"testing"

	"example.com/baton/internal/testing/check"
)

// Forty reads and a write wait out a failover. The read that was sent last is the only one to come before the write.
func TestManyReadsAtOnceGetAVerdict(t *testing.T) {
	slow := func(i int, command string, reply any) check.Event {
		return with(callAt("x", 100+int64(i), command, reply), func(e *check.Event) { e.Conn, e.Got = i, 900e6 })
	}
	events := []check.Event{slow(1, "SET k v", "OK"), slow(42, "GET k", nil)}
	for i := range 40 {
		events = append(events, slow(2+i, "GET k", "v"))
	}
	if report := check.Check(written(0, events...), check.Options{}); !report.OK() {
		t.Error(report)
	}
}
