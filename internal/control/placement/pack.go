package placement

import (
	"cmp"
	"math"
	"slices"

	"example.com/baton/internal/control/partmap"
)

// MostRestored is how much a restore may put on a node. The slack lets the backup of a full cluster go back onto its own machines.
func MostRestored(limit int64) int64 { return limit + limit/8 }

// Pack is Fit for a first plan whose partitions' sizes are known, as in a restore. No row may stay short, so it passes
// the limits if it must, each by about the same share. As elsewhere, room outranks the parting of copies.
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
	usual := sharing(nodes, wanted)
	var best [][]partmap.NodeID
	for share, most := max(total/room, givePercent/100.0), math.Inf(1); share <= most; share *= 1.02 {
		packed := packInOrder(stretched(nodes, share), bytes, wanted, order)
		if packed == nil {
			continue
		}
		if shared := sharing(nodes, packed); shared[0] <= usual[0] && shared[1] <= usual[1] {
			return packed
		}
		if best == nil {
			// To part the copies, it may fill the nodes a little more, but not from below their limits to past them.
			if best, most = packed, keepPercent/100.0; share > 1 {
				most = min(share*1.05, float64(MostRestored(1000))/1000)
			}
		}
	}
	return best
}

// packInOrder completes each row before the next takes any room. It returns nil if one stays short.
func packInOrder(nodes []Node, bytes []int64, wanted [][]partmap.NodeID, order []int) [][]partmap.NodeID {
	none := make([][]partmap.NodeID, len(wanted))
	r, packed := NewRoom(nodes, Memory{Bytes: bytes, Has: none, Serving: none}), slices.Clone(wanted)
	for _, p := range order {
		row := slices.DeleteFunc(slices.Clone(wanted[p]), func(id partmap.NodeID) bool { return !r.Fits(id, p) })
		for _, id := range row {
			r.Count(id, p)
		}
		if packed[p] = r.complete(row, p, nodes, len(wanted[p])); len(packed[p]) < len(wanted[p]) {
			return nil
		}
	}
	return packed
}

// stretched returns nodes that a Room fills to a share of their limits.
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
