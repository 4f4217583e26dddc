package record

import (
	"reflect"
	"testing"
)

func tied(tie Tie, changes []byte) Record {
	b := tie.Append(append(Start(nil), changes...))
	b = Mail(nil).With(&Message{Channel: []byte("c"), Payload: []byte("p")}).Append(b, 3, 0)
	r := Finish((&Outcome{Step: Ran, ID: 9, Number: 1, Floor: 1, Text: []byte("+OK\r\n")}).Append(b), KindChanges, 1, 77)
	r.MarkTie()
	r.MarkMail()
	r.MarkOutcome()
	return r
}

func TestALedgerFollowsTies(t *testing.T) {
	attempt := Attempt{Home: 4, Epoch: 2, ID: 1 << 63}
	changes := (&Change{Op: Delete, Key: []byte("k")}).Append(nil)
	loan := Loan{Attempt: attempt, Index: 1, Age: 5, Keys: [][]byte{[]byte("a"), []byte("b")}}
	debt := Debt{Attempt: attempt, Index: 2, TimeMs: 77, Request: 9, HomeChanged: true, Shares: []Share{
		{Lender: 7, Epoch: 1, Loan: 30, Recovery: 6},
		{Lender: 1, Epoch: 1, Loan: 31, Changes: changes, Shared: true, After: LoanName{Attempt: 8, Index: 29}},
	}}
	back := Return{Attempt: attempt, Loan: 1, Commit: 2, Changed: PartitionsOf([]PartitionID{1, 4})}
	if got := debt.Changed(); !reflect.DeepEqual(got, back.Changed.All()) || !reflect.DeepEqual(back.Tie().Return(), back) {
		t.Fatalf("changed %v, return %v", got, back.Tie().Return())
	}
	needs := Needs{{Partition: 1, Epoch: 1, Index: 31, TimeMs: 77}, {Partition: 4, Epoch: 2, Index: 2, TimeMs: 77}}
	var l Ledger
	for i, step := range []struct {
		tie  Tie
		want Ledger
	}{
		{loan.Tie(), Ledger{Loans: []Loan{loan}}},
		{debt.Tie(), Ledger{Loans: []Loan{loan}, Debts: []Debt{debt}, Needs: needs[:1]}},
		{back.Tie(), Ledger{Loans: []Loan{}, Debts: []Debt{debt}, Needs: needs}},
		{Settlement([]Index{2}), Ledger{Loans: []Loan{}, Debts: []Debt{}, Needs: needs}},
	} {
		r := tied(step.tie, changes)
		if _, err := Run(r).Check(); err != nil || string(r.Body()) != string(changes) || r.Kind() != KindChanges {
			t.Fatalf("record %d: %v, body %q", i+1, err, r.Body())
		}
		l.Advance(Index(i+1), r)
		clear(r)
		if !reflect.DeepEqual(l, step.want) {
			t.Fatalf("after record %d: %+v", i+1, l)
		}
	}
}

func TestABrokenTieIsMalformed(t *testing.T) {
	whole := (&Loan{Keys: [][]byte{[]byte("key")}}).Tie()
	for _, tie := range []Tie{{}, {9}, {byte(Returns)}, append(new(Return).Tie(), 0x80), whole[:len(whole)-1]} {
		if _, err := Run(tied(tie, nil)).Check(); err == nil {
			t.Errorf("%v passed", tie)
		}
	}
}

func TestANeedIsNotHiddenByThatOfARecoveryWithAHigherID(t *testing.T) {
	before, forgotten, present := Need{Epoch: 1, Index: 9}, Need{Recovery: 8, Epoch: 8, Index: 5}, Need{Recovery: 3, Epoch: 3, Index: 2}
	var got Needs
	if got.Raise(before, forgotten, present); !reflect.DeepEqual(got, Needs{present, forgotten}) {
		t.Errorf("got %+v", got)
	}
}

func TestATransactionsOnlyPartIsNeededIfItsLoanIsShared(t *testing.T) {
	d := Debt{Shares: []Share{{Lender: 1, Shared: true}, {Lender: 2, Loan: 7, Changes: []byte{1}}}}
	if got := d.Needs(); got != nil {
		t.Errorf("with a loan of its own it needs %+v", got)
	}
	d.Shares[1].Shared = true
	if got := d.Needs(); len(got) != 1 || got[0].Index != 7 {
		t.Errorf("with a shared loan it needs %+v", got)
	}
}
