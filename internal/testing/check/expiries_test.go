package check_test

import (
	"testing"

	"example.com/baton/internal/testing/check"
)

// The hash h has a lasting field a, and two that expire: b, and then c or with it. The key {h}k expires last.
func TestReadsOnAFullDiskSeeExpiriesInTheOrderOfTheirDeadlines(t *testing.T) {
	ofHash := func(seq int64, op string, deadline, timeMs int64, members ...any) []any {
		event := changes(branch1, seq, op, "h", members, deadline, timeMs)
		event[0].([]any)[4].([]any)[0].([]any)[3] = "hash"
		return event
	}
	hash := func(ms int64, fields ...string) check.Event {
		reply := []any{"a", "1"}
		for _, field := range fields {
			reply = append(reply, field, "1")
		}
		return callAt("x", ms, "HGETALL h", reply)
	}
	key := func(ms int64, reply any) check.Event { return callAt("x", ms, "GET {h}k", reply) }
	for name, c := range map[string]struct {
		reads         []check.Event
		dueTogether   bool // b and c
		room, refused bool // no disk was full; the checker must refuse the record
		longAgo       bool // it was full only before the keys were written
	}{
		"a read comes between two fields": {reads: []check.Event{hash(300, "b", "c"), hash(320, "c"), hash(340, "c"), hash(360)}},
		"not if the disk had room":        {reads: []check.Event{hash(320, "c")}, room: true, refused: true},
		"nor if it had been full before":  {reads: []check.Event{hash(320, "c")}, longAgo: true, refused: true},
		"nor if they have one deadline":   {reads: []check.Event{hash(320, "c")}, dueTogether: true, refused: true},
		"nor in another order":            {reads: []check.Event{hash(320, "b")}, refused: true},
		"no field comes back":             {reads: []check.Event{hash(300), hash(320, "c")}, refused: true},

		"fields go before the key that was logged first": {reads: []check.Event{hash(300), key(320, "<1>"), key(340, nil)}},
		"as may one of them":                             {reads: []check.Event{hash(300, "c"), key(320, "<1>")}},
		"not if reads could log them":                    {reads: []check.Event{hash(300), key(320, "<1>")}, room: true, refused: true},
		"nor after the disk has room again":              {reads: []check.Event{hash(300), callAt("y", 320, "GET {h}k", "<1>")}, longAgo: true, refused: true},
		"with room, reads fit the stream":                {reads: []check.Event{key(300, nil), hash(320, "b", "c"), hash(340)}, room: true},
		"no key comes back":                              {reads: []check.Event{hash(300), key(320, nil), key(340, "<1>")}, refused: true},
		"nor outlives the delivery of its expiry":        {reads: []check.Event{hash(300, "c"), key(700, "<1>")}, refused: true},
	} {
		t.Run(name, func(t *testing.T) {
			due, dueMs := "55", int64(55)
			if c.dueTogether {
				due, dueMs = "50", 50
			}
			set := callAt("x", 200, "SET {h}k <1> PX 3", "OK")
			if c.longAgo {
				set.Mark = "<1>" // which dates its change
			}
			events := append([]check.Event{
				callAt("y", 20, "CHANGES.OPEN 0 START ACCEPT touch-fields ACCEPT expire-fields", opened(1, 0, []any{branch1, int64(0)})),
				callAt("x", 100, "HSET h a 1", int64(1)), callAt("x", 120, "HSET h b 1", int64(1)), callAt("x", 140, "HSET h c 1", int64(1)),
				callAt("x", 160, "HPEXPIRE h 1 FIELDS 1 b", []any{int64(1)}), callAt("x", 180, "HPEXPIRE h 2 FIELDS 1 c", []any{int64(1)}),
				set,
			}, c.reads...)
			for i, reply := range [][]any{
				ofHash(1, "put", 0, 5, "a", "1"), ofHash(2, "patch", 0, 6, "b", "1"), ofHash(3, "patch", 0, 7, "c", "1"),
				ofHash(4, "touch-fields", 0, 8, "b", "50"), ofHash(5, "touch-fields", 0, 9, "c", due),
				changes(branch1, 6, "put", "{h}k", "<1>", 58, 10), changes(branch1, 7, "expire", "{h}k", "<1>", 58, 60),
			} {
				events = append(events, callAt("y", 400+20*int64(i), "CHANGES.READ", reply))
			}
			events = append(events,
				callAt("y", 800, "CHANGES.READ", ofHash(8, "expire-fields", dueMs, 60, "b", "1", "c", "1")),
				callAt("x", 900, "CHANGES.OPEN 0 START", opened(1, 8, []any{branch1, int64(0)}))) // so no read is in a gap
			full := check.Event{Kind: check.KindFault, Source: "x", Sent: 250e6, Got: 390e6, Note: check.FullDisk}
			if c.longAgo {
				full.Sent, full.Got = -2e9, -990e6 // and the nodes take up to a second to notice
			}
			if !c.room {
				events = append(events, full)
			}
			if report := check.Check(written(0, events...), check.Options{}); report.OK() == c.refused {
				t.Fatalf("got %v", report.Violations)
			}
		})
	}
}
