package partition

import (
	"errors"
	"fmt"
	"slices"

	"example.com/baton/internal/platform/host"
	"example.com/baton/internal/storage/history"
	"example.com/baton/internal/storage/record"
)

// ErrWouldBlock says that a sequel is not all at hand.
var ErrWouldBlock = errors.New("the records are on disk, or too many")

// PeekSequel is ReadSequel for a worker. It gives all the saved records after the point if those are few and in memory.
func (c *Copy) PeekSequel(epoch record.Epoch, branch record.BranchID, after record.Point, bytes int) (history.Sequel, error) {
	s, extents, err := c.findSequel(epoch, branch, after, bytes)
	through, size := after.Index, 0
	for _, e := range extents {
		if size += len(e.Run); e.Run == nil || size > bytes {
			return s, ErrWouldBlock
		}
		through = e.Last
	}
	if err == nil && (s.First > after.Index+1 || through < s.Saved) {
		return s, ErrWouldBlock
	}
	s.Run = make(record.Run, 0, size)
	for _, e := range extents {
		s.Run = append(s.Run, e.Run...)
	}
	return s, err
}

// ReadSequel returns about so many bytes of the saved records after a point of a branch. It blocks.
func (c *Copy) ReadSequel(disk host.Disk, epoch record.Epoch, branch record.BranchID, after record.Point, bytes int) (history.Sequel, error) {
	s, extents, err := c.findSequel(epoch, branch, after, bytes)
	if err == nil && s.First > after.Index+1 {
		err = c.addLedger(disk, epoch, &s)
	}
	for _, e := range extents {
		if err := e.Load(disk, nil); err != nil { // trimmed or damaged just now, and another try will say which
			c.ReadFailed(&e, err)
			return s, fmt.Errorf("%w: %w", ErrBusy, err)
		}
		s.Run = host.AppendLong(s.Run, e.Run)
	}
	return s, err
}

// addLedger gives the loans and debts that trimmed records have left open. A trim waits for a snapshot, which has those.
func (c *Copy) addLedger(disk host.Disk, epoch record.Epoch, s *history.Sequel) error {
	snapshot, err := c.OpenSnapshot(disk, epoch)
	if err != nil {
		return fmt.Errorf("%w: %w", ErrBusy, err)
	}
	defer snapshot.Close()
	s.Ledger, s.LedgerAt = snapshot.Ledger, snapshot.Index
	s.Ledger.Loans = slices.DeleteFunc(s.Ledger.Loans, func(l record.Loan) bool { return l.Index >= s.First })
	s.Ledger.Debts = slices.DeleteFunc(s.Ledger.Debts, func(d record.Debt) bool { return d.Index >= s.First })
	return nil
}

func (c *Copy) findSequel(epoch record.Epoch, branch record.BranchID, after record.Point, bytes int) (s history.Sequel, extents []Extent, err error) {
	c.lock()
	defer c.unlock()
	if c.leads(epoch) == nil {
		return s, nil, ErrEpochChanged
	}
	l := &c.log
	_, agreed := record.Agree(l.Branches, l.SavedPoint(), record.FailoverLog{{ID: branch}}, after)
	switch floor := l.Floor(); {
	case after.Seq < c.trimPoint().Seq:
		return s, nil, history.ErrSequelTrimmed
	case agreed != after:
		return s, nil, history.ErrSequelDiverged
	case after.Seq < floor.Seq:
		return s, nil, fmt.Errorf("%w fetching older history", ErrBusy)
	default:
		s = history.Sequel{Branches: append(record.FailoverLog(nil), l.Branches...), Saved: l.Saved, First: max(after.Index, floor.Index) + 1}
	}
	if s.First > after.Index+1 {
		s.Consumers = c.tables.Names.At(l.Saved)
	}
	for next := s.First; bytes > 0 && next <= l.Saved; {
		e := l.Read(next, l.Saved, bytes)
		extents, next, bytes = append(extents, e), e.Last+1, bytes-max(len(e.Run), e.LoadBytes())
	}
	return s, extents, nil
}
