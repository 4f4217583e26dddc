package backup

import (
	"context"
	"errors"
	"fmt"
	"maps"
	"slices"
	"strconv"
	"strings"

	"example.com/baton/changes"
	"example.com/baton/internal/cli/client"
	"example.com/baton/internal/cli/orphans"
	"example.com/baton/internal/cluster/admin"
	"example.com/baton/internal/storage/record"
)

// Lost yields the changes that a fenced primary has and its successor lacks, each partition's in order. If some cannot be
// read or judged, it yields all the others, and returns an error that names those partitions.
//
// The fork may cut through a transaction across partitions. The successor finishes a lender's part if it has both the
// loan and the home's debt, unsettled. Any other part that it lacks is listed, even one that had yet to reach its lender.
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
	l := &losses{formerLogs: newFormerLogs(former, old), marked: !next.Reign.Mark.IsZero(), yield: yield}
	defer l.from.close()
	l.survey(ctx, successor, next)
	for _, p := range slices.Sorted(maps.Keys(l.ends)) {
		for r := range l.afterFork(ctx, p, l.noteGap) {
			if err := l.add(ctx, p, r); err != nil {
				return err
			}
		}
	}
	for _, p := range slices.Sorted(maps.Keys(l.ends)) {
		if err := l.addUnreturned(ctx, p); err != nil {
			return err
		}
	}
	if ctx.Err() != nil {
		return context.Cause(ctx)
	}
	return l.incomplete()
}

type losses struct {
	*formerLogs
	marked bool // the successor was promoted with a mark
	yield  func(*changes.Event) error
}

var errUndecided = errors.New("it has parts of transactions that the peer may have finished, and those are listed")

func (l *losses) add(ctx context.Context, p int, r logged) error {
	if r.Kind() != record.KindChanges || len(r.Body()) == 0 {
		return nil
	}
	if r.HasTie() && r.Tie().Role() == record.Returns {
		if back := r.Tie().Return(); l.finishes(ctx, int(back.Attempt.Home), back.Commit, p, back.Loan) {
			return nil
		}
	}
	e, branches := l.event(p), l.ends[p].branches
	e.Branch = changes.ID(branches.At(r.index))
	if err := orphans.AddRecord(e, r.Record, branches.SkewAt(r.index)); err != nil {
		return err
	}
	return l.yield(e)
}

// finishes reports whether the successor gives a lender its part of a transaction, which that had not taken by the fork.
func (l *losses) finishes(ctx context.Context, home int, commit record.Index, lender int, loan record.Index) bool {
	fork, known := l.forks[home]
	if loan > l.forks[lender].Index || known && commit > fork.Index {
		return false
	}
	if end := l.ends[home]; end != nil {
		if slices.Contains(end.debts, commit) {
			return true
		}
		whole := true
		for r := range l.afterFork(ctx, home, func(int, error) { whole = false }) {
			if r.HasTie() && r.Tie().Role() == record.Settles && slices.Contains(r.Tie().Settled(), commit) {
				return true
			}
		}
		if whole {
			return false
		}
	}
	if known && l.marked { // at one moment, no debt is settled before its parts are taken
		return true
	}
	l.noteGap(lender, errUndecided)
	return false
}

// addUnreturned lists the parts of transactions that only their home has. Those have no sequence.
func (l *losses) addUnreturned(ctx context.Context, home int) error {
	for _, commit := range l.ends[home].debts {
		d, err := l.debt(ctx, home, commit)
		if err != nil {
			l.noteGap(home, err)
		}
		for _, s := range d.Shares {
			lender := int(s.Lender)
			if end := l.ends[lender]; len(s.Changes) == 0 || end == nil || !slices.Contains(end.loans, s.Loan) || l.finishes(ctx, home, commit, lender, s.Loan) {
				continue
			}
			e := l.event(lender)
			if err := orphans.AddChanges(e, s.Changes, d.TimeMs, l.ends[home].branches.SkewAt(commit)); err != nil {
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

// incomplete names the partitions that have gaps, by their causes.
func (l *losses) incomplete() error {
	byCause := map[string][]string{}
	for _, p := range slices.Sorted(maps.Keys(l.gaps)) {
		cause := strings.TrimPrefix(l.gaps[p].Error(), fmt.Sprintf("partition %d: ", p))
		byCause[cause] = append(byCause[cause], strconv.Itoa(p))
	}
	var lines []string
	for _, cause := range slices.Sorted(maps.Keys(byCause)) {
		lines = append(lines, fmt.Sprintf("partition %s: %s", strings.Join(byCause[cause], ", "), cause))
	}
	if lines == nil {
		return nil
	}
	return fmt.Errorf("the list is exact but for these partitions, so keep the former primary's folders: %s", strings.Join(lines, "; "))
}

func (l *losses) event(p int) *changes.Event {
	history, _ := strconv.ParseUint(l.status.History, 16, 64)
	return &changes.Event{Database: max(0, p-len(l.status.Partitions)+1), Partition: p, Kind: changes.KindChanges, History: changes.ID(history)}
}
