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

const keepAliveEvery = time.Second

// A Consumer follows partitions. Its methods may be called from any goroutine.
type Consumer struct {
	r       *router   // its mutex guards the fields below
	streams []*stream // by partition; nil if not followed
	laggard int       // the partition that last failed a test of all
	group   *group    // nil without Config.Name

	// queue holds checked events for Poll, at most two READs' from each link. As there is only
	// one, a partition's events stay in order when it moves between nodes.
	queue []Event

	polling  int       // calls of Poll
	activeAt time.Time // when one last ended, or the caller last showed progress
	unbuilt  []*stream // that the events of the last Poll complete

	incomplete  bool           // some partitions did not answer when the name joined, though their starts are stored
	generations map[int]uint64 // by partition, once the name is bound there: what its claims show, or 0 if it was not told
	lastJoined  int            // the partition that last told one
	token       uint64         // see Token
}

// Follow connects to a cluster and starts following it. With From set to Now, it returns once
// every partition's starting point is fixed. ctx bounds only this call.
func Follow(ctx context.Context, cfg Config) (*Consumer, error) {
	r, err := connect(ctx, cfg)
	if err != nil {
		return nil, err
	}
	c := &Consumer{r: r, polling: 1} // the caller is not stalled while it waits here
	r.locked(func() {
		defer func() { c.polling, c.activeAt = 0, time.Now() }()
		r.deliver = c.receive
		if err = c.start(ctx); err == nil && cfg.From == Now {
			err = r.await(ctx, func() bool {
				return (c.group == nil || c.group.joined()) && (c.incomplete || c.all(func(s *stream) bool { return s.placed && !s.unstored }))
			})
			c.tellStarts()
		}
	})
	if err != nil {
		c.Close()
		return nil, err
	}
	r.every(keepAliveEvery, c.keepSnapshots)
	return c, nil
}

// tellStarts puts each partition's "now" before all other events. A sink that stores only Event.Resume would otherwise
// have no position for a quiet partition, and skip to another "now" when it restarts.
func (c *Consumer) tellStarts() {
	var starts []Event
	for _, s := range c.streams {
		if s != nil && c.group == nil && !s.resumed {
			starts = append(starts, s.bare(s.delivered))
		}
	}
	c.queue = append(starts, c.queue...)
}

// bare returns an event that changes nothing, and only brings a position to store.
func (s *stream) bare(resume Position) Event {
	return Event{Partition: s.partition, Kind: KindChanges, Branch: s.delivered.Branch, Seq: s.delivered.Seq, Resume: resume, Token: s.token}
}

func (c *Consumer) start(ctx context.Context) error {
	cfg, count := &c.r.cfg, c.r.routes.Partitions()
	c.streams = make([]*stream, c.r.routes.AllPartitions())
	for p, pos := range cfg.Positions {
		if pos.History != c.r.history {
			return &WrongHistoryError{p, pos.History, c.r.history}
		}
		if p < 0 || p >= len(c.streams) {
			return fmt.Errorf("there is a position for partition %d, but the cluster has 0 to %d", p, count-1)
		}
	}
	if cfg.Name != "" {
		return c.join(ctx)
	}
	for _, p := range cfg.Partitions {
		if p < 0 || p >= count {
			return fmt.Errorf("there is no partition %d: the cluster has 0 to %d", p, count-1)
		}
	}
	if c.r.firstToken != 0 || cfg.LastToken != 0 {
		c.token = max(c.r.firstToken, cfg.LastToken+1)
	}
	for _, p := range c.r.chosen() {
		s := &stream{c: c, partition: p, token: c.token}
		c.streams[p] = s
		pos, saved := cfg.Positions[p]
		s.resumed = saved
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
	c.polling++
	defer func() { c.polling, c.activeAt = c.polling-1, time.Now() }()
	c.noteBuilt()
	if err := c.r.await(ctx, func() bool { return len(c.queue) > 0 || c.caughtUp() }); err != nil {
		return nil, err
	}
	if len(c.queue) == 0 {
		return nil, io.EOF
	}
	events, later := c.queue[:0], []Event(nil)
	held := map[int]bool{}
	for _, e := range c.queue {
		// A sink may die between acting on an event and storing its position. So if the old position would not do then,
		// one that does comes a Poll earlier. For a name, the cluster sees to that.
		switch s := c.streams[e.Partition]; {
		case held[e.Partition]:
			later = append(later, e)
			continue
		case c.group == nil && e.outdates(&s.delivered):
			held[e.Partition], later = true, append(later, e)
			e = s.bare(e.interim(s.delivered))
		}
		events = append(events, e)
		c.noteDelivered(&events[len(events)-1])
	}
	if c.queue = later; later == nil {
		c.release()
	}
	return events, nil
}

// outdates reports whether a sink that has acted on the event could go wrong by resuming from the position before it.
func (e *Event) outdates(before *Position) bool {
	switch {
	case e.Kind == KindEnd, before.NeedsSnapshot:
		return false
	case e.Resume.NeedsSnapshot, e.Resume.Seq < before.Seq:
		return true
	}
	return e.Resume.Loss != before.Loss && !before.NeedsRollback()
}

// interim returns a position that holds whether or not the sink has acted on the event.
func (e *Event) interim(pos Position) Position {
	if e.Resume.NeedsSnapshot {
		return e.Resume
	}
	if e.Resume.Seq < pos.Seq {
		pos = e.Resume
	}
	pos.Loss = unknownLoss
	return pos
}

func (c *Consumer) noteDelivered(e *Event) {
	e.History, e.Database = c.r.history, c.r.routes.Database(e.Partition)
	// An end moves nothing, and may be that of a stream since lost to another process.
	if e.After = e.Seq; e.Kind == KindEnd {
		return
	}
	s := c.streams[e.Partition]
	s.uncommitted = s.uncommitted || e.Kind != KindChanges || !s.delivered.same(e.Resume)
	e.After, s.delivered = s.delivered.Seq, e.Resume
	if s.built = s.built && e.Kind == KindChanges; !s.built && c.r.cfg.InMemory {
		c.unbuilt = append(c.unbuilt, s)
	}
}

// noteBuilt is called when the caller has dealt with all that Poll has returned.
func (c *Consumer) noteBuilt() {
	for _, s := range c.unbuilt {
		s.built = !s.delivered.NeedsSnapshot && s.delivered.Seq >= s.target
	}
	c.unbuilt = nil
}

// NoteProgress says that the caller is getting on with the events that it has, although it has none to commit yet.
// That keeps a slow caller from counting as stalled; see Config.StallLimit.
func (c *Consumer) NoteProgress() {
	c.r.locked(func() { c.activeAt = time.Now() })
}

// idleFor returns how long the caller has shown no progress.
func (c *Consumer) idleFor() time.Duration {
	if c.polling > 0 {
		return 0
	}
	return time.Since(c.activeAt)
}

// keepSnapshots shows the nodes that a caller with no room for more is still there. They end a snapshot that is left for a
// minute, and it cannot be resumed. A caller that seems stuck lets that happen, but is given twice as long the next time.
func (c *Consumer) keepSnapshots() {
	const mostDoublings = 10
	patience := max(c.r.cfg.StallLimit, DefaultStallLimit)
	for _, l := range c.r.links {
		for p := range l.streams {
			if s := c.streams[p]; len(l.due) == 0 && s != nil && s.fetched.NeedsSnapshot && c.idleFor() < patience<<min(s.stalls, mostDoublings) {
				l.send(dueReply{}, "PING")
			}
		}
	}
}

// release lets the links whose events have left the queue read on.
func (c *Consumer) release() {
	for key := range c.r.queued {
		if delete(c.r.queued, key); c.r.links[key] != nil {
			c.r.links[key].readMore()
		}
	}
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
	// An event may queue nothing. Only a Poll that returns makes room, so an empty queue must take none.
	if queued && len(c.queue) > 0 {
		c.r.queued[l.linkKey]++
		c.r.changed.Broadcast()
	}
}

func (c *Consumer) caughtUp() bool {
	return c.r.cfg.UntilNow && c.r.err == nil && (c.group == nil || c.group.settled()) &&
		c.all(func(s *stream) bool { return s.finished }) && (c.group == nil || c.group.hasShare())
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

// Finished says of which partitions Poll has returned all that Config.UntilNow asks for. A name's other processes may have the rest.
func (c *Consumer) Finished() map[int]bool {
	c.r.mu.Lock()
	defer c.r.mu.Unlock()
	finished := map[int]bool{}
	for p, s := range c.streams {
		finished[p] = s != nil && s.finished && !s.delivered.NeedsSnapshot && s.delivered.Seq >= s.target
	}
	return finished
}

// AwaitPositions returns once Positions has every partition that this process is to follow. For a named consumer,
// Follow may return before that.
func (c *Consumer) AwaitPositions(ctx context.Context) error {
	c.r.mu.Lock()
	defer c.r.mu.Unlock()
	return c.r.await(ctx, func() bool {
		return (c.group == nil || c.group.joined()) && c.all(func(s *stream) bool { return s.placed })
	})
}

// History returns the id of the cluster's data, which every event carries too.
func (c *Consumer) History() ID { return c.r.history }

// Token returns the Event.Token of a Consumer with no name. It comes from the cluster's clock.
func (c *Consumer) Token() uint64 { return c.token }

// PartitionCount returns how many partitions database 0 has.
func (c *Consumer) PartitionCount() int { return c.r.routes.Partitions() }

// Close stops following, and hands a named consumer's partitions to its other processes. It commits
// only what has been acknowledged.
func (c *Consumer) Close() { c.close(0) }

// HandOver is Close for a named consumer that is being replaced. Its partitions wait up to 5 s for a successor
// with this Config.Seat. So none of the name's other processes gains or loses one, which would repeat changes.
func (c *Consumer) HandOver() Seat {
	if c.close(seatLife); c.group == nil {
		return ""
	}
	return c.group.seat
}

func (c *Consumer) close(seatKept time.Duration) {
	c.r.locked(func() {
		if c.group != nil {
			c.group.leave(seatKept)
		}
		c.r.fail(ErrClosed)
		c.queue = nil
	})
	c.r.close()
}
