package changes

import (
	"bytes"
	"cmp"
	"context"
	"crypto/sha256"
	"slices"
	"strconv"
	"time"

	"example.com/baton/client"
)

const (
	slowestHeartbeat = 250 * time.Millisecond
	memberLife       = 3 * time.Second // outlasts a heartbeat stuck behind parked commands
	downPatience     = 2 * time.Second // for every partition to answer a name that joins
	leaveTimeout     = 500 * time.Millisecond
	seatLife         = 5 * time.Second // for a successor to take a seat
)

// heartbeatEvery is how soon one of so many processes hears that another has gone. A few ask at every tick.
func heartbeatEvery(members int) time.Duration {
	if members < 2 {
		return slowestHeartbeat
	}
	return min(time.Duration(members)*5*time.Millisecond, slowestHeartbeat)
}

// A Seat is a process's place among those of its name. It decides which partitions are that process's.
type Seat string

// A group is this process's membership of a named consumer.
//
// The member list only says how to share the partitions. Safety comes from claims: each gives a new token, and the
// partition then refuses commits, and ends streams, that have an older one. So a process claims its share and does not
// give it up: it is deposed when the rightful owner claims. It claims only on hearing a fresh list. So two processes
// that disagree trade a partition at most once a heartbeat, and one that is cut off from the list takes nothing back.
//
// A claim spares a live owner that would lose a snapshot, or its work for a second time, until that has committed.
// Otherwise a process that keeps crashing would keep the others from getting anywhere.
//
// Heartbeats show only that the process runs. So if its caller has stalled, it takes itself off the list until the next
// Poll or commit. Only then does it give partitions up by itself, since it may be too far behind on its links to hear
// that it is deposed. If no other process is there to take over, it keeps what it has.
//
// State that is only in memory dies with its owner, and a busy cluster takes seconds to send it again. So with
// Config.InMemory the next in line follows the partition too, as its standby. It has no claim and commits nothing. A
// standby that becomes the owner goes on from where it is, and so does an owner that becomes the standby. A process claims
// a partition only once it has built it, so that the old owner answers for it until then.
type group struct {
	c         *Consumer
	seat      Seat
	self      string   // on the list
	heartbeat *request // nil when none is in flight
	beatAt    time.Time
	heardAt   time.Time // when the last heartbeat that arrived was sent
	left      bool

	wasStalled bool
	ackedAt    time.Time // when acknowledgements were last committed

	members   []string
	roles     []role // by partition; follows from members
	joinedAt  time.Time
	listedAt  time.Time // when the last list was asked for
	changedAt time.Time // when one last differed
	cutOff

	starved map[int]bool // the partitions that it lost before it could commit anything, and has not committed since
	claimed map[int]bool // those that it has ever owned
	shared  bool         // a list has had another process

	rewinding map[int]*request // by partition: see rewindAll
	foreign   map[int]bool     // the partitions that refused that, and that this process has not claimed since
}

// noteClaim reports whether a partition can have had no earlier owner since this process joined.
func (g *group) noteClaim(partition int) (first bool) {
	first, g.claimed[partition] = !g.shared && !g.claimed[partition], true
	return first
}

func (g *group) joined() bool { return g.members != nil }

// lostTouch reports whether this process may have dropped off the list, so that others own its partitions unknown to it.
func (g *group) lostTouch() bool { return time.Since(g.heardAt) >= memberLife }

// alone is false for a process that has stalled, and so is not on the list.
func (g *group) alone() bool { return len(g.members) == 1 && g.members[0] == g.self }

// settled reports whether the share is this process's for good. At first the list may hold a dead
// predecessor, whose partitions are still to come.
func (g *group) settled() bool {
	return g.joined() && (g.alone() || g.listedAt.Sub(g.joinedAt) > memberLife+2*slowestHeartbeat)
}

// hasShare is false from when a loss or another process takes a partition until the next list, which may give it back.
func (g *group) hasShare() bool {
	for p, role := range g.roles {
		if role == owner && g.c.streams[p] == nil {
			return false
		}
	}
	return true
}

func (r *router) announce(member string, life time.Duration, answered func(any, error) error, options ...string) *request {
	p, args := r.membersAt, append([]string{"CHANGES.MEMBERS", r.cfg.Name, member, milliseconds(life)}, options...)
	if p != 0 {
		args = append(args, "PARTITION", strconv.Itoa(p))
	}
	q := call(p, answered, args...)
	q.prompt = true // on a slow network a batch can outlast a member's life
	return q
}

func (g *group) stalled() bool {
	return g.c.idleFor() > cmp.Or(g.c.r.cfg.StallLimit, DefaultStallLimit)
}

// tend runs every tick.
func (g *group) tend() {
	if g.left {
		return
	}
	now := time.Now()
	due := func(last time.Time, every time.Duration) bool { return now.Sub(last) > every-tick/2 }
	if due(g.ackedAt, commitEvery) {
		g.ackedAt = now
		g.c.commitAcknowledged()
	}
	g.watchReach(now)
	if g.heartbeat != nil && g.heartbeat.partition != g.c.r.membersAt {
		g.c.r.cancel(g.heartbeat)
		g.heartbeat = nil
	}
	if g.heartbeat != nil || !due(g.beatAt, heartbeatEvery(len(g.members))) {
		return
	}
	life, stalled := memberLife, g.stalled()
	if stalled {
		if life = 0; !g.wasStalled {
			g.c.r.cfg.Logger.Warn("making no progress, so any other process of this name will take its partitions", "for", g.c.idleFor().Round(time.Second))
		}
	}
	if now.Before(g.asideUntil) {
		life, stalled = 0, true
	}
	g.heartbeat, g.beatAt, g.wasStalled = g.c.r.announce(g.self, life, g.listed, "CONNECTED"), now, stalled
	g.c.r.submit(g.heartbeat)
}

// leave commits what has been acknowledged, and tells the others for how long to keep its share free.
func (g *group) leave(kept time.Duration) {
	if g.left {
		return
	}
	g.left = true
	if g.heartbeat != nil {
		g.c.r.cancel(g.heartbeat)
	}
	// If either fails, the next owners wait a little longer or repeat a little more.
	within := func(requests ...*request) {
		ctx, cancel := context.WithTimeout(context.Background(), leaveTimeout)
		defer cancel()
		_ = g.c.r.callAll(ctx, requests...)
	}
	within(g.c.lastCommits()...)
	within(g.c.r.announce(g.self, kept, func(any, error) error { return nil }))
}

func (g *group) listed(reply any, refused error) error {
	if g.heartbeat = nil; refused != nil {
		return refused
	}
	if g.lostTouch() {
		for _, s := range g.c.streams {
			if s != nil {
				s.catchUp()
			}
		}
	}
	g.heardAt = g.beatAt
	items, _ := reply.([]any)
	if len(items) == 0 {
		return nil // the active is new, and has not heard from everyone yet
	}
	members := make([]string, len(items))
	for i, item := range items {
		members[i], _ = item.(string)
	}
	if g.listedAt = g.beatAt; !g.joined() || !slices.Contains(members, g.self) { // one that has stalled joins anew
		g.joinedAt = time.Now()
	}
	if !slices.Equal(members, g.members) {
		g.noteTakers(members)
		g.shared = g.shared || slices.ContainsFunc(members, func(member string) bool {
			return member != g.self && followedBy(member)&g.c.r.cfg.databases() != 0
		})
		g.members, g.roles, g.changedAt = members, make([]role, len(g.c.streams)), time.Now()
		var followers [client.Databases][]string
		for database := range followers {
			followers[database] = following(members, database)
		}
		for p := range g.roles {
			switch first, second := candidates(followers[g.c.r.routes.Database(p)], p); {
			case first == g.self:
				g.roles[p] = owner
			case second == g.self && g.c.r.cfg.InMemory:
				g.roles[p] = standby
			}
		}
	}
	for p, role := range g.roles {
		g.assign(p, role)
	}
	return nil
}

// A role is what the member list makes of this process for one partition.
type role uint8

const (
	outsider role = iota
	standby
	owner
)

func (g *group) assign(partition int, role role) {
	s := g.c.streams[partition]
	switch {
	case g.rewinding[partition] != nil:
	case s == nil && role != outsider:
		s = &stream{c: g.c, partition: partition}
		if g.c.streams[partition] = s; role == owner && g.mayClaim(s) {
			s.claim()
		} else {
			s.standBy()
		}
	case s == nil:
	case role == owner && s.spared != "":
		if !g.isLive(s.spared) || time.Since(s.sparedAt) > commitEvery {
			s.claim()
		}
	case role == owner && s.standby && g.mayClaim(s):
		s.claim()
	case role == standby && !s.claimed && !s.standby:
		s.standBy()
	case role == outsider && (!s.claimed || g.wasStalled):
		s.drop()
	}
}

// isLive reports whether another process is on the list.
func (g *group) isLive(member string) bool {
	return member != g.self && slices.Contains(g.members, member)
}

func (g *group) mayClaim(s *stream) bool {
	return !g.c.r.cfg.InMemory || s.built || g.alone()
}

// candidates is rendezvous hashing: a member that joins or leaves moves only its own share,
// and the partitions of one that leaves go to those that came second.
func candidates(members []string, partition int) (first, second string) {
	var best, next [sha256.Size]byte
	for _, member := range members {
		switch score := sha256.Sum256([]byte(member + ":" + strconv.Itoa(partition))); {
		case bytes.Compare(score[:], best[:]) > 0:
			best, first, next, second = score, member, best, first
		case bytes.Compare(score[:], next[:]) > 0:
			next, second = score, member
		}
	}
	return first, second
}
