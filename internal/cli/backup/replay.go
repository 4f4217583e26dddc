package backup

import (
	"errors"
	"fmt"
	"slices"

	"example.com/baton/internal/storage/history"
	"example.com/baton/internal/storage/record"
)

// replay brings one partition from its snapshot up to a moment: it applies the records whose time of day is no later.
//
// A transaction is one record, so it is wholly in or out. Times never fall along a log, so those records are a prefix
// of it, which is a state that the partition really had. Two things can leave a moment without such a state:
//
//   - The wall clocks were set back over it, so that it came twice. That starts a branch with a larger skew.
//     There are then two such prefixes, and the operator must name one.
//   - A forced recovery or a restore lost changes, which may have been made before it. That starts a lossy branch.
type replay struct {
	base history.Base // as of the last record applied
	keys applier
	at   Moment
	// again is the branch record in which the moment is known to come again, or 0. All before that is applied.
	again record.Index

	// last, unless 0, is the record to stop at though the moment is later. tail says where that must be (closure.go).
	last record.Index
	tail *tail
	// skipped stands in for the records that had been trimmed, if any had.
	skipped      *history.Sequel
	skippedAfter record.Index

	// timeline, unless nil, is told of the changes up to the first that is left out (lull.go).
	timeline *timeline
	edge     edge

	read   record.Point
	branch record.BranchID // of the last record read
	passed bool            // some record was after the moment
	ended  int             // how many of base's loans those have ended
}

// An applier takes the changes of one record after another.
type applier interface {
	Apply(changes []byte) error
	// Accept says that a recovery has taken the keys as they are, though some changes so far may not have fitted them.
	Accept()
}

// A Moment is a time of day.
type Moment struct {
	Ms int64
	// Occurrence is First or Last, to choose if the time came more than once since the backup. Otherwise that is refused.
	Occurrence string
}

// The occurrences.
const (
	First = "first"
	Last  = "last"
)

// errComesAgain asks for the replay to be done anew, up to a record that has been passed over.
type errComesAgain struct{ index record.Index }

func (errComesAgain) Error() string {
	return "the clocks were set back over that moment, so it came twice: say which with --occurrence first or last"
}

func newReplay(base history.Base, keys applier, at Moment, again record.Index) *replay {
	base.Consumers = slices.Clone(base.Consumers)
	base.Ledger = record.Ledger{Loans: slices.Clone(base.Ledger.Loans), Debts: slices.Clone(base.Ledger.Debts), Needs: slices.Clone(base.Ledger.Needs)}
	return &replay{base: base, tail: newTail(&base), keys: keys, at: at, again: again, read: base.Point, branch: base.Branches.At(base.Index)}
}

// add takes the records after those read so far, and reports whether the later ones cannot matter.
func (r *replay) add(s *history.Sequel) (done bool, err error) {
	if _, err := s.Run.Check(); err != nil {
		return false, err
	}
	if !s.NothingLost && slices.ContainsFunc(s.Branches, func(b record.Branch) bool { return b.Lossy && r.read.Index < b.Index && b.Index < s.First }) {
		return false, errors.New("a recovery or a restore may have lost changes, and the history no longer says when")
	}
	if s.First > r.read.Index+1 {
		r.skipped, r.skippedAfter = &history.Sequel{First: s.First, Ledger: s.Ledger, LedgerAt: s.LedgerAt}, r.read.Index
	}
	r.read.Index = s.First - 1
	for rec := range s.Run.All() {
		changes := rec.Seq() != r.read.Seq || commitsChanges(rec)
		r.read = record.Point{Index: r.read.Index + 1, Seq: rec.Seq()}
		if err := r.step(rec, s); err != nil {
			return false, err
		}
		if changes && r.seeksEdge() {
			r.noteChange(stamp{rec.TimeMs(), rec.TimeMs() - s.Branches.SkewAt(r.read.Index)})
		}
	}
	r.branch = s.Branches.At(r.read.Index)
	skewMs := s.Branches.SkewAt(r.read.Index)
	mayRecur := slices.ContainsFunc(s.Branches, func(b record.Branch) bool { return b.Index > r.read.Index && b.SkewMs > skewMs })
	unsure := r.skipped != nil && r.read.Index < r.skipped.LedgerAt || r.ended < len(r.base.Ledger.Loans) || r.seeksEdge()
	r.edge.lastIn.findClock(s.Branches)
	r.edge.firstOut.findClock(s.Branches)
	r.tail.loans, r.tail.debts = r.base.Ledger.Loans, r.base.Ledger.Debts
	r.tail.atTheGap = r.skipped != nil && r.base.Index == r.skippedAfter
	return r.read.Index >= s.Saved || r.passed && !unsure && (!mayRecur || r.at.Occurrence == First), nil
}

func commitsChanges(rec record.Record) bool {
	return rec.HasTie() && rec.Tie().Role() == record.Commits &&
		slices.ContainsFunc(rec.Debt(0).Shares, func(s record.Share) bool { return len(s.Changes) > 0 })
}

func (r *replay) seeksEdge() bool { return r.timeline != nil && r.edge.firstOut.index == 0 }

// noteChange is for the last record read.
func (r *replay) noteChange(at stamp) {
	if at != r.edge.lastIn.stamp {
		r.timeline.add(at)
	}
	if r.base.Index == r.read.Index {
		r.edge.lastIn = change{stamp: at, index: r.read.Index}
	} else {
		r.edge.firstOut = change{stamp: at, index: r.read.Index}
	}
}

func (r *replay) step(rec record.Record, s *history.Sequel) error {
	i, branches := r.read.Index, s.Branches
	if r.last != 0 && i > r.last {
		return r.passOver(rec)
	}
	after := rec.TimeMs()-branches.SkewAt(i) > r.at.Ms
	if passed := r.passed || rec.TimeMs()-branches.SkewAt(i-1) > r.at.Ms; passed && !after && i > r.again {
		if r.at.Occurrence != First {
			return errComesAgain{i}
		}
		after = true
	}
	switch {
	case i <= r.again:
	case after && !r.passed && rec.Kind() == record.KindBranch && rec.Branch(i).Lossy && !s.NothingLost:
		return fmt.Errorf("a recovery or a restore may have lost changes that were made between %s and %s: choose a moment outside that",
			FormatTime(timeOfDay(&r.base)), FormatTime(rec.TimeMs()-branches.SkewAt(i)))
	case after:
		return r.passOver(rec)
	}
	if r.skipped != nil && r.base.Index < r.skipped.First {
		r.base.Ledger, r.tail.firm = r.skipped.Ledger, i
		for _, debt := range r.base.Ledger.Debts {
			r.tail.noteShares(debt.Index, debt.Shares, false)
		}
	}
	r.tail.note(i, rec, &r.base.Ledger, i > r.tail.firm && rec.TimeMs()-branches.SkewAt(i) > r.at.Ms-history.ClockMargin.Milliseconds())
	return advance(&r.base, r.keys, i, rec, branches)
}

// passOver leaves out a record. That fails if it ends a loan or a debt of which nothing else is left.
func (r *replay) passOver(rec record.Record) error {
	r.passed = true
	if rec.HasTie() && rec.Tie().Role() == record.Returns {
		r.noteLateReturn(rec)
	}
	s := r.skipped
	if s == nil || r.base.Index < s.First || r.read.Index > s.LedgerAt || !rec.HasTie() {
		return nil
	}
	if tie := rec.Tie(); tie.Role() == record.Returns && tie.Return().Loan < s.First ||
		tie.Role() == record.Settles && slices.ContainsFunc(tie.Settled(), func(i record.Index) bool { return i < s.First }) {
		return errNotClosed
	}
	return nil
}

func (r *replay) noteLateReturn(rec record.Record) {
	back := rec.Tie().Return()
	if !slices.ContainsFunc(r.base.Ledger.Loans, func(l record.Loan) bool { return l.Index == back.Loan }) {
		return
	}
	if r.ended++; back.Commit != 0 && len(rec.Body()) > 0 {
		r.tail.repaid = append(r.tail.repaid, cause{partition: back.Attempt.Home, index: back.Commit})
	}
}

// advance applies record i to a partition's state.
func advance(base *history.Base, keys applier, i record.Index, rec record.Record, branches record.FailoverLog) error {
	base.Point, base.TimeMs, base.Branches = record.Point{Index: i, Seq: rec.Seq()}, rec.TimeMs(), branches[:branches.Find(i)+1]
	switch rec.Kind() {
	case record.KindChanges:
		base.Ledger.Advance(i, rec)
		return keys.Apply(rec.Body())
	case record.KindBranch:
		if rec.Branch(i).Lossy {
			keys.Accept()
		}
	case record.KindConsumer:
		c := rec.Consumer()
		base.Consumers = slices.DeleteFunc(base.Consumers, func(old record.Consumer) bool { return old.Name == c.Name })
		if c.Owner != 0 {
			base.Consumers = append(base.Consumers, c)
		}
	}
	return nil
}

func timeOfDay(b *history.Base) int64 { return b.TimeMs - b.Branches.SkewAt(b.Index) }
