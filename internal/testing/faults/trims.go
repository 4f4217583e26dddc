package faults

import (
	"context"
	"fmt"
	"math"
	"time"

	"example.com/baton/internal/cli/client"
	"example.com/baton/internal/control/admin"
	"example.com/baton/internal/testing/check"
)

// trimPoll is how often a cluster that somebody else runs is asked for its trims.
const trimPoll = 500 * time.Millisecond

// A trimPoller is RecordTrims for such a cluster. Its status has only each node's last trim, and no partition or
// sequence, so a trim counts for all partitions. The trim of a node that dies before the next poll is missed, and
// a stream that is told of it then fails the check.
type trimPoller struct {
	record *check.Recorder
	last   map[string]admin.Trim // by node
	seenAt map[string]time.Time  // when the last status that had the node was asked for
}

// PollTrims adds a running cluster's trims to a record until stop is called, so that the checker verifies their causes.
func PollTrims(ctx context.Context, record *check.Recorder, nodes *client.Client) (stop func(), _ error) {
	began := time.Now()
	status, err := nodes.Status(ctx)
	if err != nil {
		return nil, fmt.Errorf("ask for the status, which shows trims: %w", err)
	}
	record.WatchTrims()
	p := &trimPoller{record, map[string]admin.Trim{}, map[string]time.Time{}}
	for _, row := range status.AllPartitions() {
		if row.Seq > 0 || !row.Serving {
			through := int64(row.Seq)
			if !row.Serving { // so its end is not known
				through = math.MaxInt64
			}
			p.add(time.Time{}, &check.Trim{Partition: row.ID, Through: through, Cause: check.CauseEarlier})
		}
	}
	for _, n := range status.Nodes {
		if p.seenAt[n.Name] = began; n.LastTrim != nil {
			p.last[n.Name] = *n.LastTrim
		}
	}
	polling, cancel := context.WithCancel(context.WithoutCancel(ctx))
	done := make(chan struct{})
	go func() {
		defer close(done)
		for last := false; !last; {
			last = client.Pause(polling, trimPoll) != nil
			asked := time.Now()
			if status, err := nodes.Status(context.WithoutCancel(ctx)); err == nil {
				p.note(status, asked)
			}
		}
	}()
	return func() { cancel(); <-done }, nil
}

func (p *trimPoller) note(status *admin.Status, asked time.Time) {
	for _, n := range status.Nodes {
		if t := n.LastTrim; t != nil && *t != p.last[n.Name] {
			p.last[n.Name] = *t
			p.add(p.seenAt[n.Name], &check.Trim{
				Node: n.Name, Partition: check.AnyPartition, Through: math.MaxInt64, Cause: t.Cause,
				HistoryBytes: t.HistoryBytes, Budget: t.Budget, BudgetIsDefault: t.BudgetIsDefault, AgeLimit: t.AgeLimit, ChangeAge: t.AgeLimit,
				DiskShort: t.FreeBytes < t.DiskBytes/10+3*t.JournalBytes+2*n.MemoryBytes, // the reserve, generously
			})
		}
		if n.Up {
			p.seenAt[n.Name] = asked
		}
	}
}

func (p *trimPoller) add(after time.Time, t *check.Trim) {
	const censusDelay = 2 * time.Second // the most by which a status may be out of date
	e := check.Event{Kind: check.KindTrim, Got: time.Now().UnixNano(), Trim: t}
	if !after.IsZero() {
		e.Sent = after.Add(-censusDelay).UnixNano()
	}
	p.record.Add(e)
}
