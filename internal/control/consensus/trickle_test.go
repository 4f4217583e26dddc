package consensus

import (
	"testing"
	"time"
)

// After a power cut the voters come back one by one, as each finishes loading. Once a majority votes,
// the later ones must not each start a new term, which ends any election that is under way.
func TestVotersThatComeBackLateLetTheOthersElect(t *testing.T) {
	const voters, gap = 31, 40 * time.Millisecond
	a, n := convene(t, voters)
	a.latency = 10 * time.Millisecond
	for _, v := range n[1:] {
		v.PowerCut()
		v.Group = nil
	}
	var majorityAt time.Duration
	for next, due := 1, a.world.Now(); ; a.run(everything, time.Millisecond) {
		now, voting := a.world.Now(), 0
		if next <= voters && now >= due {
			a.restart(n[next])
			next, due = next+1, due+gap
		}
		for _, v := range n[1:next] {
			if _, leads := v.Leading(); leads {
				t.Logf("elected %v after a majority voted", now-majorityAt)
				a.agree()
				return
			} else if !v.abstaining {
				voting++
			}
		}
		if voting <= voters/2 {
			majorityAt = now
		} else if now-majorityAt > 10*gap {
			t.Fatalf("%d of %d vote, and a majority has for %v, but there is no leader", voting, voters, now-majorityAt)
		}
	}
}

func TestAVoterThatLoadedForLongDoesNotWaitAgain(t *testing.T) {
	a, n := convene(t, 3)
	a.loading = usual.Candidacy * 2
	a.restart(n[3])
	if a.run(everything, usual.Candidacy/2); !n[3].votes() {
		t.Errorf("it does not vote: %s", n[3].Abstaining())
	}
}
