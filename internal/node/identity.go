package node

import (
	"example.com/baton/internal/control/partmap"
	"example.com/baton/internal/platform/peer"
)

// identity is a node's place in its cluster, and enough of the map to find the others.
type identity struct {
	Node      partmap.NodeID
	Directory *partmap.Map
	Claims    []peer.Claim `cbor:",omitempty"` // its address book
}
