package partition

import "example.com/baton/internal/storage/blockfile"

// Owner is whose files this node's must be.
func (e *Env) Owner() blockfile.Owner {
	return blockfile.Owner{Cluster: uint64(e.Settings.Cluster), Node: uint32(e.Self.Node)}
}
