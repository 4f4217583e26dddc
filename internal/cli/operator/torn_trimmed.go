package operator

import (
	"slices"

	"example.com/baton/internal/storage/history"
	"example.com/baton/internal/storage/record"
)

// traces has what the surviving logs still tell of transactions whose records have been trimmed.
type traces struct {
	kept    keptLogs
	sinceMs int64 // from when the logs are read
	// lacking has a tear for each partition's latest need that a kept copy lacks.
	lacking map[[2]int]tear
	// doubts has the open loans of kept copies whose commits may have been settled and trimmed.
	doubts map[loanName]tear
	// explained has the open loans whose commits are known.
	explained map[loanName]bool
}

func newTraces(kept keptLogs, sinceMs int64) *traces {
	return &traces{kept, sinceMs, map[[2]int]tear{}, map[loanName]tear{}, map[loanName]bool{}}
}

// add takes some of a surviving log.
func (t *traces) add(p int, log history.Ties) {
	for _, n := range log.Needs {
		found := tear{timeMs: n.TimeMs, kept: p, lost: int(n.Partition), trimmed: true}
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
