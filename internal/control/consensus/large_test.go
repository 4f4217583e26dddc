package consensus

import (
	"fmt"
	"testing"
	"time"

	"example.com/baton/internal/cluster/partmap"
)

// A round of turns is long among so many. Here a bare majority is left, and only one of them has the leader's last entry.
func TestTheOnlyOneOfManyVotersThatCanWinDoesNotWaitForItsTurn(t *testing.T) {
	const voters, majority = 101, 51
	for _, timeout := range []time.Duration{usual.Timeout, usual.Timeout + usual.MostSlack} {
		t.Run(fmt.Sprint("at a timeout of ", timeout), func(t *testing.T) {
			a := bootVoters(t, voters)
			a.agree()
			a.latency = time.Millisecond
			old := a.leader()
			var left []partmap.NodeID
			for _, v := range a.voters[1:] {
				if v.Timeout = timeout; v != old && len(left) < majority {
					left = append(left, v.id)
				}
			}
			heir := a.voters[left[majority/2]]
			last := heir.last()
			old.propose("last")
			a.await("the append", among(old.id, heir.id), func() bool { return last.behind(heir.last()) })
			began := a.world.Now()
			a.await("an election", among(left...), func() bool { return heir.Leader() == heir.id })
			t.Log(a.world.Now() - began)
		})
	}
}
