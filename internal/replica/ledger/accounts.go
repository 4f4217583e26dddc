package ledger

import (
	"maps"
	"slices"
	"time"

	"example.com/baton/internal/platform/host"
	"example.com/baton/internal/platform/loop"
	"example.com/baton/internal/storage/record"
)

const (
	// Debts that are repaid wait for so long, or until they are so large, so that one record settles many.
	settleAfter = 200 * time.Millisecond
	settleBytes = 1 << 20
)

// Attempts has the id of each attempt that has not been ended, and its commit or else 0. An active that has the very next
// epoch too keeps them, since nobody else can have called their loans void.
type Attempts map[uint64]record.Index

// Open begins an attempt.
func (as Attempts) Open(a record.Attempt) { as[a.ID] = 0 }

// IsOpen reports whether an attempt may still commit.
func (as Attempts) IsOpen(a record.Attempt) bool {
	commit, open := as[a.ID]
	return open && commit == 0
}

// End ends an attempt. If that is known here, it returns its commit, or 0 if it has none and never will.
func (as Attempts) End(a record.Attempt) (commit record.Index, known bool) {
	commit, known = as[a.ID]
	delete(as, a.ID)
	return commit, known
}

// Accounts is an active's attempts and debts.
type Accounts struct {
	Attempts
	book   *Book
	wake   Wake
	unpaid map[record.Index]*repayment
	shared sharedDebts
	convoy convoy

	repaid      []record.Index // and not settled
	repaidBytes int64
	settleAt    host.Instant
}

type repayment struct {
	claimed bool
	waiters []loop.Waker
}

func (as *Accounts) owe(d record.Debt) {
	as.unpaid[d.Index] = &repayment{}
	if as.IsOpen(d.Attempt) {
		as.Attempts[d.Attempt.ID] = d.Index
	}
}

// Needs reports whether a loan belongs to an attempt that is open, or to a debt.
func (as *Accounts) Needs(a record.Attempt, lender record.PartitionID, loan record.Index) bool {
	isIt := func(s record.Share) bool { return s.Lender == lender && s.Loan == loan }
	return as.IsOpen(a) || as.newest(func(d *record.Debt) bool { return d.Attempt == a && slices.ContainsFunc(d.Shares, isIt) }) != 0
}

// CommitOf returns the last commit of a request id that is not settled, or 0.
func (as *Accounts) CommitOf(id record.RequestID) record.Index {
	return as.newest(func(d *record.Debt) bool { return d.Request == id })
}

func (as *Accounts) newest(is func(*record.Debt) bool) record.Index {
	for i := len(as.book.debts.all) - 1; i >= 0; i-- {
		if e := &as.book.debts.all[i]; is(&e.item) {
			return e.index
		}
	}
	return 0
}

// Claim returns the debt of a commit that is saved, unless another has claimed it. The caller must repay it.
func (as *Accounts) Claim(commit record.Index) (_ record.Debt, claimed bool) {
	r := as.unpaid[commit]
	if r == nil || r.claimed {
		return record.Debt{}, false
	}
	r.claimed = true
	return as.book.debts.open(commit).item, true
}

// ClaimAll claims the debts up to the saved point that nobody has.
func (as *Accounts) ClaimAll(saved record.Index) (debts []record.Debt) {
	var commits []record.Index
	for commit, r := range as.unpaid {
		if !r.claimed && commit <= saved {
			commits = append(commits, commit)
		}
	}
	slices.Sort(commits)
	for _, commit := range commits {
		d, _ := as.Claim(commit)
		debts = append(debts, d)
	}
	return debts
}

// Await reports whether a commit's lenders have all saved their shares. If not, w is woken when they have.
func (as *Accounts) Await(commit record.Index, w loop.Waker) (repaid bool) {
	r := as.unpaid[commit]
	if r != nil && !slices.Contains(r.waiters, w) {
		r.waiters = append(r.waiters, w)
	}
	return r == nil
}

// Repaid notes that they have.
func (as *Accounts) Repaid(commit record.Index, now host.Instant) {
	for _, w := range as.unpaid[commit].waiters {
		as.wake(w)
	}
	delete(as.unpaid, commit)
	as.shared.repaid(commit)
	if len(as.repaid) == 0 {
		as.settleAt = now.Add(settleAfter)
	}
	as.repaid, as.repaidBytes = append(as.repaid, commit), as.repaidBytes+as.book.debts.open(commit).bytes
}

// SettlementDue reports whether Settle should be called.
func (as *Accounts) SettlementDue(now host.Instant) bool {
	return len(as.repaid) > 0 && (now >= as.settleAt || as.repaidBytes >= settleBytes)
}

// Settle returns a tie for the debts that are repaid, which the caller must log.
func (as *Accounts) Settle() record.Tie {
	slices.Sort(as.repaid)
	tie := record.Settlement(as.repaid)
	as.repaid, as.repaidBytes = nil, 0
	return tie
}

func (as *Accounts) dismiss() {
	for _, commit := range slices.Sorted(maps.Keys(as.unpaid)) {
		for _, w := range as.unpaid[commit].waiters {
			as.wake(w)
		}
	}
}
