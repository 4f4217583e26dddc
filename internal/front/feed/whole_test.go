package feed

import (
	"bytes"
	"math/rand/v2"
	"testing"

	"example.com/baton/internal/front/resp"
	"example.com/baton/internal/storage/record"
)

func mixedRecords(dice *rand.Rand, n int) (records []record.Record) {
	member := record.AppendMember(nil, record.Member{Name: []byte("name"), Value: make([]byte, 8)})
	changes := []record.Change{
		{Op: record.Put, Type: record.String, Value: []byte("value"), Deadline: 1_800_000_005_000},
		{Op: record.Patch, Type: record.Hash, Value: member},
		{Op: record.Put, Type: record.SortedSet, Value: member},
		{Op: record.Delete},
		{Op: record.Rename, Type: record.String, Value: []byte("old")},
	}
	for seq := record.Seq(0); len(records) < n; {
		buf := record.Start(nil)
		for range dice.IntN(3) {
			c := changes[dice.IntN(len(changes))]
			c.Key, seq = []byte("key"), seq+1
			buf = c.Append(buf)
		}
		records = append(records, record.Finish(buf, record.KindChanges, seq, 1_800_000_000_000+int64(seq)))
	}
	return records
}

func TestOnePassGivesTheSameEventsAsTwo(t *testing.T) {
	dice := rand.New(rand.NewPCG(1, 2))
	records := mixedRecords(dice, 10_000)
	f, tries, quick := feed{next: 1, aligned: true, accepts: record.Ops(0).With([]byte("rename"))}, 0, 0
	for ; int(f.next)+4 < len(records); tries++ {
		e, limit, skewMs := extentOf(records, f.next, 1+dice.IntN(4)), 200+dice.IntN(2000), int64(dice.IntN(2))
		e.Branch, f.packed = record.BranchID(1+tries/10), dice.IntN(2) == 0
		want, got := batch{out: new(resp.Writer), limit: limit, skewMs: skewMs}, batch{out: new(resp.Writer), limit: limit, skewMs: skewMs}
		other := f
		other.heading = heading{}
		want.plainChanges(&other, e)
		if got.wholeChanges(&f, e) {
			quick++
		} else {
			got.plainChanges(&f, e)
		}
		if !bytes.Equal(got.out.Buf, want.out.Buf) || got.events != want.events || got.read != want.read ||
			f.next != other.next || f.seq != other.seq || f.branch != other.branch {
			t.Fatalf("records %d to %d came as %q, and not as %q", e.First, e.Last, got.out.Buf, want.out.Buf)
		}
	}
	if quick < tries/4 || quick == tries {
		t.Errorf("%d of %d extents took one pass", quick, tries)
	}
}
