package operator

import (
	"testing"

	"example.com/baton/internal/storage/history"
	"example.com/baton/internal/storage/record"
)

func TestARecoveryFindsTheTransactionsThatItTears(t *testing.T) {
	change := (&record.Change{Op: record.Put, Type: record.String, Key: []byte("seat")}).Append(nil)
	log := func(tie record.Tie, own []byte, open ...record.Index) history.Ties {
		r := record.Finish(tie.Append(append(record.Start(nil), own...)), record.KindChanges, 1, 1)
		r.MarkTie()
		return history.Ties{Open: open, Records: []history.Tied{{Index: 50, Record: r}}}
	}
	commit := func(loan record.Index, epoch record.Epoch, changes []byte) record.Tie {
		return (&record.Debt{Shares: []record.Share{{Lender: 1, Epoch: epoch, Loan: loan, Changes: changes}}}).Tie()
	}
	back := func(commit record.Index, changed ...record.PartitionID) record.Tie {
		return (&record.Return{Attempt: record.Attempt{Home: 1, Epoch: 3}, Commit: commit, Changed: record.PartitionsOf(changed)}).Tie()
	}
	kept := keptLogs{1: {Last: 10, Epoch: 3, Open: []record.Index{8}}}
	for name, c := range map[string]struct {
		log   history.Ties
		tears int
	}{
		"the loan is lost":                   {log(commit(11, 3, change), change), 1},
		"the loan is of a later epoch":       {log(commit(9, 4, change), change), 1},
		"the loan was only read":             {log(commit(11, 3, nil), change), 0},
		"all its changes are lost":           {log(commit(11, 3, change), nil), 0},
		"the return is kept":                 {log(commit(7, 3, change), change), 0},
		"the return is lost":                 {log(commit(8, 3, change), change), 1},
		"the return is lost, and still owed": {log(commit(8, 3, change), change, 50), 0},
		"the commit is lost":                 {log(back(11, 0, 1), change), 1},
		"the commit is kept":                 {log(back(10, 0, 1), change), 0},
		"all its changes are kept":           {log(back(11, 0), change), 0},
	} {
		if got := kept.tears(0, c.log); len(got) != c.tears || c.tears > 0 && (got[0].lost != 1 || string(got[0].key) != "seat") {
			t.Errorf("%s: %+v", name, got)
		}
	}
}
