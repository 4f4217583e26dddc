package backup

import (
	"errors"
	"fmt"
	"slices"

	"example.com/baton/internal/storage/history"
	"example.com/baton/internal/storage/record"
)

// Places in the logs are closed if each commit in them has its loans, each return its commit, and each settlement its
// returns. A cluster that is restored to such places finishes or voids every transaction across partitions by itself.
//
// A mark is always closed. Places that are chosen by time need not be, since clocks differ, and so are stepped back.

// A cause is a record in another log that must precede one in this.
type cause struct {
	partition record.PartitionID
	index     record.Index
	returned  bool // the record is a loan, and what must precede is its end
}

// An effect is a record that has one.
type effect struct {
	index record.Index
	cause
}

// A tail is what one partition's place depends on. It lists the effects since a little before the moment.
// Of the earlier ones it keeps only the highest of each kind, so that memory does not grow with the history.
type tail struct {
	last     record.Index // the place
	firm     record.Index // which it cannot step back past
	effects  []effect
	earlier  map[cause]record.Index   // by partition and kind
	loans    []record.Loan            // that were open before it stepped back
	returned map[record.Index]loanEnd // by loan, for those that ended after firm

	// Trimmed records leave no effects. These show where that matters.
	debts    []record.Debt // that were open before it stepped back
	repaid   []cause       // the commits whose changes its open loans get after the place
	atTheGap bool          // the next records are trimmed, and may be from before the moment
}

type loanEnd struct {
	index record.Index
	home  record.PartitionID
}

func newTail(base *history.Base) *tail {
	return &tail{last: base.Index, firm: base.Index, earlier: map[cause]record.Index{}, returned: map[record.Index]loanEnd{}}
}

// note takes record i, and the ledger before it.
func (t *tail) note(i record.Index, r record.Record, ledger *record.Ledger, recent bool) {
	recent = recent || t.last > t.firm // even if the clocks were set back since
	if t.last = i; !recent {
		t.firm = i
	}
	if !r.HasTie() {
		return
	}
	switch tie := r.Tie(); tie.Role() {
	case record.Commits:
		t.noteShares(i, r.Debt(i).Shares, false)
	case record.Returns:
		back := tie.Return()
		if back.Commit != 0 {
			t.add(effect{i, cause{back.Attempt.Home, back.Commit, false}})
		}
		if recent {
			t.returned[back.Loan] = loanEnd{i, back.Attempt.Home}
		}
	case record.Settles:
		settled := tie.Settled()
		for _, debt := range ledger.Debts {
			if _, found := slices.BinarySearch(settled, debt.Index); found {
				t.noteShares(i, debt.Shares, true)
			}
		}
	}
}

func (t *tail) noteShares(i record.Index, shares []record.Share, returned bool) {
	for _, share := range shares {
		t.add(effect{i, cause{share.Lender, share.Loan, returned}})
	}
}

func (t *tail) add(e effect) {
	if e.index > t.firm {
		t.effects = append(t.effects, e)
		return
	}
	kind := cause{partition: e.partition, returned: e.returned}
	t.earlier[kind] = max(t.earlier[kind], e.cause.index)
}

// has reports whether a cause is within the place.
func (t *tail) has(c cause) bool {
	return c.index <= t.last && (!c.returned || t.returned[c.index].index <= t.last &&
		!slices.ContainsFunc(t.loans, func(l record.Loan) bool { return l.Index == c.index }))
}

// hasAll is has for every cause up to one, of the effects in one partition.
func (t *tail) hasAll(c cause, effects record.PartitionID) bool {
	if c.index > t.last || !c.returned {
		return c.index <= t.last
	}
	for loan, end := range t.returned {
		if loan <= c.index && end.index > t.last && end.home == effects {
			return false
		}
	}
	return !slices.ContainsFunc(t.loans, func(l record.Loan) bool { return l.Index <= c.index && l.Attempt.Home == effects })
}

var errNotClosed = errors.New("transactions across partitions cannot all be made whole near that moment: choose another")

// stepBack moves the places back as little as makes them closed, and returns the partitions whose places moved.
func stepBack(tails map[int]*tail) (moved map[int]record.Index, _ error) {
	moved = map[int]record.Index{}
	unused := new(tail)
	at := func(p record.PartitionID) *tail {
		if t := tails[int(p)]; t != nil {
			return t
		}
		return unused
	}
	for again := true; again; {
		again = false
		for p, t := range tails {
			if i := slices.IndexFunc(t.effects, func(e effect) bool { return e.index <= t.last && !at(e.partition).has(e.cause) }); i >= 0 {
				if other := t.effects[i].partition; at(other).atTheGap { // it would give up changes for want of a record, and not for its time
					return nil, fmt.Errorf("partitions %d and %d: %w", p, other, errNotClosed)
				}
				t.last, t.effects, again = t.effects[i].index-1, t.effects[:i], true
				moved[p] = t.last
			}
		}
	}
	for p, t := range tails {
		for kind, highest := range t.earlier {
			if !at(kind.partition).hasAll(cause{kind.partition, highest, kind.returned}, record.PartitionID(p)) {
				return nil, fmt.Errorf("partitions %d and %d: %w", p, kind.partition, errNotClosed)
			}
		}
	}
	return moved, nil
}

// checkPlaces fails if the final places are not those that stepBack chose, or if one has a commit whose settlement
// was trimmed, and a lender's lacks the return. Nobody would pay that debt.
func checkPlaces(tails map[int]*tail, stops map[int]record.Index) error {
	for p, t := range tails {
		if stop, moved := stops[p]; moved && t.last != stop {
			return fmt.Errorf("partition %d: %w", p, errNotClosed)
		}
		for _, commit := range t.repaid {
			home := tails[int(commit.partition)]
			if home != nil && commit.index <= home.last && !slices.ContainsFunc(home.debts, func(d record.Debt) bool { return d.Index == commit.index }) {
				return fmt.Errorf("partitions %d and %d: %w", p, commit.partition, errNotClosed)
			}
		}
	}
	return nil
}
