package blockfile

// Owner says whose a file is. A backup's files have the backup's id for a cluster, and no node.
type Owner struct {
	Cluster uint64
	Node    uint32
}
