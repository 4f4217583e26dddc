package agent

import (
	"example.com/baton/internal/cluster/partmap"
	"example.com/baton/internal/control/consensus"
	"example.com/baton/internal/platform/host"
)

// detour is a copy of a Raft message that goes by way of an excused node.
//
// With a link between two voters cut, a third that reaches both completes a majority. One that is excused could not, and
// could get its vote back only from such a majority. So while it is up, it carries what the voters say to each other.
type detour struct {
	_       struct{}       `cbor:",toarray"`
	From    partmap.Member // filled in by the carrier
	To      partmap.NodeID
	Message *consensus.Message
	// Asks is false if the sender only answers by the way that it was asked, since it may not know of the excusal.
	Asks bool
}

// carrier is the node by which a peer last asked.
type carrier struct {
	via   partmap.NodeID
	viaAt host.Instant
}

func (a *Agent) sendConsensus(to partmap.NodeID, m *consensus.Message) {
	a.send(to, &message{Consensus: m})
	if m.Raft == nil || to == a.self.Node {
		return
	}
	a.answerStopwatchCall(a.peers[to])
	via := a.group.Excused()
	asks := via != 0
	if p := a.peers[to]; !asks && a.ranAt.Sub(p.viaAt) < a.Timing.Redial {
		via = p.via
	}
	if c := a.peers[via]; c != nil && via != to && c.in.Connected() && !c.Suspected() {
		a.send(via, &message{Detour: &detour{To: to, Message: m, Asks: asks}})
	}
}

// heardDetour passes a message on, or takes it as the direct connection would: only from the sender's latest run, and not
// from a process that has been replaced. Its claims came first, since the carrier tells of its own.
func (a *Agent) heardDetour(from partmap.Member, d *detour, now host.Instant) error {
	if d.To != a.self.Node {
		if d.From = from; a.view().Node(d.To) != nil {
			a.send(d.To, &message{Detour: d})
		}
		return nil
	}
	p := a.peers[d.From.Node]
	if p == nil || p.caller.Member != d.From || a.Endpoint.Book.Replaced(&p.caller) || d.Message == nil {
		return nil
	}
	if d.Asks {
		p.carrier = carrier{from.Node, now}
	}
	return a.step(p.id, d.Message, now)
}

func (a *Agent) step(from partmap.NodeID, m *consensus.Message, now host.Instant) error {
	a.group.HeedClaims(a.Endpoint.Book.Edition(), now)
	return a.group.Step(from, m, now)
}
