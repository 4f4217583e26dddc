package check_test

import (
	"fmt"
	"math/rand/v2"
	"slices"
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

// rush is a right history that no stream shows. Sixteen connections pipeline their calls on a few keys, and replies come late.
// A call is sent, and is answered, up to so many milliseconds from when it takes effect.
func rush(seed uint64, ahead, behind int64) (events []check.Event, changes []check.Change) {
	random, values := rand.New(rand.NewPCG(seed, 0)), map[string]any{}
	var sent, got [16]int64
	for i := range int64(400) {
		now, conn, key, mark := 1000+i, random.IntN(len(sent)), fmt.Sprint(random.IntN(4), "{g}"), fmt.Sprintf("<%d>", i)
		old, _ := values[key].(string)
		var e check.Event
		switch random.IntN(5) {
		case 0:
			e, values[key] = callAt("x", now, "SET "+key+" "+mark, "OK"), mark
		case 1:
			e, values[key] = callAt("x", now, "SET "+key+" "+mark+" GET", values[key]), mark
		case 2:
			e, values[key] = callAt("x", now, "APPEND "+key+" "+mark, int64(len(old+mark))), old+mark
		case 3:
			e, values[key] = callAt("x", now, "DEL "+key, int64(min(len(old), 1))), nil
		default:
			e = callAt("x", now, "GET "+key, values[key])
		}
		if value, exists := values[key].(string); value != old {
			c := check.Change{Seq: int64(len(changes) + 1), Op: "put", Key: key, Type: "string", Value: value, Last: true}
			if !exists {
				c.Op = "delete"
			}
			changes = append(changes, c)
		}
		if slices.Contains(e.Commands[0], mark) {
			e.Mark = mark
		}
		sent[conn], got[conn] = max(sent[conn], now-random.Int64N(ahead)), max(got[conn], now+random.Int64N(behind))
		e.Conn, e.Sent, e.Got = conn+1, sent[conn]*1e6, got[conn]*1e6
		events = append(events, e)
	}
	return events, changes
}

func TestARushInAGapGetsAVerdict(t *testing.T) {
	for seed := range uint64(4) {
		events, _ := rush(seed, 40, 10)
		if report := check.Check(written(0, events...), check.Options{}); !report.OK() {
			t.Fatalf("seed %d: %v", seed, report)
		}
	}
}
