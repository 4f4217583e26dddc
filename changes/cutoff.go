package changes

import (
	"context"
	"slices"
	"strconv"
	"strings"
	"time"

	"example.com/baton/client"
)

// A process that is cut off from one node still sends heartbeats, so its share there would reach nobody. It therefore
// leaves the list for a moment, and the others claim all that it had. When it is back it claims its share again, but the
// claims to that node do not arrive, and a process keeps a partition until it is deposed.
//
// It first asks another node, since a partition that is down for everybody is no reason to disturb the rest.

const (
	cutOffAfter = 2 * silenceLimit // well above a failover
	asideFor    = 2 * time.Second  // for which the others need a few heartbeats
	// Processes that are cut off together take each other's stepping aside for a stall, and so would take turns for ever.
	// Each turn within turnMemory of the last therefore waits twice as long, up to mostTurns times.
	turnMemory, mostTurns = 10 * time.Minute, 5
)

type cutOff struct {
	askedAt    time.Time
	asideUntil time.Time
	turns      int
	heldAt     time.Time // when a snapshot last held a repeat back
	// asideFrom is the member list when it last stepped aside. Until that changes, the partitions that it has not claimed since have other owners.
	asideFrom []string
}

// noteTakers is given each new list. One that has left it has dropped what it took over, even if it comes back.
func (g *group) noteTakers(members []string) {
	if slices.ContainsFunc(g.asideFrom, func(member string) bool { return member != g.self && !slices.Contains(members, member) }) {
		g.asideFrom = nil
	}
}

// watchReach runs every tick.
func (g *group) watchReach(now time.Time) {
	r := g.c.r
	if len(g.members) < 2 || now.Sub(g.changedAt) < cutOffAfter || now.Sub(g.askedAt) < cutOffAfter {
		return
	}
	g.askedAt = now.Add(time.Second - cutOffAfter) // looking is cheap, but not worth every tick
	if !g.mayStepAside(now) {
		return
	}
	for p, s := range g.c.streams {
		if s == nil || !s.claimed && (g.roles[p] != owner || slices.Equal(g.members, g.asideFrom)) {
			continue
		}
		if q := s.request; q != nil && q.unreached && !q.troubled.IsZero() && now.Sub(q.troubled) > cutOffAfter && r.pending(q) {
			g.askedAt = now
			other, unreached := r.routes.Active(r.membersAt), q.addr
			r.workers.Go(func() { g.askOther(other, unreached, p) })
			return
		}
	}
}

// mayStepAside holds back a repeat, which also waits for the snapshots that are arriving, since it would begin them again.
func (g *group) mayStepAside(now time.Time) bool {
	if !g.repeats(now) {
		return true
	}
	if slices.ContainsFunc(g.c.streams, func(s *stream) bool {
		return s != nil && s.claimed && s.delivered.NeedsSnapshot && s.request != nil && !s.request.unreached
	}) {
		g.heldAt = now
		return false
	}
	return now.Sub(g.asideUntil) >= cutOffAfter<<g.turns
}

// repeats reports whether the last turn is remembered. No snapshot outlasts that, however long it takes.
func (g *group) repeats(now time.Time) bool {
	return min(now.Sub(g.asideUntil), now.Sub(g.heldAt)) <= turnMemory
}

func (g *group) stepAside(now time.Time) {
	if g.turns = min(g.turns+1, mostTurns); !g.repeats(now) {
		g.turns = 0
	}
	g.asideUntil, g.asideFrom = now.Add(asideFor), g.members
}

// askOther steps aside if a node sends it to the one that it cannot reach, and so takes that for a live active.
func (g *group) askOther(other, unreached string, partition int) {
	r := g.c.r
	conn, err := r.cfg.dial(r.ctx, other)
	if err != nil {
		return
	}
	defer conn.Close()
	ctx, cancel := context.WithTimeout(r.ctx, silenceLimit)
	defer cancel()
	_, err = conn.Call(ctx, "CHANGES.LOG", strconv.Itoa(partition))
	if client.Code(err) != "MOVED" || !strings.HasSuffix(client.Message(err), " "+unreached) {
		return
	}
	r.locked(func() {
		r.cfg.Logger.Warn("cut off from a node, so the other processes of this name will take its partitions there", "node", unreached)
		g.stepAside(time.Now())
	})
}
