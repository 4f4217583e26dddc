package consensus

import (
	"testing"

	pb "go.etcd.io/raft/v3/raftpb"
)

func TestACommandIsEncodedOnceForAllTheVoters(t *testing.T) {
	a, n := convene(t, 9)
	sent, distinct := 0, map[*Message]bool{}
	a.commit(n[1], "shared", func(l letter) bool {
		if l.is(pb.MsgApp) && len(l.raft.GetEntries()) > 0 {
			sent, distinct[l.Message] = sent+1, true
		}
		return true
	})
	if sent != 8 || len(distinct) != 1 {
		t.Errorf("%d appends were encoded %d times", sent, len(distinct))
	}
	a.wantEverywhere("shared")
}
