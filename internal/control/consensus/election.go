package consensus

import (
	"slices"
	"time"

	"go.etcd.io/raft/v3"
	pb "go.etcd.io/raft/v3/raftpb"

	"example.com/baton/internal/control/partmap"
	"example.com/baton/internal/platform/host"
)

const (
	ticksPerTimeout = 6
	// busiestGroup is how many voters get heartbeats at the full rate. A larger group shares as many, and waits longer.
	busiestGroup = 60
)

// election decides when to campaign, in place of the library's random timer, which would split the votes
// of 60 nodes. Voters stand in turn. A candidate counts votes only for Timing.Candidacy, and a node waits
// that out after boot, so a vote that it has forgotten has either elected somebody or never will.
type election struct {
	leader     partmap.NodeID // the last one known
	heardAt    host.Instant
	vacantAt   host.Instant // when this node last lost its leader; 0 while it has one
	campaignAt host.Instant
	attempts   int
	tickAt     host.Instant

	candidateTerm uint64
	candidateAt   host.Instant

	counted *partmap.Map
	voters  int // in that map
}

// patience is how long the leader may be silent.
func (g *Group) patience() time.Duration {
	if g.counted != g.current {
		g.counted, g.voters = g.current, len(g.current.Voters())
	}
	return g.Timing.Election * time.Duration(max(g.voters, busiestGroup)) / busiestGroup
}

// LostContact tells the group that a node's connection has closed, so that a killed leader
// is replaced at once. If it is alive, the pre-vote fails and nothing changes.
func (g *Group) LostContact(id partmap.NodeID) {
	if id == g.Leader() && id != g.Self.Node {
		g.heardAt = 0
		g.Wake.Post()
	}
}

// Resign asks another voter to take over.
func (g *Group) Resign(fit func(partmap.NodeID) bool) {
	if _, ok := g.Leading(); !ok || g.raft.BasicStatus().LeadTransferee != raft.None {
		return
	}
	progress := g.raft.Status().Progress
	for _, id := range g.current.Voters() {
		if p := progress[uint64(id)]; id != g.Self.Node && p.Match == g.last().Index && fit(id) {
			g.raft.TransferLeader(uint64(id))
			return
		}
	}
}

// turn is how long this node lets the voters before it try, counting round from the last leader.
func (g *Group) turn() (wait time.Duration, voters int) {
	rank := 0
	for _, n := range g.View().Nodes {
		if n.Voter && !n.Down && n.ID != g.leader {
			if voters++; n.ID-g.leader < g.Self.Node-g.leader { // unsigned, so it wraps round
				rank++
			}
		}
	}
	if wait = time.Duration(rank)*g.Timing.Stagger + g.Timing.Stagger/10; g.leader == g.Self.Node {
		wait += g.Timing.Stagger / 2 // its successor has the same rank
	}
	return wait, voters
}

func (g *Group) runElection(now host.Instant) host.Instant {
	if g.raft.BasicStatus().RaftState == raft.StateLeader {
		if now >= g.tickAt {
			g.raft.Tick()
			g.tickAt = now.Add(g.patience() / ticksPerTimeout)
		}
		g.leader, g.vacantAt, g.attempts = g.Self.Node, 0, 0
		return g.tickAt
	}
	if g.Leader() != 0 {
		if until := g.heardAt.Add(g.patience() + g.Slack); now < until {
			g.leader, g.vacantAt, g.attempts = g.Leader(), 0, 0
			return until
		}
		_ = g.raft.ForgetLeader()
	}
	if g.vacantAt == 0 {
		wait, _ := g.turn()
		g.vacantAt, g.campaignAt = now, now.Add(wait)
	}
	if now >= g.campaignAt {
		_, voters := g.turn()
		if g.campaignAt = now.Add(time.Duration(max(voters, 3)) * g.Timing.Stagger); g.current != nil && !g.last().behind(g.floor) {
			_ = g.raft.Campaign()
		}
	}
	return g.campaignAt
}

func (g *Group) stepElection(m *pb.Message, now host.Instant) {
	before := g.raft.BasicStatus()
	switch m.GetType() {
	case pb.MsgPreVote:
		// The candidate heard the same last heartbeat, but its timer may be a little ahead.
		if before.RaftState == raft.StateFollower && now.Sub(g.heardAt) > g.patience()*3/4+g.Slack/2 {
			_ = g.raft.ForgetLeader()
		}
	case pb.MsgVoteResp:
		if now.Sub(g.candidateAt) > g.Timing.Candidacy {
			return
		}
	}
	_ = g.raft.Step(m) // it refuses only answers from nodes that are not voters
	after := g.raft.BasicStatus()
	if after.RaftState == raft.StateLeader && before.RaftState != raft.StateLeader {
		g.Log.Debug("won an election", "term", after.GetTerm(), "entries", g.last().Index)
	}
	if after.Lead == m.GetFrom() && slices.Contains([]pb.MessageType{pb.MsgHeartbeat, pb.MsgApp, pb.MsgSnap}, m.GetType()) {
		g.heardAt = now
	}
	if after.RaftState == raft.StateCandidate && after.GetTerm() != g.candidateTerm {
		g.candidateTerm, g.candidateAt = after.GetTerm(), now
	}
	if after.Lead == raft.None && after.GetVote() != raft.None && (after.GetVote() != before.GetVote() || after.GetTerm() != before.GetTerm()) {
		// An election is under way. Give it time, and more each time, since disks may be slow.
		wait, _ := g.turn()
		if g.vacantAt == 0 {
			g.vacantAt = now
		}
		backoff := min(g.patience()/4<<min(g.attempts, 5), g.Timing.Candidacy)
		if g.attempts > 0 { // voters that count from different leaders can share a turn, and would split the votes for ever
			wait += time.Duration(g.Host.Random() % uint64(backoff/2))
		}
		g.campaignAt = now.Add(backoff + wait)
		g.attempts++
	}
}
