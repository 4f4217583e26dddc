package backup

import (
	"errors"
	"slices"
	"strings"
	"testing"

	"example.com/baton/internal/storage/history"
	"example.com/baton/internal/storage/record"
	"example.com/baton/internal/storage/store"
)

type inStore struct{ *store.Store }

func (inStore) Accept() {}

// testLog follows a backup that was taken at time 100.
type testLog struct {
	branches record.FailoverLog
	records  []record.Record
	seq      record.Seq
}

// write adds a transaction of two keys.
func (l *testLog) write(timeMs int64) *testLog {
	body := record.Start(nil)
	for range 2 {
		l.seq++
		body = (&record.Change{Op: record.Put, Type: record.String, Key: []byte{byte(l.seq)}}).Append(body)
	}
	l.records = append(l.records, record.Finish(body, record.KindChanges, l.seq, timeMs))
	return l
}

func (l *testLog) branch(timeMs int64, b record.Branch) *testLog {
	b.ID, b.Index, b.Seq = record.NewBranchID(record.Epoch(len(l.branches)+1), 0), record.Index(len(l.records)+1), l.seq
	l.branches, l.records = append(l.branches, b), append(l.records, b.Record(timeMs))
	return l
}

func TestAMomentIsReachedExactlyOrRefused(t *testing.T) {
	start := func() *testLog { return new(testLog).branch(100, record.Branch{}).write(200) }
	failover := start().branch(300, record.Branch{}).write(400).write(400).write(401)
	setForward := start().branch(300, record.Branch{SkewMs: -1000}).write(400)        // from 300 to 1300
	setBack := start().write(600).branch(700, record.Branch{SkewMs: 400}).write(1200) // from 700 to 300
	recovered := start().branch(500, record.Branch{Lossy: true}).write(600)
	for i, c := range []struct {
		log     *testLog
		atMs    int64
		keys    int
		refusal string
	}{
		{failover, 199, 0, ""}, {failover, 200, 2, ""}, {failover, 399, 2, ""}, {failover, 400, 6, ""}, {failover, 999, 8, ""},
		{setForward, 1000, 2, ""}, {setForward, 1399, 2, ""}, {setForward, 1400, 4, ""},
		{setBack, 299, 2, ""}, {setBack, 300, 0, "came twice"}, {setBack, 650, 0, "came twice"}, {setBack, 750, 4, ""}, {setBack, 800, 6, ""},
		{recovered, 150, 0, ""}, {recovered, 200, 0, "may have lost"}, {recovered, 499, 0, "may have lost"}, {recovered, 500, 2, ""},
	} {
		arena := store.NewArena()
		keys := store.New(arena, 0)
		r := newReplay(history.Base{Point: record.Point{Index: 1}, TimeMs: 100, Branches: c.log.branches[:1]}, inStore{keys}, Moment{Ms: c.atMs}, 0)
		var err error
		for done := false; !done && err == nil; { // a record at a time
			done, err = r.add(&history.Sequel{
				Branches: c.log.branches, Saved: record.Index(len(c.log.records)), First: r.read.Index + 1, Run: record.Run(c.log.records[r.read.Index]),
			})
		}
		switch newest := r.base.Branches[len(r.base.Branches)-1]; {
		case (err != nil) != (c.refusal != "") || err != nil && !strings.Contains(err.Error(), c.refusal):
			t.Errorf("case %d, at %d: got %v, want %q", i, c.atMs, err, c.refusal)
		case err == nil && (keys.Len() != c.keys || int(r.base.Seq) != c.keys || newest.ID != c.log.branches.At(r.base.Index)):
			t.Errorf("case %d, at %d: got %d keys and %+v, want %d", i, c.atMs, keys.Len(), r.base, c.keys)
		}
		keys.Close()
		arena.Close()
	}
}

func TestAMomentThatCameTwiceIsReachedOnceOneIsNamed(t *testing.T) {
	// The time of day of the writes: 200, 600, then 350 and 800 after the clocks were set back, and 360 after they were again.
	setBack := new(testLog).branch(100, record.Branch{}).write(200).write(600).branch(700, record.Branch{SkewMs: 400}).write(750).write(1200)
	thrice := new(testLog).branch(100, record.Branch{}).write(200).write(600).branch(700, record.Branch{SkewMs: 400}).write(750).write(1200).
		branch(1300, record.Branch{SkewMs: 1000}).write(1360)
	recovered := new(testLog).branch(100, record.Branch{}).write(200).branch(700, record.Branch{SkewMs: 400, Lossy: true}).write(750)
	for i, c := range []struct {
		log  *testLog
		at   Moment
		keys int // or -1 for a refusal
	}{
		{setBack, Moment{400, First}, 2}, {setBack, Moment{650, First}, 4}, {setBack, Moment{340, Last}, 4}, {setBack, Moment{400, Last}, 6},
		{setBack, Moment{250, Last}, 2}, {setBack, Moment{900, First}, 8}, {thrice, Moment{400, First}, 2}, {thrice, Moment{400, Last}, 10},
		{recovered, Moment{400, First}, -1}, {recovered, Moment{400, Last}, 4},
	} {
		arena := store.NewArena()
		reach := func(again record.Index) (int, error) {
			keys := store.New(arena, 0)
			defer keys.Close()
			r := newReplay(history.Base{Point: record.Point{Index: 1}, TimeMs: 100, Branches: c.log.branches[:1]}, inStore{keys}, c.at, again)
			_, err := r.add(&history.Sequel{Branches: c.log.branches, Saved: record.Index(len(c.log.records)), First: 2, Run: record.Run(slices.Concat(c.log.records[1:]...))})
			return keys.Len(), err
		}
		keys, err := reach(0)
		for again := (errComesAgain{}); errors.As(err, &again); {
			keys, err = reach(again.index)
		}
		if (err != nil) != (c.keys < 0) || err == nil && keys != c.keys {
			t.Errorf("case %d, %v: got %d keys and %v, want %d", i, c.at, keys, err, c.keys)
		}
		arena.Close()
	}
}
