package consensus

import pb "go.etcd.io/raft/v3/raftpb"

// sharedAppend is the last append that had entries.
type sharedAppend struct {
	contents appendContents
	message  *Message
}

// appendContents tells appends apart. A leader's log only grows, so its term and the indexes say what the entries are.
type appendContents struct {
	term, after, commit uint64
	entries             int
}

// wrap encodes a message. Voters that are owed the same entries get the very same Message, which names no addressee.
// Encoding and compressing a large command for each of a hundred would keep a busy controller from its heartbeats.
func (g *Group) wrap(m *pb.Message) *Message {
	if m.GetType() != pb.MsgApp || len(m.GetEntries()) == 0 {
		return &Message{Raft: marshal(m)}
	}
	if c := (appendContents{m.GetTerm(), m.GetIndex(), m.GetCommit(), len(m.GetEntries())}); c != g.shared.contents {
		to := m.To
		m.To = nil
		g.shared, m.To = sharedAppend{c, &Message{Raft: marshal(m)}}, to
	}
	return g.shared.message
}
