package changes

import (
	"bytes"
	"context"
	"crypto/rand"
	"crypto/sha256"
	"errors"
	"fmt"
	"slices"
	"strconv"
	"time"

	"example.com/baton/client"
)

const (
	heartbeatEvery = 250 * time.Millisecond
	memberLife     = 3 * time.Second // outlasts a heartbeat stuck behind parked commands
	leaveTimeout   = 500 * time.Millisecond
)

var errUnnamed = errors.New("the consumer has no name")

// A group is this process's membership of a named consumer.
//
// The member list only advises. Safety comes from the claim: each gives a new token, and the
// partition refuses commits and ends streams under older ones. So a process claims its share and
// never lets go; it is deposed when the rightful owner claims. It claims only on hearing a fresh
// list, so two that disagree trade a partition at worst once a heartbeat, and one that is cut off
// from the list takes nothing back.
type group struct {
	c         *Consumer
	self      string
	heartbeat *request // nil when none is in flight
	left      bool

	members  []string
	share    []bool // by partition; follows from members
	joinedAt time.Time
}

// join first checks the name's options in partition 0, which all its processes ask. Checks in their
// own shares alone would pass two that began together with different options.
func (c *Consumer) join(ctx context.Context) error {
	cfg := &c.r.cfg
	bind := call(0, func(_ any, refused error) error { return cfg.mismatch(refused) },
		cfg.appendFilter([]string{"CHANGES.BIND", "0", cfg.Name})...)
	if err := c.r.callAll(ctx, bind); err != nil {
		return err
	}
	c.group = &group{c: c, self: rand.Text()}
	c.group.beat()
	c.r.every(heartbeatEvery, c.group.beat)
	return nil
}

func (g *group) joined() bool { return g.members != nil }

// settled reports whether the share is this process's for good. At first the list may hold a dead
// predecessor, whose partitions are still to come.
func (g *group) settled() bool {
	return g.joined() && (len(g.members) == 1 || time.Since(g.joinedAt) > memberLife+2*heartbeatEvery)
}

func (g *group) announce(life time.Duration, answered func(any, error) error) *request {
	return call(0, answered, "CHANGES.MEMBERS", g.c.r.cfg.Name, g.self, milliseconds(life))
}

func (g *group) beat() {
	if g.heartbeat == nil && !g.left {
		g.heartbeat = g.announce(memberLife, g.listed)
		g.c.r.submit(g.heartbeat)
	}
}

// leave spares the others the wait for this process's life to run out.
func (g *group) leave() {
	if g.left {
		return
	}
	g.left = true
	if g.heartbeat != nil {
		g.c.r.cancel(g.heartbeat)
	}
	ctx, cancel := context.WithTimeout(context.Background(), leaveTimeout)
	defer cancel()
	_ = g.c.r.callAll(ctx, g.announce(0, func(any, error) error { return nil })) // failing costs only that wait
}

func (g *group) listed(reply any, refused error) error {
	g.heartbeat = nil
	items, _ := reply.([]any)
	if len(items) == 0 {
		return refused // or the active is new, and has not heard from everyone yet
	}
	members := make([]string, len(items))
	for i, item := range items {
		members[i], _ = item.(string)
	}
	if !g.joined() {
		g.joinedAt = time.Now()
	}
	if !slices.Equal(members, g.members) {
		g.members, g.share = members, make([]bool, len(g.c.streams))
		for p := range g.share {
			g.share[p] = owner(members, p) == g.self
		}
	}
	for p, s := range g.c.streams {
		switch {
		case s == nil && g.share[p]:
			s = &stream{c: g.c, partition: p}
			g.c.streams[p] = s
			s.submit(call(p, s.claimAnswered, "CHANGES.CLAIM", strconv.Itoa(p), g.c.r.cfg.Name))
		case s != nil && !s.claimed && !g.share[p]:
			s.depose()
		}
	}
	return nil
}

// owner is rendezvous hashing: a member that joins or leaves moves only its own share.
func owner(members []string, partition int) (winner string) {
	var best [sha256.Size]byte
	for _, member := range members {
		score := sha256.Sum256([]byte(member + ":" + strconv.Itoa(partition)))
		if bytes.Compare(score[:], best[:]) > 0 {
			best, winner = score, member
		}
	}
	return winner
}

func call(partition int, answered func(any, error) error, args ...string) *request {
	return &request{partition: partition, command: func() []string { return args }, answered: answered}
}

func (s *stream) claimAnswered(reply any, refused error) error {
	if refused != nil {
		return fmt.Errorf("claim partition %d: %w", s.partition, refused)
	}
	f := fieldsOf(reply)
	s.claimed, s.token = true, f.Natural("token")
	pos, stored := Position{History: s.c.r.history}, f.Value("seq") != nil
	if stored {
		pos.Branch, pos.Seq = f.id("branch"), f.Natural("seq")
	}
	rewound, keep := f.Natural("rewound") != 0, f.Natural("keep")
	if f.Err() != nil {
		return f.Err()
	}
	switch cfg := &s.c.r.cfg; {
	case !rewound:
	case cfg.Resync || cfg.From == Snapshot && pos.Seq == 0:
		pos, stored = Position{History: pos.History, NeedsSnapshot: true}, true
		if cfg.Resync { // else the snapshot's own rollback will do
			s.tellRewound(0, pos)
		}
	case !stored && cfg.From == Now:
		s.rewound = true
	default:
		s.tellRewound(keep, pos)
		stored = true
	}
	s.start(pos, stored)
	return nil
}

// tellRewound queues the rollback that a claim reported. The stream resumes later than keep if the
// name began there with Now.
func (s *stream) tellRewound(keep uint64, resume Position) {
	e := Event{Partition: s.partition, Kind: KindRollback, Reason: Rewound, Seq: keep, Resume: resume, Token: s.token}
	if keep == resume.Seq {
		e.Branch = resume.Branch
	}
	s.c.queue = append(s.c.queue, e)
}

// commitStart stores a new consumer's first position before anything is delivered. Otherwise a
// successor would start from its own "now", and skip what this process had not finished. A rollback
// that the sink is owed stays owed.
func (s *stream) commitStart() {
	if s.rewound {
		s.rewound = false
		s.tellRewound(0, s.fetched)
	}
	s.submit(s.commit(s.delivered, func(err error) error {
		if err == nil {
			s.placed = true
			s.open()
		}
		return err
	}, "INITIAL"))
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

// depose stops following the partition, and withdraws its events that Poll has not returned.
func (s *stream) depose() {
	c := s.c
	if c.streams[s.partition] != s {
		return
	}
	c.streams[s.partition] = nil
	c.r.cancel(s.request)
	if !s.claimed {
		return
	}
	c.queue = slices.DeleteFunc(c.queue, func(e Event) bool { return e.Partition == s.partition })
	c.queue = append(c.queue, Event{
		Partition: s.partition, Kind: KindEnd, Reason: Deposed,
		Branch: s.delivered.Branch, Seq: s.delivered.Seq, Resume: s.delivered, Token: s.token,
	})
}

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
	positions := Positions{}
	for i := range events {
		// An event from before the partition was lost says nothing of what its next owners did.
		e := &events[i]
		if s := c.streams[e.Partition]; s != nil && s.token == e.Token && e.Kind != KindEnd {
			positions[e.Partition] = e.Resume
		}
	}
	return c.commit(ctx, positions)
}

func (c *Consumer) commit(ctx context.Context, positions Positions) error {
	if c.group == nil {
		return errUnnamed
	}
	var commits []*request
	for p, pos := range positions {
		s := c.streams[p]
		if !s.uncommitted || pos.NeedsSnapshot {
			continue
		}
		commits = append(commits, s.commit(pos, func(err error) error {
			s.uncommitted = err != nil || !s.delivered.same(pos)
			if client.Code(err) == "NOPOSITION" {
				return nil
			}
			return err
		}))
	}
	return c.r.callAll(ctx, commits...)
}

// Forget removes the named consumer cfg.Name and its positions from the cluster. Stop its
// processes first, or they will claim their partitions again.
func Forget(ctx context.Context, cfg Config) error {
	if cfg.Name == "" {
		return errUnnamed
	}
	r, err := connect(ctx, cfg)
	if err != nil {
		return err
	}
	defer r.close()
	r.mu.Lock()
	defer r.mu.Unlock()
	requests := make([]*request, r.routes.Partitions())
	for p := range requests {
		requests[p] = call(p, func(_ any, refused error) error { return refused }, "CHANGES.FORGET", strconv.Itoa(p), cfg.Name)
	}
	return r.callAll(ctx, requests...)
}
