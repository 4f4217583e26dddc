package consensus

import (
	"bytes"

	pb "go.etcd.io/raft/v3/raftpb"

	"example.com/baton/internal/platform/host"
)

// answer is a follower's last reply of one kind.
type answer struct {
	message []byte
	at      host.Instant
}

// repeats reports whether a reply tells the leader only what it was told a moment ago, and so need not be sent.
//
// A leader of sixty voters would get 1,200 replies to heartbeats in a second. To each one from a voter that seems
// behind it sends an append, which is answered in turn. So once its network had a queue, the traffic would double and
// the queue would never drain. To go on leading, it needs only one reply from a voter in two election timeouts.
func (g *Group) repeats(m *pb.Message, encoded []byte) bool {
	last, moment := &g.heartbeatAnswer, g.patience()*2/5
	if m.GetType() == pb.MsgAppResp {
		last, moment = &g.appendAnswer, moment+g.Lag
	} else if m.GetType() != pb.MsgHeartbeatResp {
		return false
	}
	now := g.Host.Now()
	if now.Sub(last.at) < moment && bytes.Equal(encoded, last.message) {
		return true
	}
	*last = answer{encoded, now}
	return false
}
