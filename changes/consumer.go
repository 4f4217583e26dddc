// Package changes follows the change streams of a Baton cluster.
//
// A [Consumer] finds each partition's active, reopens streams across role changes and node
// failures, and checks that nothing is missed or repeated. The caller pulls events with
// [Consumer.Poll]. Each partition's events come in order; partitions are interleaved.
//
// To resume later, store [Event.Resume] or [Consumer.Positions] and pass it back in
// [Config.Positions], or set [Config.Name] and call [Consumer.Acknowledge] or [Consumer.Commit].
package changes

import (
	"context"
	"fmt"
	"io"
	"slices"
	"time"
)

// A Consumer follows partitions. Its methods may be called from any goroutine.
type Consumer struct {
	r       *router   // its mutex guards the fields below
	streams []*stream // by partition; nil if not followed
	laggard int       // the partition that last failed a test of all
	group   *group    // nil without Config.Name

	// queue holds checked events for Poll, at most two READs' from each link. As there is only
	// one, a partition's events stay in order when it moves between nodes.
	queue   []Event
	waiting []*link // whose events are in the queue
}

// Follow connects to a cluster and starts following it. With From set to Now, it returns once
// every partition's starting point is fixed. ctx bounds only this call.
func Follow(ctx context.Context, cfg Config) (*Consumer, error) {
	r, err := connect(ctx, cfg)
	if err != nil {
		return nil, err
	}
	c := &Consumer{r: r}
	r.locked(func() {
		r.deliver = c.receive
		if err = c.start(ctx); err == nil && cfg.From == Now {
			err = r.await(ctx, func() bool {
				return (c.group == nil || c.group.joined()) && c.all(func(s *stream) bool { return s.placed })
			})
		}
	})
	if err != nil {
		c.Close()
		return nil, err
	}
	return c, nil
}

func (c *Consumer) start(ctx context.Context) error {
	cfg, count := &c.r.cfg, c.r.routes.Partitions()
	c.streams = make([]*stream, c.r.routes.AllPartitions())
	if cfg.Name != "" {
		return c.join(ctx)
	}
	for p, pos := range cfg.Positions {
		if pos.History != c.r.history {
			return &WrongHistoryError{p, pos.History, c.r.history}
		}
		if p < 0 || p >= len(c.streams) {
			return fmt.Errorf("there is a position for partition %d, but the cluster has 0 to %d", p, count-1)
		}
	}
	for _, p := range cfg.Partitions {
		if p < 0 || p >= count {
			return fmt.Errorf("there is no partition %d: the cluster has 0 to %d", p, count-1)
		}
	}
	for _, p := range c.r.chosen() {
		s := &stream{c: c, partition: p}
		c.streams[p] = s
		pos, saved := cfg.Positions[p]
		s.start(pos, saved)
	}
	return nil
}

// Poll waits for events and returns all that have arrived, which are the caller's to keep. Each
// node is read at most two batches ahead of Poll.
//
// Poll rides out failures of nodes, for however long they last. Any error but ctx's is final; with
// Config.UntilNow, the one that marks the end is io.EOF.
func (c *Consumer) Poll(ctx context.Context) ([]Event, error) {
	c.r.mu.Lock()
	defer c.r.mu.Unlock()
	if g := c.group; g != nil {
		g.polling++
		defer func() { g.polling, g.activeAt = g.polling-1, time.Now() }()
	}
	if err := c.r.await(ctx, func() bool { return len(c.queue) > 0 || c.caughtUp() }); err != nil {
		return nil, err
	}
	if len(c.queue) == 0 {
		return nil, io.EOF
	}
	events := c.queue
	for i := range events {
		e := &events[i]
		e.History, e.Database = c.r.history, c.r.routes.Database(e.Partition)
		// An end moves nothing, and may be that of a stream since lost to another process.
		if e.Kind != KindEnd {
			s := c.streams[e.Partition]
			s.uncommitted = s.uncommitted || e.Kind != KindChanges || !s.delivered.same(e.Resume)
			s.delivered = e.Resume
		}
	}
	c.queue = nil
	c.release()
	return events, nil
}

// release lets the links whose events have left the queue read on.
func (c *Consumer) release() {
	for _, l := range c.waiting {
		l.release()
	}
	c.waiting = nil
}

// receive queues the events of a READ.
func (c *Consumer) receive(l *link, events []Event) {
	c.queue = slices.Grow(c.queue, len(events))
	queued := false
	for i := range events {
		e := &events[i]
		if l.streams[e.Partition] == nil {
			continue // of a stream that was closed or moved while the READ was in flight
		}
		if err := c.streams[e.Partition].receive(e); err != nil {
			c.r.fail(err)
			return
		}
		queued = true
	}
	if !queued {
		l.release()
		return
	}
	c.waiting = append(c.waiting, l)
	c.r.changed.Broadcast()
}

func (c *Consumer) caughtUp() bool {
	return c.r.cfg.UntilNow && c.r.err == nil && (c.group == nil || c.group.settled()) &&
		c.all(func(s *stream) bool { return s.finished })
}

// all reports whether every followed partition passes the test. It is asked after every
// reply, so it starts where it last stopped.
func (c *Consumer) all(test func(*stream) bool) bool {
	for range c.streams {
		if s := c.streams[c.laggard]; s != nil && !test(s) {
			return false
		}
		c.laggard = (c.laggard + 1) % len(c.streams)
	}
	return true
}

// Positions returns where each followed partition stands after the events that Poll has returned.
func (c *Consumer) Positions() Positions {
	c.r.mu.Lock()
	defer c.r.mu.Unlock()
	positions := Positions{}
	for p, s := range c.streams {
		if s != nil && s.placed {
			positions[p] = s.delivered
		}
	}
	return positions
}

// History returns the id of the cluster's data, which every event carries too.
func (c *Consumer) History() ID { return c.r.history }

// PartitionCount returns how many partitions database 0 has.
func (c *Consumer) PartitionCount() int { return c.r.routes.Partitions() }

// Close stops following, and hands a named consumer's partitions to its other processes. It commits
// only what has been acknowledged.
func (c *Consumer) Close() {
	c.r.locked(func() {
		if c.group != nil {
			c.group.leave()
		}
		c.r.fail(ErrClosed)
		c.queue = nil
	})
	c.r.close()
}
