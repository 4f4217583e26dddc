package node

import (
	"example.com/baton/internal/cluster/partmap"
	"example.com/baton/internal/cluster/peer"
)

// identity is a node's place in its cluster, and enough of the map to find the others.
type identity struct {
	Node      partmap.NodeID
	Directory *partmap.Map
	Claims    []peer.Claim `cbor:",omitempty"` // its address book
	Claimed   uint64       `cbor:",omitempty"` // the serial of the last claim that was made from this folder
	// AheadMs is how far its steady clock was ahead of its wall clock. Only format level 3 kept that here.
	AheadMs *int64 `cbor:",omitempty"`
}
