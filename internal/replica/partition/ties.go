package partition

import (
	"fmt"
	"slices"

	"example.com/baton/internal/platform/host"
	"example.com/baton/internal/storage/history"
	"example.com/baton/internal/storage/record"
)

// ReadTies looks through about so many bytes of the log, in any role, for commits and returns of transactions across
// partitions. It starts at a record or, if that is later, a little before a time. It describes the log as a forced
// recovery's cut after keep would leave it. It blocks.
func (c *Copy) ReadTies(disk host.Disk, from, keep record.Index, sinceMs int64, bytes int) (history.Ties, error) {
	if c.Loading() {
		return history.Ties{}, ErrBusy
	}
	t, extents := c.findTies(from, keep, sinceMs, bytes)
	for _, e := range extents {
		if err := e.Load(disk, nil); err != nil {
			c.ReadFailed(&e, err)
			return t, fmt.Errorf("%w: %w", ErrBusy, err)
		}
		i := e.First
		for r := range e.Run.All() {
			if r.HasTie() && (r.Tie().Role() == record.Commits || r.Tie().Role() == record.Returns) {
				t.Records = append(t.Records, history.Tied{Index: i, Record: slices.Clone(r)})
			}
			i++
		}
	}
	return t, nil
}

func (c *Copy) findTies(from, keep record.Index, sinceMs int64, bytes int) (t history.Ties, extents []Extent) {
	c.lock()
	defer c.unlock()
	l := &c.log
	end := c.baseAt(c.endAfterCut(keep))
	t = history.Ties{Last: end.Index, Epoch: end.Branches.At(end.Index).Epoch(), SureMs: end.TimeMs, Next: max(from, l.Floor().Index+1)}
	t.Recovery = end.Branches.LastLoss()
	t.Lent, t.Needs, t.TrimmedMs = map[record.PartitionID][]record.Index{}, end.Ledger.Needs, c.trimmedMs()
	for _, loan := range end.Ledger.Loans {
		t.Lent[loan.Attempt.Home] = append(t.Lent[loan.Attempt.Home], loan.Index)
		t.Open, t.SureMs = append(t.Open, loan.Index), min(t.SureMs, c.timeNear(loan.Index))
	}
	for _, debt := range end.Ledger.Debts {
		t.Owed = append(t.Owed, debt.Needs()...)
		t.Open, t.SureMs = append(t.Open, debt.Index), min(t.SureMs, debt.TimeMs)
	}
	for _, piece := range l.Pieces {
		if piece.TimeMs < sinceMs {
			t.Next = max(t.Next, piece.First)
		}
	}
	for bytes > 0 && t.Next <= t.Last {
		e := l.Read(t.Next, t.Last, bytes)
		if e.Piece == nil && e.Last > l.Saved { // which a cut could overwrite
			e.Run = slices.Clone(e.Run)
		}
		extents, t.Next, bytes = append(extents, e), e.Last+1, bytes-max(len(e.Run), e.LoadBytes())
	}
	return t, extents
}

// trimmedMs returns a time that no trimmed record is later than, or 0 if there is none.
func (c *Copy) trimmedMs() int64 {
	switch l := &c.log; {
	case l.Floor().Index == 0:
		return 0
	case len(l.Pieces) > 0:
		return l.Pieces[0].TimeMs
	default:
		_, ms := l.At(l.Base.Index)
		return ms
	}
}

// timeNear returns a time that is no later than a record's.
func (c *Copy) timeNear(i record.Index) (ms int64) {
	switch l := &c.log; {
	case i >= l.Base.Index:
		_, ms = l.At(i)
	case i > l.Floor().Index:
		ms = l.PieceOf(i).TimeMs
	}
	return ms
}
