package consensus

import (
	"testing"
	"time"

	"example.com/baton/internal/cluster/partmap"
	"example.com/baton/internal/testing/simhost"
)

// emptyDisk restarts a voter that has lost its Raft file.
func (a *assembly) emptyDisk(v *voter) { a.restart(v, simhost.Image{}) }

func TestVoterThatReturnsAfterAForcedVoteGivesUpItsLog(t *testing.T) {
	for _, paused := range []bool{false, true} {
		a, n := convene(t, 3)
		for range 5 {
			a.commit(n[1], "given up", among(1, 2))
		}
		a.passes = nothing
		n[1].Process().Pause()
		n[2].view = a.first
		a.restart(n[2], simhost.Image{})
		a.restart(n[3])
		a.run(among(2, 3), 2*time.Second)
		n[2].Loop.Do(n[2].Vote)
		n[3].Loop.Do(n[3].Vote)
		a.await("a leader", among(2, 3), func() bool { return a.leader() != nil && a.leader() != n[1] })
		a.commit(a.leader(), "kept", among(2, 3))
		if n[1].Process().Resume(); !paused {
			a.restart(n[1])
		}
		a.wantEverywhere("kept")
	}
}

func TestEmptiedVotersDoNotVouchForEachOther(t *testing.T) {
	a, n := convene(t, 5)
	a.commit(n[1], "kept", among(1, 2, 3))
	a.passes = nothing
	n[2].view, n[3].view = a.first, a.first
	a.emptyDisk(n[2])
	a.emptyDisk(n[3])
	a.restart(n[3]) // which must not make it forget that
	if a.run(among(2, 3, 4, 5), 5*time.Second); n[2].votes() || n[3].votes() {
		t.Fatal("they vote, although the only copy of a commit is out of reach")
	}
	if a.wantEverywhere("kept"); n[1].view.Line != 0 {
		t.Error("a new line was started, although nothing was lost")
	}
}

func TestEmptiedMajorityStartsANewLine(t *testing.T) {
	a, n := convene(t, 3)
	a.commit(n[1], "lost", among(1, 2))
	a.passes = nothing
	n[1].view, n[2].view = a.first, a.first
	a.emptyDisk(n[1])
	a.emptyDisk(n[2])
	if a.agree(); n[3].view.Line == 0 {
		t.Error("the map went back, and does not say so")
	}
}

func TestForcedVoteThatElectsNobodyLeavesNoDoubt(t *testing.T) {
	for name, meanwhile := range map[string]func(*assembly, []*voter){
		"the others have a leader": func(a *assembly, n []*voter) { a.commit(n[1], "kept", among(1, 2)) },
		"the others come back": func(a *assembly, n []*voter) {
			a.commit(n[1], "kept", among(1, 2))
			a.passes = nothing
			a.restart(n[1])
			a.restart(n[2])
		},
	} {
		t.Run(name, func(t *testing.T) {
			a, n := convene(t, 3)
			a.passes = among(1, 2)
			a.restart(n[3])
			a.run(among(1, 2), 2*time.Second)
			n[3].Loop.Do(n[3].Vote)
			a.run(among(1, 2), 2*time.Second)
			meanwhile(a, n)
			if a.wantEverywhere("kept"); n[1].view.Line != 0 || n[3].doubted {
				t.Errorf("the line is %d; the node still doubts it: %t", n[1].view.Line, n[3].doubted)
			}
		})
	}
}

// The only log that reached node 2's floor is lost for good, so it supports no candidate until it is told to.
func TestForcedVoteLowersAFloorThatNobodyReaches(t *testing.T) {
	a, n := convene(t, 3)
	n[1].propose("lost")
	a.run(nothing, 100*time.Millisecond)
	a.restart(n[2])
	a.await("its reports", reportsAmong(1, 2, 3), n[2].votes)
	if a.run(among(2, 3), time.Second); !n[2].last().behind(n[2].floor) {
		t.Fatal("its log reaches its floor")
	}
	a.run(among(2, 3), 5*time.Second)
	n[2].Loop.Do(n[2].Vote)
	n[3].Loop.Do(n[3].Vote)
	a.await("a leader", among(2, 3), func() bool { return a.leader() != nil && a.leader() != n[1] })
}

func TestAnEmptiedNodeThatIsBeingAddedHoldsUpNobody(t *testing.T) {
	a, n := convene(t, 3)
	a.passes = nothing
	a.emptyDisk(n[3])
	joiner := &partmap.Node{ID: 3, FirstBoot: 1}
	n[1].remove(3) // since one that only loses its vote is excused, and still counts
	a.await("its removal", among(1, 2), func() bool { return len(n[1].view.Voters()) == 2 })
	n[1].Loop.Do(func() {
		must(0, n[1].Propose(&partmap.Command{Base: n[1].current.Index, Nodes: []*partmap.Node{joiner}}))
	})
	a.await("its join", among(1, 2), func() bool { return n[1].view.Node(3) != nil })
	n[3].view = n[1].view
	n[1].edit(3, func(n *partmap.Node) { n.Voter = true }) // which is logged, and not committed
	a.run(nothing, 100*time.Millisecond)
	a.restart(n[1])
	a.restart(n[2])
	a.agree()
}

// A gateway that had been told of a line which then vanished would take every later map for an old one.
func TestANewLineIsOnDiskBeforeAnybodyHearsOfIt(t *testing.T) {
	a, n := convene(t, 3)
	a.passes = nothing
	a.emptyDisk(n[1])
	a.emptyDisk(n[2])
	var first *voter
	a.await("a new line", everything, func() bool {
		for _, v := range n[1:] {
			if v.view.Line != 0 {
				first = v
			}
		}
		return first != nil
	})
	a.passes = nothing
	if a.restart(first); first.view.Line == 0 {
		t.Error("a power cut has taken it back")
	}
}

func TestEmptiedVotersThatAreGivenAnOldDirectoryStartANewLine(t *testing.T) {
	a, n := convene(t, 3)
	a.commit(n[1], "lost", among(1, 2))
	a.passes = nothing
	for _, v := range n[1:3] {
		joined := *a.first.Node(v.id)
		joined.Voter = false
		v.view = a.first.Apply(&partmap.Command{Base: a.first.Index, Nodes: []*partmap.Node{&joined}}, a.first.Index)
		v.PowerCut()
		v.Disk().Wipe()
		must(0, Join(v.Boot(), partmap.Member{Node: v.id, Boot: v.boot + 1}, v.view))
		v.Process().Kill()
		a.restart(v)
	}
	a.run(nothing, time.Second)
	n[1].view, n[2].view = n[3].view, n[3].view
	if a.agree(); n[3].view.Line == 0 {
		t.Error("the map went back, and does not say so")
	}
}

func TestTakingUpALineThatIsUnderWayEndsNoDoubt(t *testing.T) {
	a, n := convene(t, 3)
	a.passes = nothing
	a.emptyDisk(n[1])
	a.emptyDisk(n[2])
	a.agree()
	a.commit(a.leader(), "known", everything)
	known := a.leader().view
	a.commit(a.leader(), "lost", everything)
	a.passes = nothing
	for _, v := range n[1:3] {
		a.emptyDisk(v)
		v.Loop.Do(v.Vote)
	}
	a.run(nothing, time.Millisecond)
	n[1].view, n[2].view = known, known
	a.await("a leader", among(1, 2), func() bool { return n[1].Leader() != 0 || n[1].view.Line != known.Line })
	if a.run(among(1, 2), time.Second); n[1].view.Line == known.Line {
		t.Error("the map went back, and does not say so")
	}
}
