package ledger

import (
	"sync/atomic"
	"time"

	"example.com/baton/internal/platform/host"
	"example.com/baton/internal/platform/loop"
	"example.com/baton/internal/storage/record"
	"example.com/baton/internal/storage/store"
)

// Desk is an active's part in transactions, for one epoch: its Locks as a lender, and its Accounts as a home.
type Desk struct {
	Locks
	Accounts
	// Recovery is the LastLoss of its log.
	Recovery record.BranchID
}

// Wake has the copy post a waker, which may be nil, once its lock is free.
type Wake func(loop.Waker)

// NewDesk returns that of an active whose log has that book.
func NewDesk(b *Book, attempts Attempts, wake Wake, memory *atomic.Int64, now host.Instant) *Desk {
	d := &Desk{
		Locks: Locks{
			wake: wake, memory: memory, held: store.Held{}, sharings: map[string]*sharing{},
			byIndex: map[record.Index]*lock{}, lines: map[string][]*Borrower{}, called: map[loop.Waker]bool{},
			stakes: stakes{byAge: map[uint64]*Stake{}, byKey: map[string][]*Stake{}},
		},
		Accounts: Accounts{
			Attempts: attempts, book: b, wake: wake, unpaid: map[record.Index]*repayment{},
			shared: sharedDebts{next: new(debtLink), latest: map[record.PartitionID]record.LoanName{}},
		},
	}
	open := b.At(lastIndex)
	for _, loan := range open.Loans {
		d.lock(loan, now).doubt()
	}
	for _, debt := range open.Debts {
		d.owe(debt)
	}
	return d
}

// Note takes the tie of record i, which the active has just logged, and its book has taken.
func (d *Desk) Note(i record.Index, tie record.Tie, now host.Instant) {
	switch tie.Role() {
	case record.Lends:
		d.lock(d.book.loans.open(i).item, now)
	case record.Commits:
		debt := &d.book.debts.open(i).item
		d.owe(*debt)
		d.shared.add(debt)
	case record.Returns:
		d.unlock(tie.Return().Loan, now)
	case record.Settles:
	}
}

// Idle reports that nothing is left to do until the next loan, stake or commit.
func (d *Desk) Idle() bool {
	return len(d.byIndex)+len(d.stakes.byAge)+len(d.unpaid)+len(d.repaid) == 0
}

// Close wakes all who wait, at the end of the epoch.
func (d *Desk) Close() {
	d.Locks.dismiss()
	d.Accounts.dismiss()
}

// Survey is what is open at some desks.
type Survey struct {
	Loans, Debts int
	Waiters      int           // the transactions that wait for those loans
	OldestLoan   time.Duration // counted from no earlier than its active's epoch
}

// AddTo adds the desk to a survey.
func (d *Desk) AddTo(s *Survey, now host.Instant) {
	s.Loans, s.Debts = s.Loans+len(d.byIndex), s.Debts+len(d.unpaid)
	for _, l := range d.byIndex {
		s.OldestLoan = max(s.OldestLoan, now.Sub(l.since))
	}
	for _, line := range d.lines {
		s.Waiters += len(line)
	}
}
