package backup

import (
	"context"
	"errors"
	"fmt"
	"math"
	"slices"
	"strconv"
	"sync"

	"example.com/baton/changes"
	"example.com/baton/internal/cli/client"
	"example.com/baton/internal/cli/orphans"
	"example.com/baton/internal/cluster/admin"
	"example.com/baton/internal/storage/history"
	"example.com/baton/internal/storage/record"
)

// Lost yields the changes that a fenced primary has and its successor lacks, each partition's in order.
//
// A mark may cut through a transaction across partitions. If its home's record is before that, the successor finishes
// it, so none of it is listed. Otherwise all of it is, even the parts that had yet to reach their partitions.
func Lost(ctx context.Context, former, successor *client.Client, yield func(*changes.Event) error) error {
	former, old, err := findCluster(ctx, former)
	if err != nil {
		return err
	}
	successor, next, err := findCluster(ctx, successor)
	if err != nil {
		return fmt.Errorf("the peer: %w", err)
	}
	switch err := checkPair(old, next); {
	case err != nil:
		return err
	case next.Part().Number <= old.Part().Number || next.Part().Promoted == 0:
		return errors.New("the peer has not been promoted in place of the cluster at --addr")
	case old.Part().Mode != admin.Fenced:
		return errors.New("the cluster at --addr is not fenced, so it may still take writes: run baton standby, which fences it")
	}
	from, to := newActives(former, shipParallel, new(Progress)), newActives(successor, shipParallel, new(Progress))
	defer from.close()
	defer to.close()
	l := &losses{status: old, yield: yield, returned: map[loan]bool{}}
	if l.forks, err = findForks(ctx, from, to, old, next); err != nil {
		return err
	}
	for _, p := range partitionsOf(old) {
		at := l.forks[p]
		if err := from.each(ctx, old, []int{p}, func(ctx context.Context, conn *client.Conn, p int) error { return l.read(ctx, conn, p, &at) }); err != nil {
			return err
		}
	}
	return l.addUnreturned()
}

// findForks returns the last place that each of the former primary's logs shares with its successor's.
func findForks(ctx context.Context, from, to *actives, old, next *admin.Status) (places, error) {
	theirs, err := failoverLogs(ctx, to, next, next.Reign.Promoted)
	if err != nil {
		return nil, fmt.Errorf("the peer: %w", err)
	}
	ours, err := failoverLogs(ctx, from, old, 0)
	if err != nil {
		return nil, err
	}
	forks, endless := places{}, record.Point{Index: math.MaxInt64, Seq: math.MaxInt64}
	for p, log := range ours {
		branch, end := record.Agree(log, endless, theirs[p], endless)
		if branch == 0 && record.MayShare(log, theirs[p]) {
			return nil, fmt.Errorf("the logs no longer show where partition %d parted from the peer's", p)
		}
		forks[p] = place{Branch: branch, Index: end.Index, Seq: end.Seq}
	}
	return forks, nil
}

// failoverLogs waits until each has a branch from after an epoch.
func failoverLogs(ctx context.Context, a *actives, status *admin.Status, after uint32) (map[int]record.FailoverLog, error) {
	var mu sync.Mutex
	logs := map[int]record.FailoverLog{}
	return logs, a.every(ctx, status, func(ctx context.Context, conn *client.Conn, p int) error {
		var branches []admin.Branch
		if err := conn.Do(ctx, admin.Request{Op: admin.OpLog, Partition: p}, &branches); err != nil || len(branches) == 0 || branches[len(branches)-1].Epoch <= after {
			return errors.Join(client.ErrUnavailable, err)
		}
		var log record.FailoverLog
		for _, b := range branches {
			id, err := record.ParseBranchID(b.ID)
			if err != nil {
				return err
			}
			log = append(log, record.Branch{ID: id, Index: record.Index(b.Index), Seq: record.Seq(b.Seq)})
		}
		mu.Lock()
		defer mu.Unlock()
		logs[p] = log
		return nil
	})
}

// A loan is known by its record.
type loan struct {
	lender record.PartitionID
	index  record.Index
}

type losses struct {
	status *admin.Status
	forks  places
	yield  func(*changes.Event) error

	debts    []lostDebt
	returned map[loan]bool
}

type lostDebt struct {
	record.Debt
	skewMs int64
}

// read goes on from a place to the end of a fenced log.
func (l *losses) read(ctx context.Context, conn *client.Conn, p int, at *place) error {
	for {
		s, err := readSequel(conn.Call(ctx, sequelCommand(p, *at, pieceBytes)...))
		if errors.Is(err, history.ErrSequelTrimmed) {
			return errors.New("some of the lost changes have been trimmed from the history")
		} else if err != nil {
			return err
		}
		if _, err := s.Run.Check(); err != nil {
			return err
		}
		if row := l.status.Partition(p); s.Branches.At(s.Saved).Epoch() < record.Epoch(row.Epoch) {
			return fmt.Errorf("%w: its active has yet to hear that it is fenced", client.ErrUnavailable)
		}
		at.Index = s.First - 1
		for r := range s.Run.All() {
			at.Index, at.Seq = at.Index+1, r.Seq()
			if err := l.add(p, at.Index, r, s.Branches); err != nil {
				return err
			}
		}
		if at.Branch = s.Branches.At(at.Index); at.Index >= s.Saved {
			return nil
		}
	}
}

func (l *losses) add(p int, i record.Index, r record.Record, branches record.FailoverLog) error {
	if r.Kind() != record.KindChanges {
		return nil
	}
	if r.HasTie() && r.Tie().Role() == record.Commits {
		l.debts = append(l.debts, lostDebt{r.Debt(i).Clone(), branches.SkewAt(i)})
	} else if r.HasTie() && r.Tie().Role() == record.Returns {
		back := r.Tie().Return()
		if back.Commit <= l.forks[int(back.Attempt.Home)].Index {
			return nil
		}
		l.returned[loan{record.PartitionID(p), back.Loan}] = true
	}
	if len(r.Body()) == 0 {
		return nil
	}
	e := l.event(p)
	e.Branch = changes.ID(branches.At(i))
	if err := orphans.AddRecord(e, r, branches.SkewAt(i)); err != nil {
		return err
	}
	return l.yield(e)
}

// addUnreturned lists the parts of transactions that only their homes have. Those have no sequence.
func (l *losses) addUnreturned() error {
	for _, d := range l.debts {
		unreturned := slices.DeleteFunc(d.Shares, func(s record.Share) bool { return len(s.Changes) == 0 || l.returned[loan{s.Lender, s.Loan}] })
		for _, s := range unreturned {
			e := l.event(int(s.Lender))
			if err := orphans.AddChanges(e, s.Changes, d.TimeMs, d.skewMs); err != nil {
				return err
			}
			e.Changes[len(e.Changes)-1].Last = true
			if err := l.yield(e); err != nil {
				return err
			}
		}
	}
	return nil
}

func (l *losses) event(p int) *changes.Event {
	history, _ := strconv.ParseUint(l.status.History, 16, 64)
	return &changes.Event{Database: max(0, p-len(l.status.Partitions)+1), Partition: p, Kind: changes.KindChanges, History: changes.ID(history)}
}
