package consensus

import (
	"fmt"
	"testing"
	"time"
)

func TestVotersWithSlowDisksElectALeaderAndKeepIt(t *testing.T) {
	for _, sync := range []time.Duration{275 * time.Millisecond, 400 * time.Millisecond, 800 * time.Millisecond, time.Second} {
		for _, firstSlow := range []int{2, 3} { // node 2 stands first
			t.Run(fmt.Sprint(sync, " from node ", firstSlow), func(t *testing.T) {
				a, n := convene(t, 5)
				a.latency = time.Millisecond
				for _, v := range n[firstSlow:] {
					v.Disk().SyncLatency = sync
				}
				n[1].Process().Pause()
				a.passes = among(2, 3, 4, 5)
				elected := func() bool { return a.leader() != nil && a.leader() != n[1] }
				began := a.world.Now()
				if err := a.world.RunUntil(elected, time.Second+8*sync); err != nil {
					t.Fatal(err)
				}
				t.Log(a.world.Now() - began)
				leader, term := a.leader(), a.leader().hard.Term
				for i := range 4 {
					a.commit(leader, fmt.Sprint(i), a.passes)
					a.run(a.passes, time.Duration(i*i)*2*time.Second)
				}
				if leader.hard.Term != term || a.leader() != leader {
					t.Errorf("the leader of term %d did not last", term)
				}
			})
		}
	}
}

func TestVotesThatLapseDuringTheCandidatesSyncElectNobody(t *testing.T) {
	a, n := convene(t, 3)
	a.run(nothing, 2*time.Second)
	n[2].Disk().Stall(2 * usual.Candidacy)
	a.await("a vote", electing(2, among(2, 3)), func() bool { return a.votes[[2]uint64{3, n[2].hard.Term}] == 2 })
	a.run(nothing, 3*usual.Candidacy)
	if a.leaders[n[2].hard.Term] != 0 {
		t.Error("it was elected by a vote that a restarted node may have forgotten")
	}
}
