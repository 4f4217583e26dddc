package tables

import (
	"sync/atomic"
	"testing"

	"example.com/baton/internal/storage/history"
	"example.com/baton/internal/storage/record"
)

func TestAnOpenLoanOutlivesASnapshot(t *testing.T) {
	var lender, restored Tables
	lender.CountIn(new(atomic.Int64), new(atomic.Int64))
	restored.CountIn(new(atomic.Int64), new(atomic.Int64))
	loan := record.Loan{Attempt: record.Attempt{ID: 7}, Keys: [][]byte{[]byte("seat")}}
	r := record.Finish(loan.Tie().Append(record.Start(nil)), record.KindChanges, 0, 0)
	r.MarkTie()
	lender.Note(1, r, 0)
	lender.Save(1)

	var base history.Base
	base.Index = 1
	lender.StoreIn(&base)
	restored.Reset(&base)
	if loans := restored.Book.At(1).Loans; len(loans) != 1 || loans[0].Attempt != loan.Attempt {
		t.Errorf("the loans after the snapshot are %v", loans)
	}
}
