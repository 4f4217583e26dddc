package bench

import (
	"context"
	"errors"
	"fmt"
	"sync"
	"sync/atomic"
	"time"

	"example.com/baton/changes"
	"example.com/baton/internal/cli/bench/check"
	"example.com/baton/internal/cli/bench/load"
)

// A consumer follows every partition, and checks the changes to the run's keys against their writes.
type consumer struct {
	*Bench
	number    int
	cursors   [][]check.Cursor // by space and key
	sequences []check.Sequence // by partition
	advanced  atomic.Int64     // when it last received one of the run's writes
	stop      func()

	mu       sync.Mutex // guards the rest, and is held while a batch is checked
	from     int64
	lag      load.Histogram
	wait     load.Wait
	ends     int64
	timeline *load.Timeline
}

func (b *Bench) newConsumer() *consumer {
	c := &consumer{Bench: b, number: len(b.consumers), sequences: make([]check.Sequence, b.partitions), lag: load.NewHistogram()}
	for _, s := range b.spaces {
		c.cursors = append(c.cursors, make([]check.Cursor, len(s.slots)))
	}
	b.consumers = append(b.consumers, c)
	return c
}

// follow starts the consumers at the present.
func (b *Bench) follow(ctx context.Context) error {
	ctx, cancel := context.WithTimeout(ctx, b.Timeout)
	defer cancel()
	t := b.Target
	cfg := changes.Config{Addrs: t.Addrs, User: t.User, Password: t.Password, TLS: t.TLS, From: changes.Now, RedisStreams: true}
	if b.OwnKeys {
		for _, s := range b.spaces {
			cfg.Prefixes = append(cfg.Prefixes, s.prefix(b.tag()))
		}
	}
	for range b.Consumers {
		stream, err := changes.Follow(ctx, cfg)
		if err != nil {
			return fmt.Errorf("start a consumer: %w", err)
		}
		c := b.newConsumer()
		var running sync.WaitGroup
		c.stop = func() {
			stream.Close()
			running.Wait()
		}
		running.Go(func() { c.run(stream) })
	}
	return nil
}

func (c *consumer) run(stream *changes.Consumer) {
	for {
		events, err := stream.Poll(context.Background())
		c.receive(events)
		if broken := (*changes.ContinuityError)(nil); errors.As(err, &broken) {
			c.checker.Report(check.StreamGap, "consumer %d: %v", c.number, err)
		} else if err != nil && !errors.Is(err, changes.ErrClosed) {
			c.checker.Report(check.StreamFailed, "consumer %d: %v", c.number, err)
		}
		if err != nil {
			return
		}
	}
}

func (c *consumer) measureFrom(from int64, trace bool) {
	c.mu.Lock()
	defer c.mu.Unlock()
	c.from, c.lag, c.wait, c.ends, c.timeline = from, load.NewHistogram(), load.Wait{}, 0, nil
	if trace {
		c.timeline = load.NewTimeline(from)
	}
}

func (c *consumer) receive(events []changes.Event) {
	c.mu.Lock()
	defer c.mu.Unlock()
	now := load.Now()
	for i := range events {
		switch e := &events[i]; e.Kind {
		case changes.KindChanges:
			for j := range e.Changes {
				c.change(e.Partition, &e.Changes[j], now)
			}
		case changes.KindEnd:
			c.ends++
		case changes.KindRollback:
			c.checker.Report(check.StreamRollback, "consumer %d, partition %d: to %d (%s) at %s", c.number, e.Partition, e.Seq, e.Reason, clock(now))
			c.sequences[e.Partition] = check.Sequence{}
		}
	}
}

func (c *consumer) change(partition int, change *changes.Change, now int64) {
	sequence := &c.sequences[partition]
	inOrder := sequence.Next(change.Seq)
	if inOrder == check.StreamGap && c.OwnKeys {
		inOrder = "" // a missing change of its own is still found, as never streamed
	}
	together, right := c.apply(change, now)
	for _, kind := range [...]check.Kind{inOrder, right, sequence.Group(together, change.Last)} {
		if kind != "" {
			c.checker.Report(kind, "consumer %d, partition %d, sequence %d at %s: %s %.64q %.48q",
				c.number, partition, change.Seq, clock(now), change.Op, change.Key, change.Value)
		}
	}
}

// apply judges a change, and returns how many its command made if it is one of the run's writes.
func (c *consumer) apply(change *changes.Change, now int64) (together int, _ check.Kind) {
	for n, s := range c.spaces {
		i := s.index(change.Key)
		if i < 0 {
			continue
		}
		value := change.Value
		switch m := change.Members; {
		case s.fields && len(m) == 1:
			i, value = fieldIndex(m[0].Name), m[0].Value
		case len(m) == 2:
			value = cartValue(m[0].Name, m[0].Value, m[1].Name, m[1].Value)
		}
		if i < 0 || i >= len(s.slots) {
			return 0, check.InventedValue
		}
		cursor := &c.cursors[n][i]
		switch change.Op {
		case changes.OpPut, changes.OpPatch:
		case changes.OpExpire:
			return 0, cursor.Expire(s.rules, now)
		default:
			return 0, check.InventedValue
		}
		v, head, ok := s.version(i, value)
		if !ok || change.Op == changes.OpPut && change.DeadlineMs == 0 {
			return 0, check.InventedValue
		}
		c.advanced.Store(now)
		if since := int64(v); now >= c.from {
			if s == c.probes {
				since = int64(head)
			} else {
				c.lag.Record(now - since)
			}
			c.wait.Extend(load.Wait{Slot: int(s.slots[i]), Since: max(since, c.from), End: now})
		}
		delivery, kind := s.registers[i].Deliver(s.rules, c.number, cursor, v, now)
		if s != c.probes {
			c.timeline.Streamed(load.Wait{Slot: int(s.slots[i]), Since: delivery.Due, End: now})
		}
		return delivery.Changes, kind
	}
	return 0, ""
}

// awaitConsumers waits until every consumer has every write that is known to have
// happened, or until none has received a write for the timeout.
func (b *Bench) awaitConsumers() {
	if len(b.consumers) == 0 {
		return
	}
	advanced := load.Now()
	for _, s := range b.spaces {
		for i := range s.registers {
			for s.registers[i].Owed() > 0 {
				for _, c := range b.consumers {
					advanced = max(advanced, c.advanced.Load())
				}
				if load.Now()-advanced > int64(b.Timeout) {
					b.checker.Report(check.StreamMissing, "a write to %s", s.name(nil, i))
					break
				}
				time.Sleep(time.Millisecond)
			}
		}
	}
}

// maxBehind bounds the writes that are remembered for consumers that have fallen behind. Each takes 32 bytes.
const maxBehind = 64 << 20

// overwhelmed reports, also as a violation, whether the run must stop to keep its memory bounded.
func (b *Bench) overwhelmed() bool {
	limit := int64(maxBehind)
	for _, s := range b.spaces {
		limit += 8 * int64(len(s.registers))
	}
	if len(b.consumers) == 0 || b.checker.Retained() <= limit {
		return false
	}
	b.checker.Report(check.StreamFailed, "a consumer fell too far behind to be checked, so the run was stopped")
	return true
}
