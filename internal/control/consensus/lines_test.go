package consensus

import (
	"testing"
	"time"

	"example.com/baton/internal/testing/simhost"
)

// emptyDisk restarts a voter that has lost its disk, and has joined again.
func (a *assembly) emptyDisk(v *voter) {
	v.PowerCut()
	v.Disk().Restore(simhost.Image{})
	must(0, CreateEmptied(v.Boot(), v.id, v.view))
	v.Process().Kill()
	a.restart(v)
}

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
