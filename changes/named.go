package changes

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"slices"
	"strconv"
	"strings"
	"time"

	"example.com/baton/client"
)

var errUnnamed = errors.New("the consumer has no name")

func call(partition int, answered func(any, error) error, args ...string) *request {
	return &request{partition: partition, command: func() []string { return args }, answered: answered}
}

func (s *stream) claim() {
	c := s.c
	spare := s.spared == "" || c.group.isLive(s.spared)
	s.standby, s.spared = false, ""
	if _, bound := c.generations[s.partition]; !bound {
		s.submit(c.ask(s.partition, func(string) { s.claim() }))
		return
	}
	command := func() []string {
		args := c.claimCommand(s.partition)
		if c.r.atLevel4() && spare && !c.r.cfg.InMemory {
			args = append(args, "SPARE")
		}
		return args
	}
	s.submit(&request{command: command, answered: s.claimAnswered})
}

func (c *Consumer) claimCommand(partition int) []string {
	args := []string{"CHANGES.CLAIM", strconv.Itoa(partition), c.r.cfg.Name}
	if c.r.atLevel4() {
		args = append(args, "GENERATION", decimal(cmp.Or(c.generations[partition], anyGeneration)))
	}
	return args
}

func (c *Consumer) claimRefusal(partition int, refused error) error {
	return fmt.Errorf("claim partition %d: %w", partition, c.r.cfg.refusal(refused))
}

// appendOwner adds the claim to an OPEN. An owner with its state in memory need not be spared, since it goes on as a standby.
func (s *stream) appendOwner(args []string) []string {
	cfg, g := &s.c.r.cfg, s.c.group
	args = append(args, "OWNER", cfg.Name, decimal(s.token))
	switch {
	case !s.c.r.atLevel4(), cfg.InMemory:
		return args
	case g.starved[s.partition]:
		return append(args, "MEMBER", g.self, "STARVED")
	}
	return append(args, "MEMBER", g.self)
}

// standBy follows the partition without a claim.
func (s *stream) standBy() {
	s.cancelCommit()
	s.standby, s.claimed, s.token = true, false, 0
	s.resumeInMemory()
}

func (s *stream) claimAnswered(reply any, refused error) error {
	if client.Code(refused) == "SPARED" {
		s.spared, s.sparedAt = strings.TrimPrefix(client.Message(refused), "SPARED "), time.Now()
		return nil
	}
	if refused != nil {
		return s.c.claimRefusal(s.partition, refused)
	}
	f := fieldsOf(reply)
	s.claimed, s.token = true, f.Natural("token")
	s.c.generations[s.partition] = cmp.Or(s.c.generations[s.partition], s.token)
	pos, stored := Position{History: s.c.r.history}, f.Value("seq") != nil
	if stored {
		pos.Branch, pos.Seq = f.id("branch"), f.Natural("seq")
	}
	rewound, keep := f.Natural("rewound") != 0, f.Natural("keep")
	if f.Err() != nil {
		return f.Err()
	}
	s.resume(record{pos, stored, rewound, keep})
	return nil
}

// commitStart stores a new consumer's first position before anything is delivered. Otherwise a
// successor would start from its own "now", and skip what this process had not finished.
func (s *stream) commitStart() {
	s.submit(s.commit(s.delivered, func(err error) error {
		if err == nil {
			s.placed = true
			s.open()
		}
		return err
	}, "INITIAL"))
}

// storeGiven is commitStart for a position from Config.Positions, once the stream has opened at seq.
// One that must roll back is not stored, since a commit would say that the sink knows of the loss.
func (s *stream) storeGiven(seq uint64) {
	if s.unstored = seq == s.fetched.Seq && !s.missedLoss() && !s.delivered.NeedsSnapshot; s.unstored {
		s.c.r.submit(s.commit(s.c.r.cfg.Positions[s.partition], func(err error) error {
			if s.unstored = false; client.Code(err) == "NOPOSITION" { // a snapshot is on its way
				return nil
			}
			return err
		}))
	}
}

// depose is called once another process has claimed the partition.
func (s *stream) depose() {
	switch {
	case s.c.streams[s.partition] != s || s.standby:
	case s.c.r.cfg.InMemory:
		s.standBy() // until the next member list says more
	default:
		if s.uncommitted && !s.committed {
			s.c.group.starved[s.partition] = true
		}
		s.drop()
	}
}

// drop stops following the partition, and withdraws its events that Poll has not returned.
func (s *stream) drop() {
	c := s.c
	c.streams[s.partition] = nil
	c.r.cancel(s.request)
	s.cancelCommit()
	if !s.claimed && !s.placed {
		return
	}
	c.queue = slices.DeleteFunc(c.queue, func(e Event) bool { return e.Partition == s.partition })
	c.queue = append(c.queue, Event{
		Partition: s.partition, Kind: KindEnd, Reason: Deposed,
		Branch: s.delivered.Branch, Seq: s.delivered.Seq, Resume: s.delivered, Token: s.token,
	})
}

// Forget removes the named consumer cfg.Name and its positions from cfg.Databases, or if that is empty from every
// database. It fails if a process of the name goes on running for some seconds. One that has stalled or is frozen
// does not count, and gets a ForgottenError if it goes on.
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
	if r.staysRunning(ctx) {
		return fmt.Errorf("a process of %q is running: stop that first", cfg.Name)
	}
	return r.tellAll(ctx, "CHANGES.FORGET", cfg.Name)
}

// ForgetLost gives up the names that restores and forced recoveries have lost so far, and that have not come back, in
// cfg.Databases or in every database that has been used. An unknown name is then new there, and gets no UnsureError.
func ForgetLost(ctx context.Context, cfg Config) error {
	r, err := connect(ctx, cfg)
	if err != nil {
		return err
	}
	defer r.close()
	r.locked(func() { err = r.tellAll(ctx, "CHANGES.FORGETLOST") })
	return err
}

// tellAll sends a command to each partition in use, of Config.Databases or of every database.
func (r *router) tellAll(ctx context.Context, command string, args ...string) error {
	var requests []*request
	for p := range r.routes.AllPartitions() {
		if r.routes.Active(p) != "" && (len(r.cfg.Databases) == 0 || r.cfg.databases().has(r.routes.Database(p))) {
			words := append([]string{command, strconv.Itoa(p)}, args...)
			requests = append(requests, call(p, func(_ any, refused error) error { return refused }, words...))
		}
	}
	return r.callAll(ctx, requests...)
}

// staysRunning gives the name's processes time to leave: a gateway's outlives its client, and a frozen one its last heartbeat.
// If no list can be had, it reports false, since forgetting may be what lets the cluster go on.
func (r *router) staysRunning(ctx context.Context) (running bool) {
	ctx, cancel := context.WithTimeout(ctx, memberLife+downPatience)
	defer cancel()
	for listed := false; ; {
		_ = r.callAll(ctx, r.announce("forget", 0, func(reply any, _ error) error {
			var members []any
			members, listed = reply.([]any)
			running = slices.ContainsFunc(members, func(member any) bool {
				id, _ := member.(string)
				return len(r.cfg.Databases) == 0 || followedBy(id)&r.cfg.databases() != 0
			})
			return nil
		}))
		if listed && !running || ctx.Err() != nil || r.err != nil {
			return running
		}
		pause, resume := context.WithTimeout(ctx, slowestHeartbeat)
		_ = r.await(pause, func() bool { return false })
		resume()
	}
}
