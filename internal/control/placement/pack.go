package placement

import (
	"cmp"
	"slices"

	"example.com/baton/internal/control/partmap"
)

// MostRestored is how much a restore may put on a node. The slack lets the backup of a full cluster go back onto its own machines.
func MostRestored(limit int64) int64 { return limit + limit/8 }

// Pack is Fit for a first plan whose partitions' sizes are known, as in a restore. No row may stay short, so it passes
// the limits if it must, each by about the same share. It parts copies less well than wanted only to stay within MostRestored.
func Pack(nodes []Node, bytes []int64, wanted [][]partmap.NodeID) [][]partmap.NodeID {
	var order []int // the largest first, since they are the hardest to place
	var total, room float64
	for p, row := range wanted {
		if len(row) > 0 {
			order, total = append(order, p), total+float64(bytes[p])*float64(len(row))
		}
	}
	for _, n := range nodes {
		if room += float64(n.Limit); n.Limit == 0 {
			return wanted
		}
	}
	slices.SortStableFunc(order, func(p, q int) int { return cmp.Compare(bytes[q], bytes[p]) })
	none := make([][]partmap.NodeID, len(order))
	m, rows := Memory{Has: none, Serving: none}, make([][]partmap.NodeID, len(order))
	for i, p := range order {
		m.Bytes, rows[i] = append(m.Bytes, bytes[p]), wanted[p]
	}
	copies, usual := len(rows[0]), sharing(nodes, rows)
	var best [][]partmap.NodeID
	for share := max(total/room, givePercent/100.0); best == nil || share <= float64(MostRestored(1000))/1000; share *= 1.02 {
		fitted := Fit(stretched(nodes, share), m, copies, rows, none)
		if slices.ContainsFunc(fitted, func(row []partmap.NodeID) bool { return len(row) < copies }) {
			continue
		}
		if shared := sharing(nodes, fitted); shared[0] <= usual[0] && shared[1] <= usual[1] {
			best = fitted
			break
		} else if best == nil {
			best = fitted
		}
	}
	packed := slices.Clone(wanted)
	for i, p := range order {
		packed[p] = best[i]
	}
	return packed
}

// stretched returns nodes that Fit fills to a share of their limits.
func stretched(nodes []Node, share float64) []Node {
	nodes = slices.Clone(nodes)
	for i, n := range nodes {
		nodes[i].Limit, nodes[i].Disk = int64(float64(n.Limit)*share*100/givePercent), 0
	}
	return nodes
}

// sharing counts the pairs of a partition's copies that are in one zone, and on one machine.
func sharing(nodes []Node, rows [][]partmap.NodeID) (pairs [2]int64) {
	none := make([][]partmap.NodeID, 1)
	r := NewRoom(nodes, Memory{Bytes: []int64{0}, Has: none})
	for _, row := range rows {
		for i, id := range row {
			cost := r.cost(r.nodes[id], row[:i], 0)
			pairs[0], pairs[1] = pairs[0]+cost[0], pairs[1]+cost[1]
		}
	}
	return pairs
}
