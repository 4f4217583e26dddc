package operator

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"math"
	"slices"
	"sync"
	"time"

	"golang.org/x/sync/errgroup"

	"example.com/baton/internal/cli/client"
	"example.com/baton/internal/cluster/admin"
	"example.com/baton/internal/storage/blockfile"
	"example.com/baton/internal/storage/history"
	"example.com/baton/internal/storage/record"
)

// A forced recovery gives up the end of a log. If a transaction across partitions had a part there, the other
// partitions keep theirs, and it is torn. To prevent that, healthy partitions would have to be rolled back too.

var errTorn = errors.New("this recovery tears transactions: restore an archive or a backup instead, or pass --accept-torn")

// A tear is a transaction of which one partition has its part, and another will lack its own.
type tear struct {
	timeMs     int64
	kept, lost int
	key        []byte // one that it changed
	// hidden is set if it stands for any number that cannot be listed, and says why. None of those is later than timeMs.
	hidden string
}

// keptLogs has the ends of the copies that a recovery would keep.
type keptLogs map[int]history.Ties

func (k keptLogs) has(p int) bool {
	_, recovered := k[p]
	return recovered
}

// lacks reports whether a recovery surely gives up a record that was logged in some epoch.
func (k keptLogs) lacks(p record.PartitionID, i record.Index, epoch record.Epoch) bool {
	end, recovered := k[int(p)]
	return recovered && (i > end.Last || epoch > end.Epoch)
}

// tears returns those that some of a surviving log shows.
func (k keptLogs) tears(p int, log history.Ties) (all []tear) {
	for _, tied := range log.Records {
		r := tied.Record
		if r.Tie().Role() == record.Returns {
			back := r.Tie().Return()
			if back.Needs(r) != nil && k.lacks(back.Attempt.Home, back.Commit, back.Attempt.Epoch) {
				all = append(all, tear{r.TimeMs(), p, int(back.Attempt.Home), firstKey(r.Body()), ""})
			}
			continue
		}
		debt := r.Debt(tied.Index)
		for _, share := range debt.Vital() {
			// A debt that is not settled yet is paid again, if its loan is still there.
			unpaid := slices.Contains(k[int(share.Lender)].Open, share.Loan) && !slices.Contains(log.Open, debt.Index)
			if unpaid || k.lacks(share.Lender, share.Loan, share.Epoch) {
				all = append(all, tear{r.TimeMs(), p, int(share.Lender), firstKey(share.Changes), ""})
			}
		}
	}
	return all
}

// A loanName is a loan's partition and record.
type loanName struct {
	lender record.PartitionID
	index  record.Index
}

// arrears has the shares that the kept copies still owe, and that no lender is known to take. A copy from an old disk
// can end in a commit that was abandoned, whose loans have been called void since. Each is then a tear.
type arrears map[loanName]arrear

type arrear struct {
	tear
	attempt record.Attempt
}

// add takes some of a kept log.
func (a arrears) add(k keptLogs, p int, log history.Ties) {
	for _, tied := range log.Records {
		if !slices.Contains(log.Open, tied.Index) {
			continue
		}
		debt := tied.Record.Debt(tied.Index)
		for _, share := range debt.Vital() {
			if !k.lacks(share.Lender, share.Loan, share.Epoch) {
				a[loanName{share.Lender, share.Loan}] = arrear{tear{debt.TimeMs, p, int(share.Lender), firstKey(share.Changes), ""}, debt.Attempt}
			}
		}
	}
}

// clear drops those that some of a lender's log has been paid, or still waits for.
func (a arrears) clear(p record.PartitionID, log history.Ties) {
	for _, loan := range log.Open {
		delete(a, loanName{p, loan})
	}
	for _, tied := range log.Records {
		if tie := tied.Record.Tie(); tie.Role() == record.Returns {
			if back := tie.Return(); back.Commit != 0 && back.Attempt == a[loanName{p, back.Loan}].attempt {
				delete(a, loanName{p, back.Loan})
			}
		}
	}
}

func firstKey(changes []byte) []byte {
	var c record.Change
	_, _ = c.Cut(changes) // a key is only a hint
	return slices.Clone(c.Key)
}

// checkTorn lists what a recovery would tear, and fails if there is any, or if it cannot tell.
func (o *Operator) checkTorn(ctx context.Context, losses []admin.Loss) error {
	const mostShown = 20
	o.Progress.Show("looking for transactions that this would tear")
	tears, err := o.findTears(ctx, losses)
	for began := time.Now(); err != nil && time.Since(began) < electionTime && client.Pause(ctx, contactTime/20) == nil; {
		tears, err = o.findTears(ctx, losses) // another partition may be changing its roles
	}
	o.Progress.Clear()
	if err != nil {
		return fmt.Errorf("cannot tell whether this recovery tears transactions; try again, or pass --accept-torn: %w", err)
	} else if len(tears) == 0 {
		return nil
	}
	slices.SortFunc(tears, func(a, b tear) int { return cmp.Compare(a.timeMs, b.timeMs) })
	rows := [][]string{{"TIME", "LOGGED IN PARTITION", "LOST IN", "A KEY"}}
	for _, t := range tears[:min(len(tears), mostShown)] {
		key := cmp.Or(t.hidden, fmt.Sprintf("%.80q", t.key))
		rows = append(rows, []string{time.UnixMilli(t.timeMs).UTC().Format(time.RFC3339Nano), fmt.Sprint(t.kept), fmt.Sprint(t.lost), key})
	}
	o.printf("\n")
	table(o.Out, rows)
	if slices.ContainsFunc(tears, func(t tear) bool { return t.hidden != "" }) {
		o.printf("Transactions across partitions may lose some parts, and keep their others. The history no longer shows them all:\n" +
			"a row with no key stands for any number of them, up to about its time.\n")
	} else {
		o.printf("Transactions across partitions would lose %s, and keep their others. These are the first that the history shows.\n", count(len(tears), "part"))
	}
	return errTorn
}

func (o *Operator) findTears(ctx context.Context, losses []admin.Loss) (tears []tear, _ error) {
	status, err := o.Client.Status(ctx)
	if err != nil {
		return nil, err
	}
	holders, kept, sinceMs := map[int]holder{}, keptLogs{}, int64(math.MaxInt64)
	for _, row := range status.AllPartitions() {
		holders[row.ID] = holder{name: row.Active}
	}
	recovered := map[int]holder{}
	for _, l := range losses {
		if l.Source != "" {
			holders[l.Partition], recovered[l.Partition] = holder{l.Source, l.Keep}, holder{l.Source, l.Keep}
		}
	}
	err = o.readTies(ctx, status, recovered, math.MaxInt64, 0, func(p int, end history.Ties) {
		kept[p], sinceMs = end, min(sinceMs, max(0, end.SureMs-history.ClockMargin.Milliseconds()))
	})
	if err != nil || len(kept) == 0 {
		return nil, err
	}
	owed, traces := arrears{}, newTraces(kept, sinceMs)
	if err := o.readTies(ctx, status, recovered, 0, sinceMs, func(p int, log history.Ties) { owed.add(kept, p, log) }); err != nil {
		return nil, err
	}
	err = o.readTies(ctx, status, holders, 0, sinceMs, func(p int, log history.Ties) {
		tears = append(tears, kept.tears(p, log)...)
		owed.clear(record.PartitionID(p), log)
		traces.add(p, log)
	})
	for _, a := range owed {
		tears = append(tears, a.tear)
	}
	tears = traces.complete(tears)
	for i := range tears {
		tears[i].timeMs -= int64(status.ClockSkew * 1000)
	}
	return tears, err
}

// A holder is the node that has a partition's log, and any cut that the recovery makes in that (admin.Loss).
type holder struct {
	name string
	keep uint64
}

// readTies reads each partition's log at the node that holds it. It makes one call of visit at a time.
func (o *Operator) readTies(ctx context.Context, status *admin.Status, holders map[int]holder, from record.Index, sinceMs int64, visit func(int, history.Ties)) error {
	byNode := map[string][]int{}
	for p, h := range holders {
		byNode[h.name] = append(byNode[h.name], p)
	}
	var mu sync.Mutex
	group, ctx := errgroup.WithContext(ctx)
	for name, partitions := range byNode {
		group.Go(func() error {
			i := slices.IndexFunc(status.Nodes, func(n admin.Node) bool { return n.Name == name })
			if i < 0 {
				return fmt.Errorf("partition %d has no active", partitions[0])
			}
			conn, err := o.Client.Dial(ctx, status.Nodes[i].Addr)
			if err != nil {
				return err
			}
			defer conn.Close()
			for _, p := range partitions {
				for next, last := from, record.Index(math.MaxInt64); next <= last; {
					log, err := askTies(ctx, conn, p, next, sinceMs, holders[p].keep)
					if err != nil {
						return fmt.Errorf("partition %d: %w", p, err)
					}
					next, last = log.Next, min(last, log.Last)
					mu.Lock()
					visit(p, log)
					mu.Unlock()
				}
			}
			return nil
		})
	}
	return group.Wait()
}

func askTies(ctx context.Context, conn *client.Conn, p int, from record.Index, sinceMs int64, keep uint64) (log history.Ties, _ error) {
	ctx, cancel := context.WithTimeout(ctx, 30*time.Second)
	defer cancel()
	command := []any{"BATON", "BACKUP", p, "TIES", from, sinceMs}
	if keep != 0 { // v0.5.0 refuses it, and the recovery then needs --accept-torn
		command = append(command, keep)
	}
	reply, err := conn.Call(ctx, command...)
	if err != nil {
		return log, err
	}
	text, _ := reply.(string)
	return log, blockfile.Decode([]byte(text), &log)
}
