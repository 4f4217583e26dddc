package changes

import (
	"context"
	"fmt"
	"strconv"
	"time"

	"example.com/baton/client"
)

// commitEvery spaces the commits that Acknowledge causes. Each is a write to every partition that has moved on.
const commitEvery = 250 * time.Millisecond

// Commit stores in the cluster the positions after the events that Poll has returned, so call it
// once those are processed. It waits out failovers for as long as ctx allows.
//
// It skips a partition in mid-snapshot, and one that another process has taken: that process gets
// the uncommitted events again, and this one an end with the reason Deposed. It also skips a
// position that a forced recovery has just lost, as Poll is about to return the rollback.
func (c *Consumer) Commit(ctx context.Context) error {
	c.r.mu.Lock()
	defer c.r.mu.Unlock()
	positions := Positions{}
	for p, s := range c.streams {
		if s != nil {
			positions[p] = s.delivered
		}
	}
	return c.commit(ctx, positions)
}

// CommitEvents is Commit for a sink that lags behind Poll. It stores the position after each
// partition's last event among these, so that event and all before it must have been processed.
func (c *Consumer) CommitEvents(ctx context.Context, events ...Event) error {
	c.r.mu.Lock()
	defer c.r.mu.Unlock()
	return c.commit(ctx, c.positionsAfter(events))
}

// Acknowledge is CommitEvents without the wait. The positions are committed within a quarter of a second,
// and by Close, so it costs little to call it after every Poll. A commit that is refused fails Poll.
// Without Config.Name it commits nothing.
func (c *Consumer) Acknowledge(events ...Event) {
	c.r.mu.Lock()
	defer c.r.mu.Unlock()
	if len(events) > 0 {
		c.activeAt = time.Now()
	}
	if c.group == nil {
		return
	}
	for p, pos := range c.positionsAfter(events) {
		c.streams[p].acknowledged = &pos
	}
}

// Owns reports whether this process still holds the claim under which an event came, as far as it has heard.
// If not, another process is being given the event, and a sink that has not dealt with it yet should drop it.
func (c *Consumer) Owns(e *Event) bool {
	c.r.mu.Lock()
	defer c.r.mu.Unlock()
	return c.owns(e)
}

// OwnsPartition reports whether this process follows a partition, and not just as its standby. With Config.InMemory
// it must also have built it: the caller has come back to Poll after the snapshot, and the changes that were saved by then.
// A named process owns nothing while the cluster has not heard from it for 3 s.
func (c *Consumer) OwnsPartition(partition int) bool {
	c.r.mu.Lock()
	defer c.r.mu.Unlock()
	if c.group != nil && c.group.lostTouch() {
		return false
	}
	return c.ownsPartition(partition) && (c.streams[partition].built || !c.r.cfg.InMemory)
}

func (c *Consumer) ownsPartition(partition int) bool {
	s := c.streams[partition]
	return s != nil && (s.claimed || c.group == nil)
}

func (c *Consumer) owns(e *Event) bool {
	s := c.streams[e.Partition]
	return c.ownsPartition(e.Partition) && s.token == e.Token
}

func (c *Consumer) positionsAfter(events []Event) Positions {
	positions := Positions{}
	for i := range events {
		// An event from before the partition was lost says nothing of what its next owners did.
		if e := &events[i]; c.owns(e) && e.Kind != KindEnd {
			positions[e.Partition] = e.Resume
		}
	}
	return positions
}

func (c *Consumer) commit(ctx context.Context, positions Positions) error {
	if c.group == nil {
		return errUnnamed
	}
	var commits []*request
	for p, pos := range positions {
		s := c.streams[p]
		s.cancelCommit() // of an earlier position
		if q := s.commitIfNew(pos); q != nil {
			commits, c.activeAt = append(commits, q), time.Now()
		}
	}
	return c.r.callAll(ctx, commits...)
}

// commitAcknowledged keeps one commit in flight for each partition, so that one which is down holds up no other.
func (c *Consumer) commitAcknowledged() {
	for _, s := range c.streams {
		if s == nil || s.acknowledged == nil || c.r.pending(s.committing) {
			continue
		}
		if s.committing = s.commitIfNew(*s.acknowledged); s.committing != nil {
			c.r.submit(s.committing)
		}
		s.acknowledged = nil
	}
}

// lastCommits returns the commits that Acknowledge has promised, and that are not answered yet.
func (c *Consumer) lastCommits() (commits []*request) {
	for _, s := range c.streams {
		if s == nil {
			continue
		}
		q := s.committing
		if s.acknowledged != nil {
			q = s.commitIfNew(*s.acknowledged)
		} else if !c.r.pending(q) {
			q = nil
		}
		if s.cancelCommit(); q != nil {
			commits = append(commits, q)
		}
	}
	return commits
}

func (s *stream) cancelCommit() {
	if s.committing != nil {
		s.c.r.cancel(s.committing)
	}
	s.acknowledged, s.committing = nil, nil
}

// commitIfNew returns nil if there is nothing to store.
func (s *stream) commitIfNew(pos Position) *request {
	if !s.claimed || !s.uncommitted || pos.NeedsSnapshot {
		return nil
	}
	return s.commit(pos, func(err error) error {
		s.uncommitted = err != nil || !s.delivered.same(pos)
		s.committed = true
		delete(s.c.group.starved, s.partition)
		if client.Code(err) == "NOPOSITION" {
			return nil
		}
		return err
	})
}

// commit returns a request that stores a position. It calls done unless deposed.
func (s *stream) commit(pos Position, done func(error) error, options ...string) *request {
	args := []string{"CHANGES.COMMIT", strconv.Itoa(s.partition), s.c.r.cfg.Name, decimal(s.token), pos.Branch.String(), decimal(pos.Seq)}
	return call(s.partition, func(_ any, refused error) error {
		switch {
		case client.Code(refused) == "DEPOSED":
			s.depose()
			return nil
		case refused != nil:
			return done(fmt.Errorf("commit partition %d: %w", s.partition, refused))
		}
		return done(nil)
	}, append(args, options...)...)
}
