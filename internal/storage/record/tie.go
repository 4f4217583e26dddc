package record

import (
	"encoding/binary"
	"slices"
)

// A transaction across partitions leaves records in several logs, and a Tie in each says what part it plays. One
// partition is its home, and the others are lenders. Package across has the protocol.
//
//	| header | changes | tie | length of the tie: 4 | mail, if any | outcome, if any |
//
// The record is of KindChanges, with hasTie set in its kind.

const (
	hasTie = 0x20
	// hasShared is set in the role of a debt that has a shared loan. That needs format level 5.
	hasShared = 0x80
)

// Role is the part that a record plays in a transaction.
type Role uint8

// The roles, in the order in which a transaction has them.
const (
	Lends   Role = iota + 1 // a lender locks keys. The record has no changes.
	Commits                 // the home decides. The record has the home's changes, and the tie has the lenders'.
	Returns                 // a lender ends a loan. The record has its share of the changes.
	Settles                 // the home forgets debts whose returns are all saved. The record has no changes.
)

// Attempt names one try at a transaction. At most one of a transaction's attempts commits.
type Attempt struct {
	_     struct{} `cbor:",toarray"`
	Home  PartitionID
	Epoch Epoch  // of the home's active that began it
	ID    uint64 // random
	// Recovery is the LastLoss of the home's log.
	Recovery BranchID
}

// HasHomeOf reports whether two attempts were begun by one home, in one epoch.
func (a Attempt) HasHomeOf(b Attempt) bool {
	return a.Home == b.Home && a.Epoch == b.Epoch && a.Recovery == b.Recovery
}

// Loan locks some of a partition's keys for an attempt. Its name is the attempt and the index, since a repeated request
// can open a second loan for one attempt.
type Loan struct {
	Attempt Attempt
	Index   Index  // of its record, which does not store it
	Age     uint64 // lower for a transaction that began earlier
	Keys    [][]byte
}

// LoanName is a loan in some lender's log. Its zero value is none.
type LoanName struct {
	_       struct{} `cbor:",toarray"`
	Attempt uint64   // its ID
	Index   Index
}

// Share is one lender's part of a debt.
type Share struct {
	Lender  PartitionID
	Epoch   Epoch // in which the loan was saved
	Loan    Index
	Changes []byte
	// Recovery is the LastLoss of the lender's log.
	Recovery BranchID
	// Shared says that other loans may have the same keys. The lender then takes the changes only once After has ended.
	Shared bool     `cbor:",omitempty"`
	After  LoanName `cbor:",omitzero"`
}

// Debt is what a commit owes its lenders.
type Debt struct {
	Attempt Attempt
	Index   Index     // of its record, which does not store it
	TimeMs  int64     // likewise
	Request RequestID // of that record's outcome, or 0
	// HomeChanged says that the record has changes of its own.
	HomeChanged bool
	Shares      []Share
}

// IsShared reports whether any of its loans is.
func (d *Debt) IsShared() bool {
	return slices.ContainsFunc(d.Shares, func(s Share) bool { return s.Shared })
}

// Changed lists the partitions in which the transaction changes keys, in order.
func (d *Debt) Changed() (all []PartitionID) {
	if d.HomeChanged {
		all = append(all, d.Attempt.Home)
	}
	for _, s := range d.Shares {
		if len(s.Changes) > 0 {
			all = append(all, s.Lender)
		}
	}
	slices.Sort(all)
	return all
}

// Return ends a loan.
type Return struct {
	Attempt Attempt
	Loan    Index
	Commit  Index      // in the home's log, or 0 if the loan was void
	Changed Partitions // as Debt.Changed gives them
}

// Partitions is a list of uvarints. It may have thousands, in each of as many records, and few readers want it.
type Partitions []byte

// PartitionsOf encodes some.
func PartitionsOf(all []PartitionID) (ps Partitions) {
	for _, p := range all {
		ps = AppendNumbers(ps, uint64(p))
	}
	return ps
}

// All decodes them.
func (ps Partitions) All() (all []PartitionID) {
	for f := (Fields{Rest: ps}); len(f.Rest) > 0; {
		all = append(all, PartitionID(f.Number()))
	}
	return all
}

func (ps Partitions) areSeveral() bool {
	f := Fields{Rest: ps}
	f.Number()
	return len(f.Rest) > 0
}

// Tie is one encoded: its role, and then uvarints and elements.
//
//	Lends    | attempt | age | key… |
//	Commits  | attempt | (lender | recovery | epoch | loan | changes)… |
//	Returns  | attempt | loan | commit | changed partition… |
//	Settles  | index of a commit… |
//
// With hasShared, each lender's changes are followed by 0, or if its loan is shared by | 1 | the loan that it is after |.
type Tie []byte

// Role says which of its decoders to call.
func (t Tie) Role() Role { return Role(t[0] &^ hasShared) }

// Append appends | home | recovery | epoch | id |.
func (a Attempt) Append(b []byte) []byte {
	return AppendNumbers(b, uint64(a.Home), uint64(a.Recovery), uint64(a.Epoch), a.ID)
}

// Attempt undoes Attempt.Append.
func (f *Fields) Attempt() Attempt {
	return Attempt{Home: PartitionID(f.Number()), Recovery: BranchID(f.Number()), Epoch: Epoch(f.Number()), ID: f.Number()}
}

// Append appends | attempt | index |.
func (n LoanName) Append(b []byte) []byte { return AppendNumbers(b, n.Attempt, uint64(n.Index)) }

// LoanName undoes LoanName.Append.
func (f *Fields) LoanName() LoanName { return LoanName{Attempt: f.Number(), Index: Index(f.Number())} }

// Tie encodes the loan.
func (l *Loan) Tie() Tie {
	b := AppendNumbers(l.Attempt.Append(startTie(Lends)), l.Age)
	for _, key := range l.Keys {
		b = AppendElement(b, key)
	}
	return b
}

// Tie encodes the debt.
func (d *Debt) Tie() Tie {
	b, shared := d.Attempt.Append(startTie(Commits)), d.IsShared()
	if shared {
		b[0] |= hasShared
	}
	for _, s := range d.Shares {
		b = appendInParts(AppendNumbers(b, uint64(s.Lender), uint64(s.Recovery), uint64(s.Epoch), uint64(s.Loan), uint64(len(s.Changes))), s.Changes)
		if s.Shared {
			b = s.After.Append(AppendNumbers(b, 1))
		} else if shared {
			b = AppendNumbers(b, 0)
		}
	}
	return b
}

// Tie encodes the return.
func (r *Return) Tie() Tie {
	b := AppendNumbers(r.Attempt.Append(startTie(Returns)), uint64(r.Loan), uint64(r.Commit))
	return append(b, r.Changed...)
}

// Settlement returns the tie that settles the debts of some commits, which must be in order.
func Settlement(commits []Index) Tie {
	b := startTie(Settles)
	for _, i := range commits {
		b = AppendNumbers(b, uint64(i))
	}
	return b
}

func startTie(role Role) []byte { return append(make([]byte, 0, 96), byte(role)) }

// Loan decodes a tie that Lends, and shares its memory. Its record's index is i.
func (t Tie) Loan(i Index) Loan { return (&Fields{Rest: t[1:]}).loan(i) }

func (f *Fields) loan(i Index) Loan {
	l := Loan{Attempt: f.Attempt(), Index: i, Age: f.Number()}
	for len(f.Rest) > 0 {
		l.Keys = append(l.Keys, f.Element())
	}
	return l
}

// Debt decodes the tie of record i, which Commits, and shares its memory.
func (r Record) Debt(i Index) Debt {
	tie := r.Tie()
	d := (&Fields{Rest: tie[1:]}).debt(tie[0]&hasShared != 0)
	d.Index, d.TimeMs, d.HomeChanged = i, r.TimeMs(), len(r.Body()) > 0
	if r.HasOutcome() {
		d.Request = r.Outcome().ID
	}
	return d
}

func (f *Fields) debt(shared bool) Debt {
	d := Debt{Attempt: f.Attempt()}
	for len(f.Rest) > 0 {
		s := Share{Lender: PartitionID(f.Number()), Recovery: BranchID(f.Number()), Epoch: Epoch(f.Number()), Loan: Index(f.Number()), Changes: f.Element()}
		if shared && f.Number() == 1 {
			s.Shared, s.After = true, f.LoanName()
		}
		d.Shares = append(d.Shares, s)
	}
	return d
}

// Return decodes a tie that Returns, and shares its memory.
func (t Tie) Return() Return { return (&Fields{Rest: t[1:]}).loanReturn() }

func (f *Fields) loanReturn() Return {
	r := Return{Attempt: f.Attempt(), Loan: Index(f.Number()), Commit: Index(f.Number())}
	if n := len(f.Rest); n > 0 && f.Rest[n-1] >= 0x80 { // its last number is cut short
		f.Err = ErrMalformed
	} else if n > 0 {
		r.Changed = f.Rest
	}
	return r
}

// Settled decodes a tie that Settles.
func (t Tie) Settled() []Index { return (&Fields{Rest: t[1:]}).settled() }

func (f *Fields) settled() (commits []Index) {
	for len(f.Rest) > 0 {
		commits = append(commits, Index(f.Number()))
	}
	return commits
}

// Valid reports whether bytes from outside the process are a tie.
func (t Tie) Valid() bool {
	if len(t) == 0 {
		return false
	}
	f := Fields{Rest: t[1:]}
	switch Role(t[0]) {
	case Lends:
		f.loan(0)
	case Commits, Commits | hasShared:
		f.debt(t[0]&hasShared != 0)
	case Returns:
		f.loanReturn()
	case Settles:
		f.settled()
	default:
		return false
	}
	return f.Err == nil
}

// Append follows a record's changes with the tie. MarkTie must follow Finish.
func (t Tie) Append(b []byte) []byte {
	return binary.LittleEndian.AppendUint32(appendInParts(b, t), uint32(len(t)))
}

// MarkTie says in a finished record's header that it has a tie.
func (r Record) MarkTie() { r[4] |= hasTie }

// HasTie reports whether the record has a tie.
func (r Record) HasTie() bool { return r[4]&hasTie != 0 }

// Tie returns the record's, which shares its memory.
func (r Record) Tie() Tie {
	end := r.tieEnd()
	return Tie(r[r.tieStart(end) : end-4])
}

// tieEnd is where the record's mail or outcome begins, or else its length.
func (r Record) tieEnd() int {
	end := r.outcomeStart()
	if r.HasMail() {
		return r.mailStart(end)
	}
	return end
}

func (r Record) tieStart(end int) int { return end - 4 - int(binary.LittleEndian.Uint32(r[end-4:])) }

// tieIsWhole assumes that the mail and the outcome are.
func (r Record) tieIsWhole() bool {
	return !r.HasTie() || r.Kind() == KindChanges && r.tieStart(r.tieEnd()) >= HeaderBytes && r.Tie().Valid()
}

// Ledger is a log's open loans and unsettled debts as of some record, oldest first. Snapshots hold it.
type Ledger struct {
	Loans []Loan `cbor:",omitempty"`
	Debts []Debt `cbor:",omitempty"`
	// Needs outlives the history, so that a forced recovery can always tell whether it tears a transaction.
	Needs Needs `cbor:",omitempty"`
}

// Empty reports whether it holds nothing.
func (l *Ledger) Empty() bool { return len(l.Loans)+len(l.Debts)+len(l.Needs) == 0 }

// Advance takes the ledger past record i. It keeps none of the record's memory.
func (l *Ledger) Advance(i Index, r Record) {
	if !r.HasTie() {
		return
	}
	switch tie := r.Tie(); tie.Role() {
	case Lends:
		l.Loans = append(l.Loans, slices.Clone(tie).Loan(i))
	case Commits:
		l.Debts = append(l.Debts, r.Debt(i).Clone())
		l.Needs.Raise(l.Debts[len(l.Debts)-1].Needs()...)
	case Returns:
		back := tie.Return()
		l.Needs.Raise(back.Needs(r)...)
		l.Loans = slices.DeleteFunc(l.Loans, func(loan Loan) bool { return loan.Index == back.Loan })
	case Settles:
		settled := tie.Settled()
		l.Debts = slices.DeleteFunc(l.Debts, func(d Debt) bool {
			_, found := slices.BinarySearch(settled, d.Index)
			return found
		})
	}
}

// Clone gives a debt that has just been decoded memory of its own.
func (d Debt) Clone() Debt {
	for i := range d.Shares {
		d.Shares[i].Changes = appendInParts(nil, d.Shares[i].Changes)
	}
	return d
}

// Fields reads uvarints and elements, one after another. After an error it gives zeros, and has nothing left.
type Fields struct {
	Rest []byte
	Err  error
}

// AppendNumbers appends uvarints.
func AppendNumbers(b []byte, numbers ...uint64) []byte {
	for _, n := range numbers {
		b = binary.AppendUvarint(b, n)
	}
	return b
}

// Number reads a uvarint.
func (f *Fields) Number() (n uint64) {
	if f.Err == nil {
		n, f.Rest, f.Err = cutUvarint(f.Rest)
	}
	return n
}

// Element reads what AppendElement wrote, and shares its memory.
func (f *Fields) Element() (e []byte) {
	if f.Err == nil {
		e, f.Rest, f.Err = CutElement(f.Rest)
	}
	return e
}
