package operator

import (
	"testing"

	"example.com/baton/internal/storage/history"
	"example.com/baton/internal/storage/record"
)

func TestTrimmedHistoryIsDoubtedOnlyWhereItCanHideATear(t *testing.T) {
	const home, lender, sinceMs = 0, 1, 1000
	kept := keptLogs{lender: {Last: 20, Epoch: 2, Open: []record.Index{15}, Lent: map[record.PartitionID][]record.Index{home: {15}}}}
	need := func(epoch record.Epoch, i record.Index) record.Needs {
		return record.Needs{{Partition: lender, Epoch: epoch, Index: i}}
	}
	readOnly := record.Debt{Shares: []record.Share{{Lender: lender, Epoch: 2, Loan: 15}}}
	commit := record.Finish(readOnly.Tie().Append(record.Start(nil)), record.KindChanges, 0, 0)
	commit.MarkTie()
	for name, c := range map[string]struct {
		log  history.Ties
		want int
	}{
		"no transactions":               {history.Ties{TrimmedMs: 2000}, 0},
		"a loan past the end":           {history.Ties{TrimmedMs: 2000, Needs: need(2, 21)}, 1},
		"a loan of a later epoch":       {history.Ties{TrimmedMs: 2000, Needs: need(3, 10)}, 1},
		"a loan in a shorter rival":     {history.Ties{Needs: record.Needs{{Partition: lender, Recovery: 7, Epoch: 1, Index: 5}}}, 1},
		"only loans that have ended":    {history.Ties{TrimmedMs: 2000, Needs: need(2, 14)}, 0},
		"an open loan, maybe settled":   {history.Ties{TrimmedMs: 2000, Needs: need(2, 15)}, 1},
		"an open loan that is owed":     {history.Ties{TrimmedMs: 2000, Needs: need(2, 15), Owed: need(2, 15)}, 0},
		"an open loan that only read":   {history.Ties{TrimmedMs: 2000, Needs: need(2, 16), Records: []history.Tied{{Index: 1, Record: commit}}}, 0},
		"a history that is long enough": {history.Ties{TrimmedMs: 999, Needs: need(2, 16)}, 0},
		"a history that is whole":       {history.Ties{Needs: need(2, 16)}, 0},
		"a need in a healthy partition": {history.Ties{TrimmedMs: 2000, Needs: record.Needs{{Partition: 2, Epoch: 9, Index: 99}}}, 0},
	} {
		traces := newTraces(kept, sinceMs)
		traces.add(home, c.log)
		if got := traces.complete(nil); len(got) != c.want {
			t.Errorf("%s: got %v, want %d", name, got, c.want)
		}
	}
}
