package ledger

import (
	"sync/atomic"
	"testing"

	"example.com/baton/internal/platform/loop"
	"example.com/baton/internal/storage/record"
)

func TestANewActiveKeepsAKeyLockedUntilItsLastLoanEnds(t *testing.T) {
	keys, attempt := [][]byte{[]byte("k")}, record.Attempt{Home: 1, Epoch: 1}
	b := &Book{Memory: new(atomic.Int64)}
	b.Reset(record.Ledger{Loans: []record.Loan{{Attempt: attempt, Index: 1, Keys: keys}, {Attempt: attempt, Index: 2, Keys: keys}, {Attempt: attempt, Index: 3, Keys: keys}}})
	d := NewDesk(b, Attempts{}, func(loop.Waker) {}, b.Memory, 1)
	if !d.ObstacleToSharing(keys, attempt, 1).Exists() {
		t.Error("a loan of an earlier epoch may be shared")
	}
	for i, step := range []struct{ ends, oldest record.Index }{{2, 1}, {1, 3}, {3, 0}} {
		d.Note(record.Index(4+i), (&record.Return{Attempt: attempt, Loan: step.ends}).Tie(), 1)
		if got := d.Held()["k"]; got != step.oldest {
			t.Errorf("after loan %d has ended, the key is held by %d", step.ends, got)
		}
	}
}

func TestOnlyOneHomeSharesALoan(t *testing.T) {
	keys, first := [][]byte{[]byte("k")}, record.Attempt{Home: 1, Epoch: 1}
	b := &Book{Memory: new(atomic.Int64)}
	b.Reset(record.Ledger{Loans: []record.Loan{{Attempt: first, Index: 1, Keys: keys}}})
	d := NewDesk(b, Attempts{}, func(loop.Waker) {}, b.Memory, 1)
	d.Share(1)
	for name, c := range map[string]struct {
		attempt record.Attempt
		shares  bool
	}{
		"the same home":    {record.Attempt{Home: 1, Epoch: 1}, true},
		"another home":     {record.Attempt{Home: 2, Epoch: 1}, false},
		"a later epoch":    {record.Attempt{Home: 1, Epoch: 2}, false},
		"a later recovery": {record.Attempt{Home: 1, Epoch: 1, Recovery: 1}, false},
	} {
		if shares := !d.ObstacleToSharing(keys, c.attempt, 1).Exists(); shares != c.shares {
			t.Errorf("%s may share the loan: %v", name, shares)
		}
	}
}
