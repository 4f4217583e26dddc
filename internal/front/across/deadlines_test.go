package across

import (
	"testing"

	"example.com/baton/internal/storage/record"
)

func TestDeadlinesMoveOnlyByWhatClocksSurelyDiffer(t *testing.T) {
	const beganMs, nowMs = 1000, 1010
	for lendersMs, want := range map[int64]int64{1000: 0, 1005: 0, 1011: 0, 1255: 244, 755: -244} {
		var g grant // as an older node sends it
		if !g.decode(record.AppendNumbers(nil, uint64(lent), 0, 0, uint64(lendersMs), 0, 0, 0, 0, 0, 0, 0, 0)) {
			t.Fatal("the grant is malformed")
		}
		if got := g.aheadOf(beganMs, nowMs, 0); got != want {
			t.Errorf("a loan at %d is %d ahead, not %d", lendersMs, got, want)
		}
	}
}

func TestAShiftMovesEveryKindOfDeadline(t *testing.T) {
	changes := func(key, touched, field int64) string {
		fields := record.AppendFieldDeadline(record.AppendFieldDeadline(nil, []byte("f"), field), []byte("persists"), 0)
		var b []byte
		for _, c := range []record.Change{
			{Op: record.Put, Type: record.String, Key: []byte("lasts"), Value: []byte("v")},
			{Op: record.Put, Type: record.String, Key: []byte("k"), Deadline: key},
			{Op: record.Touch, Key: []byte("t"), Deadline: touched},
			{Op: record.TouchFields, Type: record.Hash, Key: []byte("h"), Value: fields},
		} {
			b = c.Append(b)
		}
		return string(b)
	}
	if got, want := string(record.ShiftDeadlines([]byte(changes(500, 1000, 2000)), -250, 400)), changes(400, 750, 1750); got != want {
		t.Errorf("got %q, want %q", got, want)
	}
}
