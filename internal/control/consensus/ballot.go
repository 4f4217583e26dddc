package consensus

import (
	"slices"

	"go.etcd.io/raft/v3"
	pb "go.etcd.io/raft/v3/raftpb"

	"example.com/baton/internal/cluster/partmap"
	"example.com/baton/internal/cluster/timing"
	"example.com/baton/internal/platform/host"
)

// ballot keeps a vote that its voter may have forgotten from electing anybody, with no help from any clock.
//
// A candidate asks twice. The first majority elects nobody, and only shows that a majority has the term on disk. From
// then on, any voter that restarts hears of the term from a reporter, and casts no new vote in it (see rejoin). So a
// vote that is asked for after that cannot be forgotten and given to another, and only such votes go to the library.
// The second round takes a round trip, but no sync.
type ballot struct {
	// As a candidate.
	term    uint64
	round   round
	asked   host.Instant // names the round. It only has to differ from the earlier ones.
	againAt host.Instant
	grants  map[partmap.NodeID]grant // of this round
	doubted bool                     // one that was counted is: see lines

	// As a voter: the round in which each candidate last asked. A vote names it.
	requests map[partmap.NodeID]host.Instant
}

type round uint8

const (
	spreading  round = iota // the term
	confirming              // the votes
)

type grant struct {
	doubted bool
	vote    *pb.Message
}

// start begins a round, whose requests are due at once.
func (b *ballot) start(r round, now host.Instant) {
	b.round, b.asked, b.againAt, b.grants = r, max(now, b.asked+1), now, map[partmap.NodeID]grant{}
}

// date stamps a request for a vote, or a vote. The first request of a term opens the ballot.
func (g *Group) date(m *pb.Message, wrapped *Message) {
	switch m.GetType() {
	case pb.MsgVote:
		b, now := &g.ballot, g.Host.Now()
		if m.GetTerm() != b.term {
			b.term, b.doubted = m.GetTerm(), false
			b.start(spreading, now)
		}
		wrapped.Asked, b.againAt = b.asked, now.Add(max(timing.BySize(g.Timing.Candidacy/4, g.voters), g.Lag))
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

// heardGrant takes a vote for this node.
func (g *Group) heardGrant(vote *pb.Message, wrapped *Message, now host.Instant) {
	if b := &g.ballot; g.standsIn(vote.GetTerm()) && wrapped.Asked == b.asked {
		b.grants[partmap.NodeID(vote.GetFrom())] = grant{wrapped.Doubted, vote}
		g.count(now)
	}
}

// count ends a round once it has a majority. This node's own vote must be on disk by then.
func (g *Group) count(now host.Instant) {
	b := &g.ballot
	if !g.standsIn(b.term) || g.writing || g.hard.Term != b.term {
		return
	}
	voters := g.current.Voters()
	backers := slices.DeleteFunc(slices.Clone(voters), func(id partmap.NodeID) bool { return b.grants[id].vote == nil })
	if 2*(len(backers)+1) <= len(voters) {
		return
	}
	for _, id := range backers {
		b.doubted = b.doubted || b.grants[id].doubted
	}
	if b.round == spreading {
		b.start(confirming, now)
		return
	}
	for _, id := range backers {
		_ = g.raft.Step(b.grants[id].vote) // it refuses only those of nodes that are not voters
	}
	if g.raft.BasicStatus().RaftState == raft.StateLeader {
		g.Log.Debug("won an election", "term", b.term, "entries", g.last().Index)
	}
}
