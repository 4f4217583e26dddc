package eviction

// Evictions, fills and the plan share one account of a node that has a cache. Caches evict until the node has its Reserve.
// A fill may take half of that, and then waits for them. The plan gives a node no cache that would need more.

// Reserve is the room that caches leave under a node's memory limit, for other writes to use while evictions catch up.
func Reserve(limit int64) int64 { return min(limit/4, 128<<20) }

// KeptForWrites is the part of the Reserve that new copies leave too.
func KeptForWrites(limit int64) int64 { return Reserve(limit) / 2 }
