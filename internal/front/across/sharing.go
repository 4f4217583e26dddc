package across

// A loan lasts for two syncs, so a key that many transactions borrow would serve only a few hundred a second. From format
// level 5 on, the transactions of one home share such a key, and so share their syncs as plain writes do.
//
// The lender tries no command for a shared loan, since its values may lack the changes of commits that it has yet to hear
// of. It sends the values, and lists the loans that are open on their keys. The home brings the values up to date with
// its own debts: those of the listed loans, and of later ones. So its log alone orders the transactions, whatever the
// order of their loans. Each debt names the loan of the one before, and the lender takes the returns in that order.
//
// Only a loan that meets contention is shared, and only if its values are small. A key that is due closes to newcomers, or
// it would never expire. ledger/sharing.go says when others get their turn.

import (
	"errors"
	"slices"

	"example.com/baton/internal/replica/ledger"
	"example.com/baton/internal/replica/partition"
	"example.com/baton/internal/storage/record"
	"example.com/baton/internal/storage/store"
)

const (
	// leastSharedBytes is what each lender may send for a shared loan, however many lenders there are.
	leastSharedBytes = 1 << 10
	// quickSharedBytes takes the place of quickBytes, and leaves room for the changes that the values lack.
	quickSharedBytes = 4 * quickBytes
)

// sharedBytes returns how large a lender's values may be for its loan to be shared, or 0 if it is not to be.
func (t *transaction) sharedBytes(s *share) int {
	if !t.mayShare || t.reads() || t.cannotTravel || len(s.watches) > 0 {
		return 0
	}
	return max(quickBytes/len(t.lenders), leastSharedBytes)
}

// wish settles whether the loan is to be shared.
func (l *lending) wish(t *partition.Txn, desk *ledger.Desk) *ledger.Stake {
	keys := l.locked()
	wish := &ledger.Stake{Attempt: l.attempt, Age: l.age, Keys: keys, Use: ledger.Borrows}
	if l.sharedBytes > 0 && !l.contended {
		l.contended = desk.AnyLent(keys) || desk.Staked(wish).Exists()
	}
	l.grant.shares = l.contended && l.sharedBytes > 0 && t.Tx.MayShare(keys, l.sharedBytes)
	if l.grant.shares {
		wish.Use = ledger.Shares
	}
	return wish
}

// loanBefore returns any that stands in the way of a wish.
func (r *runner) loanBefore(desk *ledger.Desk, wish *ledger.Stake) ledger.Obstacle {
	if wish.Use != ledger.Shares {
		r.place.Sharer = record.Attempt{}
		return desk.Obstacle(wish.Keys, r.Request.Now)
	}
	r.place.Sharer = wish.Attempt
	return desk.ObstacleToSharing(wish.Keys, wish.Attempt, r.Request.Now)
}

// hasShared reports whether any of the attempt's loans is shared.
func (a *attempt) hasShared() bool {
	return slices.ContainsFunc(a.loans, func(b borrowing) bool { return b.isShared() })
}

func (b *borrowing) isShared() bool { return b.shares && b.ruling == lent }

func (b *borrowing) byValue() bool { return len(b.guests()) > 0 }

// removes reports whether the lender has tried the removal for a move.
func (b *borrowing) removes() bool { return b.standsIn && !b.isShared() }

// guests returns the keys whose values the lender has sent.
func (b *borrowing) guests() [][]byte {
	if b.isShared() {
		return b.keys
	}
	return b.travelling
}

// followDebts notes which debts the commit comes after, and reports whether it knows them all. It does not once the home
// has had a new epoch.
func (d *decision) followDebts(t *partition.Txn, desk *ledger.Desk) (known bool) {
	a := d.attempt
	if !a.hasShared() {
		return true
	}
	if a.Epoch != t.Epoch() {
		return false
	}
	d.earlier = a.arrears.All()
	for i := range a.loans {
		if b := &a.loans[i]; b.isShared() {
			b.after = desk.LatestShared(b.partition)
		}
	}
	return true
}

// catchUp gives each shared loan the changes that its values lack, and returns their size.
func (d *decision) catchUp() (bytes int) {
	if len(d.earlier) == 0 {
		return 0
	}
	lags := map[record.PartitionID]*lag{}
	for i := range d.attempt.loans {
		if b := &d.attempt.loans[i]; b.isShared() {
			lags[b.partition] = newLag(b)
		}
	}
	for _, debt := range slices.Backward(d.earlier) {
		for i := range debt.Shares {
			if l := lags[debt.Shares[i].Lender]; l != nil {
				l.add(&debt.Shares[i])
			}
		}
	}
	for i := range d.attempt.loans {
		if b := &d.attempt.loans[i]; b.isShared() {
			slices.Reverse(lags[b.partition].changes)
			b.missed = slices.Concat(lags[b.partition].changes...)
			bytes += len(b.missed)
		}
	}
	return bytes
}

// A lag collects the changes that a loan's values lack, newest first, back to one that replaces the whole key.
type lag struct {
	*borrowing
	stale   map[string]bool // the keys that have had no such change
	changes [][]byte
	share   [][]byte // the changes that it is looking through
}

func newLag(b *borrowing) *lag {
	l := &lag{borrowing: b, stale: map[string]bool{}}
	for _, key := range b.keys {
		l.stale[string(key)] = true
	}
	return l
}

// add takes an earlier debt's share. A loan of another epoch never overlaps with this one.
func (l *lag) add(s *record.Share) {
	if len(l.stale) == 0 || s.Recovery != l.recovery || s.Epoch != l.loan.Epoch {
		return
	}
	if _, wasOpen := slices.BinarySearch(l.sharers, s.Loan); !wasOpen && s.Loan < l.loan.Index {
		return
	}
	l.share = l.share[:0]
	for _, raw := range record.Changes(s.Changes) {
		l.share = append(l.share, raw)
	}
	for _, raw := range slices.Backward(l.share) {
		var c record.Change // which is no Rename, since a guest never has one
		if _, _ = c.Cut(raw); !l.stale[string(c.Key)] {
			continue
		}
		if l.changes = append(l.changes, raw); c.Op == record.Put || c.Op == record.Delete {
			delete(l.stale, string(c.Key))
		}
	}
}

// enact makes a return's changes. A forced recovery at either end may have given up an earlier transaction on whose
// changes they build. Then this one is torn too, which is better than a key that stays locked for ever.
func (k *taking) enact(tx *store.Tx) error {
	err := tx.Enact(k.changes)
	if err == nil || !k.recovered || errors.Is(err, store.ErrNoRoom) {
		return err
	}
	k.Env.Log.Error("a recovery has torn a transaction, whose changes are dropped", "partition", k.copy.ID(), "error", err)
	tx.TakeBack()
	return nil
}
