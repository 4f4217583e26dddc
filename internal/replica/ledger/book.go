// Package ledger keeps what one copy of a partition knows of transactions across partitions. A Book follows the log on
// every copy, and a Desk has what only an active knows, for one epoch. Package across has the protocol.
//
// Nothing here takes a lock, reads a clock or wakes anybody. The copy's lock guards it all.
package ledger

import (
	"cmp"
	"slices"
	"sync/atomic"

	"example.com/baton/internal/storage/record"
)

// entryBytes is about the memory of a loan or a debt, without its keys and changes.
const entryBytes = 200

// Book is a log's loans and debts. It keeps each until a saved record has ended it, so that a cut can bring it back.
type Book struct {
	// Memory is the node's total, to which the book adds its own.
	Memory *atomic.Int64

	loans entries[record.Loan]
	debts entries[record.Debt]
	needs needs
}

type entry[T any] struct {
	item    T
	index   record.Index
	endedIn record.Index // or 0
	bytes   int64
}

func (e *entry[T]) endedBy(i record.Index) bool { return e.endedIn != 0 && e.endedIn <= i }

type entries[T any] struct {
	all      []entry[T]   // oldest first
	firstEnd record.Index // the earliest record that ends one of them, or 0
}

// open returns the entry of record i, unless there is none or it has ended.
func (es *entries[T]) open(i record.Index) *entry[T] {
	n, found := slices.BinarySearchFunc(es.all, i, func(e entry[T], i record.Index) int { return cmp.Compare(e.index, i) })
	if !found || es.all[n].endedIn != 0 {
		return nil
	}
	return &es.all[n]
}

func (es *entries[T]) end(i, in record.Index) {
	if e := es.open(i); e != nil {
		e.endedIn, es.firstEnd = in, cmp.Or(es.firstEnd, in)
	}
}

// keep leaves those that were open at some time from one record through another, and returns the bytes that it frees.
func (es *entries[T]) keep(from, through record.Index) (freed int64) {
	kept := es.all[:0]
	es.firstEnd = 0
	for _, e := range es.all {
		if e.index > through || e.endedBy(from) {
			freed += e.bytes
			continue
		}
		if e.endedBy(through) {
			es.firstEnd = min(e.endedIn, cmp.Or(es.firstEnd, e.endedIn))
		} else {
			e.endedIn = 0
		}
		kept = append(kept, e)
	}
	clear(es.all[len(kept):])
	if es.all = kept; len(kept) == 0 && cap(kept) > 8 {
		es.all = nil
	}
	return freed
}

func (es *entries[T]) save(saved record.Index) (freed int64) {
	if es.firstEnd == 0 || es.firstEnd > saved {
		return 0
	}
	return es.keep(saved, lastIndex)
}

func (es *entries[T]) at(i record.Index) (items []T) {
	for _, e := range es.all {
		if e.index <= i && !e.endedBy(i) {
			items = append(items, e.item)
		}
	}
	return items
}

const lastIndex = ^record.Index(0)

// Note takes record i, which has a tie and has just been appended.
func (b *Book) Note(i record.Index, r record.Record) {
	switch tie := r.Tie(); tie.Role() {
	case record.Lends:
		b.addLoan(slices.Clone(tie).Loan(i))
	case record.Commits:
		debt := r.Debt(i).Clone()
		b.addDebt(debt)
		b.needs.note(i, debt.Needs())
	case record.Returns:
		back := tie.Return()
		b.loans.end(back.Loan, i)
		b.needs.note(i, back.Needs(r))
	case record.Settles:
		for _, commit := range tie.Settled() {
			b.debts.end(commit, i)
		}
	}
}

func (b *Book) addLoan(l record.Loan) {
	bytes := int64(entryBytes)
	for _, key := range l.Keys {
		bytes += int64(len(key)) + 24
	}
	b.loans.all = append(b.loans.all, entry[record.Loan]{item: l, index: l.Index, bytes: bytes})
	b.Memory.Add(bytes)
}

func (b *Book) addDebt(d record.Debt) {
	bytes := int64(entryBytes)
	for _, s := range d.Shares {
		bytes += int64(len(s.Changes)) + 48
	}
	b.debts.all = append(b.debts.all, entry[record.Debt]{item: d, index: d.Index, bytes: bytes})
	b.Memory.Add(bytes)
}

func (b *Book) free(bytes int64) {
	if bytes != 0 {
		b.Memory.Add(-bytes)
	}
}

// Cut forgets the records after keep, which are unsaved.
func (b *Book) Cut(keep record.Index) {
	b.free(b.loans.keep(0, keep) + b.debts.keep(0, keep))
	b.needs.cut(keep)
}

// Save forgets what the records up to the saved point have ended.
func (b *Book) Save(saved record.Index) {
	b.needs.save(saved)
	if b.loans.firstEnd|b.debts.firstEnd != 0 {
		b.free(b.loans.save(saved) + b.debts.save(saved))
	}
}

// At returns the ledger as of a record at or after the saved point.
func (b *Book) At(i record.Index) record.Ledger {
	return record.Ledger{Loans: b.loans.at(i), Debts: b.debts.at(i), Needs: b.needs.at(i)}
}

// Reset replaces all by a snapshot's ledger.
func (b *Book) Reset(l record.Ledger) {
	b.Cut(0)
	b.needs = needs{saved: slices.Clone(l.Needs)}
	for _, loan := range l.Loans {
		b.addLoan(loan)
	}
	for _, debt := range l.Debts {
		b.addDebt(debt)
	}
}

// Empty reports that it holds no loan or debt.
func (b *Book) Empty() bool { return len(b.loans.all)+len(b.debts.all) == 0 }

// Stored describes the ledger in a snapshot, which holds names and values that may since have been deleted.
type Stored struct {
	entries int
	timeMs  int64 // that none of them is older than
}

// StoredOf describes the ledger of a snapshot that was taken at a time.
func StoredOf(l record.Ledger, timeMs int64) Stored {
	if len(l.Debts) > 0 {
		timeMs = l.Debts[0].TimeMs
	}
	return Stored{len(l.Loans) + len(l.Debts), timeMs}
}

// StaleMs is the time of the ledger in the snapshot of record i, if a new snapshot would lack any of it, and else 0.
func (b *Book) StaleMs(s Stored, i record.Index) int64 {
	if s.entries > 0 && b.loans.through(i)+b.debts.through(i) < s.entries {
		return s.timeMs
	}
	return 0
}

func (es *entries[T]) through(i record.Index) int {
	n, _ := slices.BinarySearchFunc(es.all, i+1, func(e entry[T], i record.Index) int { return cmp.Compare(e.index, i) })
	return n
}
