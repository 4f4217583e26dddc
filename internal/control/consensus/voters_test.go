package consensus

import (
	"fmt"
	"testing"
	"time"

	pb "go.etcd.io/raft/v3/raftpb"

	"example.com/baton/internal/cluster/partmap"
)

func (v *voter) proposeVoter(id partmap.NodeID, votes bool) {
	v.edit(id, func(n *partmap.Node) { n.Voter = votes })
}

// setVoter has node 1 give or take a vote.
func (a *assembly) setVoter(id partmap.NodeID, votes bool) {
	a.Helper()
	a.voters[1].proposeVoter(id, votes)
	a.await("the change of voters", everything, func() bool { return a.voters[1].view.Node(id).Voter == votes })
	a.agree()
}

// electing lets only one node campaign.
func electing(id partmap.NodeID, passes filter) filter {
	return func(l letter) bool { return passes(l) && (l.from == id || !l.is(pb.MsgPreVote)) }
}

// Nodes 1, 3 and 5 are a majority of the former voters. What they commit, 2 and 4 could not report to 3.
func TestLeavingVoterCompletesNoMajority(t *testing.T) {
	for _, candidate := range []partmap.NodeID{1, 5} {
		t.Run(fmt.Sprint("candidate ", candidate), func(t *testing.T) {
			onBadDisks(t, 5, func(a *assembly, n []*voter, restart3 func()) {
				n[1].proposeVoter(5, false)
				a.run(func(l letter) bool { return l.from == 1 }, 20*time.Millisecond)
				a.run(nothing, 2*time.Second)
				a.run(electing(candidate, among(1, 3, 5)), 2*time.Second)
				restart3()
				n[3].view = n[1].view
				a.run(among(2, 3, 4), 4*time.Second)
				a.agree()
				if a.leader().view.Node(5).Voter {
					a.Error("a change that a majority had logged is lost")
				}
			})
		})
	}
}

// Nodes 2 and 3 are a majority of the former voters. What they commit, 1 and 4 could not report to 3.
func TestRestartedVoterAsksTheFormerVotersUntilTheNextMapIsCommitted(t *testing.T) {
	onBadDisks(t, 4, func(a *assembly, n []*voter, restart3 func()) {
		a.setVoter(4, false)
		before := n[1].applied.Index
		n[1].proposeVoter(4, true)
		untold := func(l letter) bool { return l.raft.GetCommit() <= before }
		a.await("a commit that only the leader knows", untold, func() bool { return n[1].view.Node(4).Voter && n[1].Idle() })
		n[1].propose("doubtful")
		a.await("a leader of the former voters", electing(2, among(2, 3)), func() bool { return a.leader() == n[2] })
		restart3()
		n[3].view, n[4].view = n[1].view, n[1].view
		if a.run(among(1, 3, 4), 4*time.Second); n[3].votes() {
			a.Error("it votes without a report from the only other holder of a commit")
		}
		a.wantEverywhere("")

		a.commit(a.leader(), "next", everything)
		a.agree()
		a.restart(n[3])
		a.await("two reports of three", among(1, 3, 4), n[3].votes)
	})
}

func TestVoterThatIsGoneIsRemovedAndNotAskedAgain(t *testing.T) {
	for _, voters := range []int{3, 4, 5} {
		a, n := convene(t, voters)
		gone := partmap.NodeID(voters)
		n[gone].PowerCut()
		n[1].remove(gone)
		a.await("the removal", everything, func() bool { return n[1].view.Node(gone) == nil })
		a.agree()
		for _, v := range n[1:gone] {
			a.restart(v)
		}
		a.agree()
		a.commit(a.leader(), "kept", everything)
	}
}

// A leader that stayed could change nothing, and would keep 2 and 3 from coming back at new addresses.
func TestALeaderStepsDownIfOnlyTheLeavingVoterCompletesItsMajority(t *testing.T) {
	a, n := convene(t, 5)
	n[1].proposeVoter(5, false)
	a.run(among(1, 4, 5), 3*time.Second)
	if _, leads := n[1].Leading(); leads {
		t.Error("it leads, though it can commit nothing")
	}
	a.agree()
}

func (v *voter) remove(id partmap.NodeID) {
	v.Loop.Do(func() { must(0, v.Propose(&partmap.Command{Base: v.current.Index, Remove: id})) })
}
