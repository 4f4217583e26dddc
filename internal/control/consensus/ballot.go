package consensus

import (
	"maps"
	"slices"

	"go.etcd.io/raft/v3"
	pb "go.etcd.io/raft/v3/raftpb"

	"example.com/baton/internal/control/partmap"
	"example.com/baton/internal/platform/host"
)

// ballot keeps a vote that its voter may have forgotten from electing anybody.
//
// A vote counts only for Timing.Candidacy after it was asked for, and a restarted node waits that long before it
// rejoins. The sync of a vote may take longer. So the candidate keeps asking, and a vote names the last request that
// came before it was sent. The library cannot take a vote back, so it is given one only while all that it has are fresh.
type ballot struct {
	// As a candidate.
	term    uint64
	since   host.Instant // no vote that was asked for earlier counts
	againAt host.Instant
	grants  map[partmap.NodeID]*grant
	doubted bool // one that was counted is: see lines

	// As a voter: when each candidate last asked, on that one's clock.
	requests map[partmap.NodeID]host.Instant
}

type grant struct {
	asked   host.Instant
	doubted bool
	vote    *pb.Message // nil once the library has it
}

// date stamps a request for a vote, or a vote. The first request of a term opens the ballot.
func (g *Group) date(m *pb.Message, wrapped *Message) {
	switch m.GetType() {
	case pb.MsgVote:
		b, now := &g.ballot, g.Host.Now()
		if m.GetTerm() != b.term {
			b.term, b.since, b.doubted, b.grants = m.GetTerm(), now, false, map[partmap.NodeID]*grant{}
		}
		wrapped.Asked, b.againAt = now, now.Add(g.Timing.Candidacy/4)
	case pb.MsgVoteResp:
		wrapped.Asked = g.ballot.requests[partmap.NodeID(m.GetTo())]
	}
}

// sendRequests sends the requests for votes, and returns the other messages. They promise nothing, so need not wait for
// the candidate's sync. If they did, and that were slow, every other voter would stand meanwhile.
func (g *Group) sendRequests(messages []*pb.Message) (others []*pb.Message) {
	for i, m := range messages {
		if m.GetType() == pb.MsgVote {
			g.send(messages[i : i+1])
		} else {
			others = append(others, m)
		}
	}
	return others
}

func (g *Group) standsIn(term uint64) bool {
	s := g.raft.BasicStatus()
	return s.RaftState == raft.StateCandidate && s.GetTerm() == term && term == g.ballot.term
}

// askAgain repeats a candidate's requests, and returns when it will next.
func (g *Group) askAgain(now host.Instant) host.Instant {
	if !g.standsIn(g.ballot.term) {
		return host.Never
	}
	if now >= g.ballot.againAt {
		g.ballot.againAt = host.Never
		var requests []*pb.Message
		for _, id := range without(g.current.Voters(), g.Self.Node) {
			requests = append(requests, &pb.Message{
				Type: pb.MsgVote.Enum(), From: new(uint64(g.Self.Node)), To: new(uint64(id)),
				Term: new(g.ballot.term), LogTerm: new(g.last().Term), Index: new(g.last().Index),
			})
		}
		g.send(requests)
	}
	return g.ballot.againAt
}

func (g *Group) fresh(asked, now host.Instant) bool {
	return g.ballot.since <= asked && asked <= now && now.Sub(asked) <= g.Timing.Candidacy
}

// heardGrant takes a vote for this node.
func (g *Group) heardGrant(vote *pb.Message, wrapped *Message, now host.Instant) {
	b, from := &g.ballot, partmap.NodeID(vote.GetFrom())
	if !g.standsIn(vote.GetTerm()) || !g.fresh(wrapped.Asked, now) {
		return
	}
	if b.grants[from] == nil {
		b.grants[from] = &grant{vote: vote, doubted: wrapped.Doubted}
	}
	b.grants[from].asked = max(b.grants[from].asked, wrapped.Asked)
	g.count(now)
}

// count gives the library the votes that it may have. It has none before this node's own is on disk, or that one could
// complete the majority at any later time.
func (g *Group) count(now host.Instant) {
	b := &g.ballot
	if !g.standsIn(b.term) || g.writing || g.hard.Term != b.term {
		return
	}
	for _, held := range b.grants {
		if held.vote == nil && !g.fresh(held.asked, now) {
			return
		}
	}
	for _, id := range slices.Sorted(maps.Keys(b.grants)) {
		if held := b.grants[id]; held.vote != nil && g.fresh(held.asked, now) {
			_ = g.raft.Step(held.vote) // it refuses only those of nodes that are not voters
			held.vote, b.doubted = nil, b.doubted || held.doubted
		}
	}
	if g.raft.BasicStatus().RaftState == raft.StateLeader {
		g.Log.Debug("won an election", "term", b.term, "entries", g.last().Index)
	}
}
