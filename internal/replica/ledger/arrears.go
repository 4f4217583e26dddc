package ledger

import (
	"slices"

	"example.com/baton/internal/storage/record"
)

// sharedDebts is a home's debts of this epoch that have shared loans. A later commit must see their changes, which a lender's
// values may lack, and its returns must follow theirs.
type sharedDebts struct {
	unpaid []*record.Debt // oldest first
	next   *debtLink      // which the next will fill
	// latest has, for each lender, the loan of the last unpaid one that shares any of its keys.
	latest map[record.PartitionID]record.LoanName
}

// A debtLink outlives its debt's settlement, for as long as some attempt's Arrears lead to it.
type debtLink struct {
	debt record.Debt
	next *debtLink // nil until it is filled
}

func (ds *sharedDebts) add(d *record.Debt) {
	if !d.IsShared() {
		return
	}
	link := ds.next
	ds.next = new(debtLink)
	link.debt, link.next = *d, ds.next
	ds.unpaid = append(ds.unpaid, &link.debt)
	for _, s := range d.Shares {
		if s.Shared {
			ds.latest[s.Lender] = record.LoanName{Attempt: d.Attempt.ID, Index: s.Loan}
		}
	}
}

func (ds *sharedDebts) repaid(commit record.Index) {
	i := slices.IndexFunc(ds.unpaid, func(d *record.Debt) bool { return d.Index == commit })
	if i < 0 {
		return
	}
	for _, s := range ds.unpaid[i].Shares {
		if ds.latest[s.Lender].Attempt == ds.unpaid[i].Attempt.ID {
			delete(ds.latest, s.Lender)
		}
	}
	ds.unpaid = slices.Delete(ds.unpaid, i, i+1)
}

// LatestShared returns the loan whose return must come before the next of a shared loan to a lender, if any must.
func (as *Accounts) LatestShared(lender record.PartitionID) record.LoanName {
	return as.shared.latest[lender]
}

// Arrears is the debts with shared loans that were unpaid at some moment, or have been made since in the same epoch.
type Arrears struct {
	unpaid []*record.Debt
	later  *debtLink
}

// Arrears returns those from now on.
func (as *Accounts) Arrears() Arrears { return Arrears{slices.Clone(as.shared.unpaid), as.shared.next} }

// All returns them, oldest first. The copy must be locked, but the debts never change.
func (a *Arrears) All() []*record.Debt {
	for ; a.later.next != nil; a.later = a.later.next {
		a.unpaid = append(a.unpaid, &a.later.debt)
	}
	return a.unpaid
}
