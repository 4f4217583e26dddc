package node

import (
	"time"

	"example.com/baton/internal/control/partmap"
	"example.com/baton/internal/platform/peer"
	"example.com/baton/internal/replica/partition"
)

// identity is a node's place in its cluster, and enough of the map to find the others.
type identity struct {
	Node      partmap.NodeID
	Directory *partmap.Map
	Lease     time.Duration // the longest that the node may have granted
	Claims    []peer.Claim  `cbor:",omitempty"` // its address book
}

// changeLease records a new length of lease before the node grants any. A restarted copy outwaits
// only a lease of today's length, so the node first outwaits any longer one.
func (n *Node) changeLease(id *identity) error {
	if id.Lease == n.cfg.lease() {
		return nil
	}
	if id.Lease > n.cfg.lease() {
		n.cfg.Log.Info("the failure timeout is lower, so waiting for earlier leases to end", "lease", id.Lease)
		n.host.Sleep(partition.Outwait(id.Lease))
	}
	id.Lease = n.cfg.lease()
	return n.folder.saveIdentity(id)
}
