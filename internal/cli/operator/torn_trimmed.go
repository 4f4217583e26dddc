package operator

import (
	"slices"

	"example.com/baton/internal/storage/history"
	"example.com/baton/internal/storage/record"
)

// traces has what the surviving logs still tell of transactions whose records have been trimmed, or are
// from before an earlier recovery.
type traces struct {
	kept    keptLogs
	sinceMs int64 // from when the logs are read
	// lacking has a tear for each partition's latest need that a kept copy lacks.
	lacking map[[2]int]tear
	// doubts has the open loans of kept copies whose commits may have been settled and trimmed.
	doubts map[loanName]tear
	// explained has the open loans whose commits are known.
	explained map[loanName]bool
	// recoveries has each log's last, and assumed the ones that needs name, if a kept copy is at either end.
	recoveries map[int]record.BranchID
	assumed    map[assumption]int64 // the time of the need
}

type assumption struct {
	by, of   int
	recovery record.BranchID
}

func newTraces(kept keptLogs, sinceMs int64) *traces {
	return &traces{kept, sinceMs, map[[2]int]tear{}, map[loanName]tear{}, map[loanName]bool{}, map[int]record.BranchID{}, map[assumption]int64{}}
}

// add takes some of a surviving log.
func (t *traces) add(p int, log history.Ties) {
	t.recoveries[p] = log.Recovery
	for _, n := range log.Needs {
		if t.kept.has(p) || t.kept.has(int(n.Partition)) {
			t.assumed[assumption{p, int(n.Partition), n.Recovery}] = n.TimeMs
		}
		found := tear{timeMs: n.TimeMs, kept: p, lost: int(n.Partition), hidden: "(trimmed)"}
		if t.kept.lacks(n.Partition, n.Index, n.Epoch) {
			t.lacking[[2]int{p, found.lost}] = found
		} else if log.TrimmedMs != 0 && log.TrimmedMs >= t.sinceMs {
			for _, loan := range t.kept[found.lost].Lent[record.PartitionID(p)] {
				if loan <= n.Index {
					t.doubts[loanName{n.Partition, loan}] = found
				}
			}
		}
	}
	for _, n := range log.Owed {
		t.explain(n.Partition, n.Index)
	}
	for _, tied := range log.Records {
		if tied.Record.Tie().Role() == record.Commits {
			for _, share := range tied.Record.Debt(tied.Index).Shares {
				t.explain(share.Lender, share.Loan)
			}
		}
	}
}

func (t *traces) explain(lender record.PartitionID, loan record.Index) {
	if slices.Contains(t.kept[int(lender)].Open, loan) {
		t.explained[loanName{lender, loan}] = true
	}
}

// complete adds to the tears that the history shows one for each other pair of partitions that has, or may have, any.
func (t *traces) complete(tears []tear) []tear {
	for a, timeMs := range t.assumed {
		if a.recovery != t.recoveries[a.of] { // so that log may lack a record, however long it is
			t.lacking[[2]int{a.by, a.of}] = tear{timeMs: timeMs, kept: a.by, lost: a.of, hidden: "(earlier recovery)"}
		}
	}
	for loan, doubt := range t.doubts {
		if !t.explained[loan] {
			t.lacking[[2]int{doubt.kept, doubt.lost}] = doubt
		}
	}
	for _, shown := range tears {
		delete(t.lacking, [2]int{shown.kept, shown.lost})
	}
	for _, hidden := range t.lacking {
		tears = append(tears, hidden)
	}
	return tears
}
