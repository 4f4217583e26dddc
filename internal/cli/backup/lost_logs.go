package backup

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"iter"
	"math"
	"slices"
	"sync"

	"golang.org/x/sync/errgroup"

	"example.com/baton/internal/cli/client"
	"example.com/baton/internal/cluster/admin"
	"example.com/baton/internal/storage/blockfile"
	"example.com/baton/internal/storage/history"
	"example.com/baton/internal/storage/record"
)

var (
	errLostTrimmed = errors.New("the oldest of its lost changes have been trimmed from the history")
	errNoFork      = errors.New("nothing shows where its log parted from the peer's")
)

// formerLogs reads a fenced primary's logs, which no longer change.
type formerLogs struct {
	from   *actives
	status *admin.Status
	// forks has the last place that each log shares with the successor's, where that is known. Its Seq may be too low.
	forks places
	ends  map[int]*logEnd // of the partitions that can be read, and have a fork
	gaps  map[int]error   // why a partition's list is not exact
}

// logEnd is how a log stands at its end.
type logEnd struct {
	branches     record.FailoverLog
	loans, debts []record.Index // that are open
}

// logged is a record in its place.
type logged struct {
	record.Record
	index record.Index
}

func newFormerLogs(c *client.Client, status *admin.Status) *formerLogs {
	return &formerLogs{from: newActives(c, shipParallel, new(Progress)), status: status, forks: places{}, gaps: map[int]error{}}
}

func (l *formerLogs) noteGap(p int, cause error) { l.gaps[p] = cmp.Or(l.gaps[p], cause) }

// survey finds the logs' ends and forks.
func (l *formerLogs) survey(ctx context.Context, successor *client.Client, next *admin.Status) {
	fenced := l.status
	l.ends, l.gaps = askAll(ctx, l.from, fenced, func(ctx context.Context, conn *client.Conn, p int) (*logEnd, error) {
		return askEnd(ctx, conn, p, fenced.Partition(p).Epoch)
	})
	l.status = l.from.status.Load()
	to := newActives(successor, shipParallel, new(Progress))
	defer to.close()
	theirs, unanswered := askAll(ctx, to, next, func(ctx context.Context, conn *client.Conn, p int) (record.FailoverLog, error) {
		return askFailoverLog(ctx, conn, p, next.Reign.Promoted+1)
	})
	var mark []record.Index // which outlasts the failover logs' oldest branches
	var unmarked error
	if next.Reign.Number == fenced.Part().Number+1 {
		unmarked = successor.Do(ctx, admin.Request{Op: admin.OpFork}, &mark)
	}
	endless := record.Point{Index: math.MaxInt64, Seq: math.MaxInt64}
	for _, p := range partitionsOf(fenced) {
		var ours record.FailoverLog
		if end := l.ends[p]; end != nil {
			ours = end.branches
		}
		switch branch, end := record.Agree(ours, endless, theirs[p], endless); {
		case branch != 0 || ours != nil && unanswered[p] == nil && !record.MayShare(ours, theirs[p]):
			l.forks[p] = place{Branch: branch, Index: end.Index, Seq: end.Seq}
		case p < len(mark) && mark[p] != 0:
			l.forks[p] = placeIn(ours, mark[p])
		default:
			delete(l.ends, p)
			if cause := cmp.Or(unanswered[p], unmarked); cause != nil {
				l.noteGap(p, fmt.Errorf("%w: the peer: %w", errNoFork, cause))
			}
			l.noteGap(p, errNoFork)
		}
	}
}

// placeIn returns a record's place, with the lowest sequence that it can have.
func placeIn(branches record.FailoverLog, i record.Index) place {
	if k := branches.Find(i); k >= 0 {
		return place{Branch: branches[k].ID, Index: i, Seq: branches[k].Seq}
	}
	return place{Index: i}
}

// askAll returns each partition's answer, or why it has none. One that is out holds up no other for long.
func askAll[T any](ctx context.Context, a *actives, status *admin.Status, ask func(context.Context, *client.Conn, int) (T, error)) (map[int]T, map[int]error) {
	var mu sync.Mutex
	answers, failures := map[int]T{}, map[int]error{}
	do := func(ctx context.Context, conn *client.Conn, p int) error {
		answer, err := ask(ctx, conn, p)
		if err == nil {
			mu.Lock()
			defer mu.Unlock()
			answers[p] = answer
		}
		return err
	}
	if a.every(ctx, status, do) == nil {
		return answers, failures
	}
	var last errgroup.Group // one more try each, since those that are out have had their time
	last.SetLimit(shipParallel)
	for _, p := range slices.DeleteFunc(partitionsOf(status), func(p int) bool { _, answered := answers[p]; return answered }) {
		last.Go(func() error {
			ctx, cancel := context.WithTimeout(ctx, patience)
			defer cancel()
			if err := a.try(ctx, p, do); err != nil {
				mu.Lock()
				defer mu.Unlock()
				failures[p] = err
			}
			return nil
		})
	}
	_ = last.Wait() // the failures have been noted
	return answers, failures
}

// askFailoverLog fails until that has a branch from an epoch, or a later one.
func askFailoverLog(ctx context.Context, conn *client.Conn, p int, epoch uint32) (log record.FailoverLog, _ error) {
	var branches []admin.Branch
	if err := conn.Do(ctx, admin.Request{Op: admin.OpLog, Partition: p}, &branches); err != nil || len(branches) == 0 || branches[len(branches)-1].Epoch < epoch {
		return nil, errors.Join(client.ErrUnavailable, err)
	}
	for _, b := range branches {
		id, err := record.ParseBranchID(b.ID)
		if err != nil {
			return nil, err
		}
		log = append(log, record.Branch{ID: id, Index: record.Index(b.Index), Seq: record.Seq(b.Seq)})
	}
	return log, nil
}

// askEnd fails until the partition has saved a branch from an epoch in which it is fenced.
func askEnd(ctx context.Context, conn *client.Conn, p int, fenced uint32) (*logEnd, error) {
	log, err := askFailoverLog(ctx, conn, p, fenced)
	if err != nil {
		return nil, err
	}
	last := log[len(log)-1]
	s, err := askSequel(ctx, conn, p, last.ID, record.Point{Index: last.Index, Seq: last.Seq}, 0)
	if err != nil {
		return nil, err
	}
	var ties history.Ties
	reply, err := conn.Call(ctx, "BATON", "BACKUP", p, "TIES", s.Saved+1, 0)
	if text, _ := reply.(string); err == nil {
		err = blockfile.Decode([]byte(text), &ties)
	}
	end := &logEnd{branches: s.Branches}
	for _, loans := range ties.Lent {
		end.loans = append(end.loans, loans...)
	}
	end.debts = slices.DeleteFunc(ties.Open, func(i record.Index) bool { return slices.Contains(end.loans, i) })
	return end, err
}

// sequel reads about so many bytes after a place, or else the oldest that are left. It says if changes may lie in between.
func (l *formerLogs) sequel(ctx context.Context, p int, after place, bytes int) (s history.Sequel, trimmed bool, _ error) {
	err := l.from.each(ctx, l.status, []int{p}, func(ctx context.Context, conn *client.Conn, p int) (err error) {
		s, err = readSequel(conn.Call(ctx, sequelCommand(p, after, bytes)...))
		if errors.Is(err, history.ErrSequelTrimmed) { // a node tells that by the sequence, and reads by the index
			last := l.ends[p].branches[len(l.ends[p].branches)-1]
			s, err = readSequel(conn.Call(ctx, sequelCommand(p, place{Branch: last.ID, Index: after.Index, Seq: last.Seq}, bytes)...))
			trimmed = s.First > after.Index+1
		}
		if err == nil {
			_, err = s.Run.Check()
		}
		return err
	})
	l.status = l.from.status.Load()
	return s, trimmed, err
}

// afterFork yields the records that the successor lacks, and tells of any that it cannot.
func (l *formerLogs) afterFork(ctx context.Context, p int, gap func(int, error)) iter.Seq[logged] {
	return func(yield func(logged) bool) {
		for at := l.forks[p]; ; {
			s, trimmed, err := l.sequel(ctx, p, at, pieceBytes)
			if err != nil {
				gap(p, err)
				return
			} else if trimmed {
				gap(p, errLostTrimmed)
			}
			at.Index = s.First - 1
			for r := range s.Run.All() {
				if at.Index, at.Seq = at.Index+1, r.Seq(); !yield(logged{r, at.Index}) {
					return
				}
			}
			if at.Branch = s.Branches.At(at.Index); at.Index >= s.Saved {
				return
			}
		}
	}
}

// debt returns one that is open at the end of its log. The ledger has it even if its record has been trimmed.
func (l *formerLogs) debt(ctx context.Context, p int, commit record.Index) (record.Debt, error) {
	s, _, err := l.sequel(ctx, p, placeIn(l.ends[p].branches, commit-1), 1)
	if err == nil && s.First == commit {
		r, _ := s.Run.Cut()
		return r.Debt(commit), nil
	}
	if i := slices.IndexFunc(s.Ledger.Debts, func(d record.Debt) bool { return d.Index == commit }); i >= 0 {
		return s.Ledger.Debts[i], nil
	}
	return record.Debt{}, cmp.Or(err, errLostTrimmed)
}
