package client

import (
	"cmp"
	"errors"
	"slices"
	"time"
)

// ErrNotPrimary means that an address leads to a standby, or to a primary that has been replaced. That may change, so ask
// again every PeerEvery.
var ErrNotPrimary = errors.New("the cluster is a standby, or has been replaced by its standby")

// PeerEvery is how often to ask the other region whether it has been promoted.
const PeerEvery = 100 * time.Millisecond

// pairedWith reports that two clusters have been primary and standby, directly or through others.
func (id Identity) pairedWith(other Identity) bool {
	return id.History != "" && id.History == other.History && cmp.Or(id.Pair, id.Cluster) == cmp.Or(other.Pair, other.Cluster)
}

// outdates reports that a promotion has ended the other's reign.
func (id Identity) outdates(other Identity) bool {
	return id.pairedWith(other) && id.Reign > other.Reign
}

// SetPeers gives the addresses of the other region. They have no say among the seeds. Give Admit their identities too:
// it goes over to a standby as soon as that has been promoted, and never back to an earlier primary.
func (p *Pin) SetPeers(addrs ...string) { p.peers = union(addrs) }

// Peers returns the addresses of the region that the client is not with.
func (p *Pin) Peers() []string { return p.peers }

func (p *Pin) isPeer(addr string) bool {
	return slices.Contains(p.peers, addr) && !slices.Contains(p.seeds, addr)
}

// turnTo notes that an address is of the client's own region.
func (p *Pin) turnTo(addr string) {
	if p.isPeer(addr) {
		p.seeds, p.peers = p.peers, p.seeds
	}
}

func (p *Pin) goOver(addr string, id Identity) {
	p.turnTo(addr)
	p.nodes = nil
	p.Choose(id)
}

// begin is Admit for a Pin that has no cluster yet.
func (p *Pin) begin(addr string, id Identity, now time.Time) error {
	others := p.peers
	if p.isPeer(addr) {
		others = p.seeds
	}
	var other Identity // of the other region
	silent := false
	for _, addr := range others {
		answer, tried := p.others[addr]
		if silent = silent || !tried; other.Cluster == "" || answer.outdates(other) {
			other = answer
		}
	}
	switch {
	case id.Idle || other.outdates(id):
		return ErrNotPrimary
	case other.Cluster == "" && silent && p.waited(now) < seedPatience:
		return ErrUndecided
	case !p.isPeer(addr):
		return p.decide(id, now)
	case other.Cluster != "" && !other.pairedWith(id):
		return &WrongClusterError{addr, id, other}
	case other.Cluster == id.Cluster, other.Cluster == "" && id.Reign == 0: // nothing shows that it has taken the seeds' place
		return ErrNotPrimary
	}
	p.goOver(addr, id)
	return nil
}
