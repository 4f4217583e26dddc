package drill

import (
	"context"
	"errors"
	"fmt"
	"hash/crc32"
	"io"
	"sync"

	"example.com/baton/changes"
)

// ledger checks that any number of consumers get one history, with no rollback. Package changes
// checks each one's order.
type ledger struct {
	mu      sync.Mutex
	changes map[int][]mark // by partition, then sequence
}

type mark struct {
	branch changes.ID
	sum    uint32
}

func newLedger() *ledger { return &ledger{changes: map[int][]mark{}} }

func (l *ledger) enter(e *changes.Event) error {
	if e.Kind != changes.KindChanges && e.Kind != changes.KindEnd {
		return fmt.Errorf("partition %d: a consumer got a %v to %d (%s)", e.Partition, e.Kind, e.Seq, e.Reason)
	}
	l.mu.Lock()
	defer l.mu.Unlock()
	for i := range e.Changes {
		c, known := &e.Changes[i], l.changes[e.Partition]
		if short := int(c.Seq) + 1 - len(known); short > 0 {
			known = append(known, make([]mark, short)...)
		}
		got := mark{e.Branch, crc32.Update(crc32.ChecksumIEEE(c.Key), crc32.IEEETable, c.Value)}
		if known[c.Seq] != (mark{}) && known[c.Seq] != got {
			return fmt.Errorf("partition %d: change %d came as %v and as %v", e.Partition, c.Seq, known[c.Seq], got)
		}
		known[c.Seq], l.changes[e.Partition] = got, known
	}
	return nil
}

// read enters a consumer's events, and calls after with each batch, until that returns false or the consumer ends.
func (l *ledger) read(ctx context.Context, c *changes.Consumer, after func([]changes.Event) bool) error {
	for {
		events, err := c.Poll(ctx)
		for i := range events {
			if err := l.enter(&events[i]); err != nil {
				return err
			}
		}
		if more := after(events); !more || errors.Is(err, io.EOF) {
			return nil
		}
		if err != nil {
			return err
		}
	}
}

// audit reads partitions, or with none all, from some positions to their present end. So whatever
// a consumer got must still be in history.
func (l *ledger) audit(ctx context.Context, d *Drill, from changes.Positions, partitions ...int) (count int, err error) {
	c, err := changes.Follow(ctx, changes.Config{Addrs: d.Addrs(), Partitions: partitions, Positions: from, UntilNow: true})
	if err != nil {
		return 0, err
	}
	defer c.Close()
	err = l.read(ctx, c, func(events []changes.Event) bool {
		for i := range events {
			count += len(events[i].Changes)
		}
		return true
	})
	return count, err
}

// KeepsPlaces notes the position of a consumer of every partition, writes some history, calls act,
// and only then lets the consumer go on. It must get every change since, with no rollback.
func (d *Drill) KeepsPlaces(ctx context.Context, historyBytes int64, act func() error) error {
	c, err := changes.Follow(ctx, changes.Config{Addrs: d.Addrs(), From: changes.Now})
	if err != nil {
		return err
	}
	places := c.Positions()
	c.Close()
	if err := d.Ballast(ctx, historyBytes, 4096); err != nil {
		return err
	}
	if err := act(); err != nil {
		return err
	}
	count, err := newLedger().audit(ctx, d, places)
	if d.Logf("a consumer that had stood still read %d changes", count); err == nil && int64(count) < historyBytes/ballastBytes {
		err = fmt.Errorf("the consumer got only %d changes", count)
	}
	return err
}
