// Fraud flags shoppers who hold too many seats of one section, and lists all holds at GET /holds.
//
// A hold is a key "seat:{section}:n" whose value starts with "shopper:". The braces keep a section in
// one partition, so each process can count by itself. Start any number under one name, and they share the
// partitions. Each counts in memory those that it owns or stands by for. Both flag a shopper, so no death loses a flag.
package main

import (
	"bytes"
	"context"
	"flag"
	"log/slog"
	"strings"
	"sync"

	"example.com/baton/changes"
	"example.com/baton/examples/internal/example"
)

var (
	limit = flag.Int("limit", 8, "flag a shopper who holds more seats of a section than this")

	mu      sync.RWMutex
	ledgers = map[int]*ledger{} // by partition
)

func main() { example.Main("fraud", "seat:", run) }

func run(ctx context.Context, cfg changes.Config) error {
	cfg.InMemory = true
	cfg.Resync = true // a rollback brings a new snapshot
	consumer, err := changes.Follow(ctx, cfg)
	if err != nil {
		return err
	}
	defer consumer.Close()
	example.Serve(consumer, "/holds", list)
	for {
		events, err := consumer.Poll(ctx)
		if err != nil {
			return err
		}
		for i := range events {
			score(&events[i])
		}
		consumer.Acknowledge(events...)
		example.NoteLag(events)
	}
}

func score(e *changes.Event) {
	mu.Lock()
	defer mu.Unlock()
	switch {
	case e.Kind == changes.KindSnapshotBegin:
		ledgers[e.Partition] = newLedger()
	case e.Kind == changes.KindRollback || e.Reason == changes.Deposed:
		delete(ledgers, e.Partition)
	}
	for i := range e.Changes {
		if c := &e.Changes[i]; c.Op == changes.OpClear {
			ledgers[e.Partition] = newLedger()
		} else if bytes.HasPrefix(c.Key, []byte("seat:")) {
			ledgers[e.Partition].apply(c)
		}
	}
}

// A ledger is the holds of one partition.
type ledger struct {
	holds map[string]*hold // by key
	seats map[holder]int
}

type holder struct{ section, shopper string }

type hold struct {
	holder
	value      string
	deadlineMs int64
}

func newLedger() *ledger { return &ledger{map[string]*hold{}, map[holder]int{}} }

func (l *ledger) apply(c *changes.Change) {
	seat := string(c.Key)
	switch old := l.holds[seat]; {
	case old == nil:
	case c.Op == changes.OpTouch:
		old.deadlineMs = c.DeadlineMs
	default: // released, expired or replaced
		delete(l.holds, seat)
		if l.seats[old.holder]--; l.seats[old.holder] == 0 {
			delete(l.seats, old.holder)
		}
	}
	if c.Op != changes.OpPut || c.Type != changes.TypeString {
		return
	}
	h := &hold{value: string(c.Value), deadlineMs: c.DeadlineMs}
	h.section, _, _ = strings.Cut(strings.TrimPrefix(seat, "seat:{"), "}")
	h.shopper, _, _ = strings.Cut(h.value, ":")
	l.holds[seat] = h
	if l.seats[h.holder]++; l.seats[h.holder] > *limit {
		slog.Warn("too many seats", "shopper", h.shopper, "section", h.section, "seats", l.seats[h.holder])
	}
}

func list(partition int, _ string) (puts []changes.Change) {
	mu.RLock()
	defer mu.RUnlock()
	if l := ledgers[partition]; l != nil {
		for seat, h := range l.holds {
			puts = append(puts, changes.Change{Key: []byte(seat), Type: changes.TypeString, Value: []byte(h.value), DeadlineMs: h.deadlineMs})
		}
	}
	return puts
}
