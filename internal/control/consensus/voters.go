package consensus

import (
	"slices"

	pb "go.etcd.io/raft/v3/raftpb"

	"example.com/baton/internal/cluster/partmap"
)

// The library goes by the voters that a node has applied. So after a change of voters is committed, a
// node that has logged it but not heard of the commit can still be elected by the former voters, and
// commit its first entry with them. Plain Raft allows for that, since any two majorities of the two
// sets meet. But a restarted node's reports must meet each of those majorities in a node other than
// itself, and reports from the new set need not.
//
// With an even number of former voters, their majorities are majorities of the new set too. With an
// odd number:
//
//   - A voter that is leaving counts for nothing with any node that has logged its removal: see
//     asksLeaver. That leaves only majorities of the new set. Asking it for a report would not do,
//     since it may be gone for good.
//   - A voter that is joining cannot be counted early, for the library sends it nothing. But the
//     former voters are all still there, so a restarted node asks them too: see former.
//
// Both end with the next command. Its leader had applied the change, and whoever logs it learns of that commit.

// voters are the voters in one map.
type voters struct {
	Index uint64
	IDs   []partmap.NodeID
	// Added is the one that this very map added, if any.
	Added partmap.NodeID `cbor:",omitempty"`
	// Excused is not among the IDs: see excused.go.
	Excused partmap.NodeID `cbor:",omitempty"`
}

func votersOf(m *partmap.Map) voters {
	if m == nil {
		return voters{}
	}
	return voters{m.Index, m.Voters(), m.NewVoter, m.Excused}
}

func (g *Group) votesIn(m *partmap.Map) bool {
	if m == nil {
		return false
	}
	self := m.Node(g.Self.Node)
	return self != nil && self.Voter
}

// former returns the voters that may still elect and commit while this is the last map.
func (v voters) former() []partmap.NodeID { return without(v.IDs, v.Added) }

func without(ids []partmap.NodeID, id partmap.NodeID) []partmap.NodeID {
	return slices.DeleteFunc(slices.Clone(ids), func(other partmap.NodeID) bool { return other == id })
}

func changesVoters(e *pb.Entry) bool { return e.GetType() == pb.EntryConfChange }

// asksLeaver reports whether a message must be dropped because it goes to a voter that is leaving: one of an odd
// number, whose removal is logged but not applied. That voter is asked for no vote or acknowledgement. It therefore
// never logs its own removal, and cannot count itself either. It gets no heartbeats, or its answers could keep in
// office a leader that can commit nothing.
func (g *Group) asksLeaver(m *pb.Message) bool {
	if kind := m.GetType(); kind != pb.MsgApp && kind != pb.MsgHeartbeat && kind != pb.MsgPreVote && kind != pb.MsgVote {
		return false
	}
	return slices.ContainsFunc(g.entriesAfter(g.applied.Index), func(e *pb.Entry) bool {
		_, change := decode(e)
		return change.GetType() == pb.ConfChangeRemoveNode && change.GetNodeId() == m.GetTo() && len(g.current.Voters())%2 == 1
	})
}
