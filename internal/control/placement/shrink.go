package placement

import (
	"slices"

	"example.com/baton/internal/cluster/partmap"
	"example.com/baton/internal/storage/eviction"
)

// SizeForCopies returns the size that a cache which is short of copies should keep to, so that they fit, or 0 for any. Its
// row is the plan's. It is never asked to give up over half of itself, since the node would go on holding it to that.
func (r *Room) SizeForCopies(p int, row []partmap.NodeID, nodes []Node, copies int) (size int64) {
	if !r.Yields[p] || len(r.Serving[p]) >= copies {
		return 0
	}
	var planned []int64
	var spare int64
	for _, n := range nodes {
		room := n.Limit - eviction.Reserve(n.Limit) - (r.With(n.ID, p) - r.Bytes[p]) + r.serving[n.ID]
		switch {
		case slices.Contains(r.Serving[p], n.ID) || n.Limit == 0 || room < r.Bytes[p]/2:
		case slices.Contains(row, n.ID):
			planned = append(planned, room)
		case len(row) < copies && r.FitsDisk(n.ID, p):
			spare = max(spare, room)
		}
	}
	if spare > 0 {
		planned = append(planned, spare-spare/16) // nodes do not report a slight change of size
	}
	if len(planned) == 0 {
		return 0
	}
	return slices.Min(planned)
}
