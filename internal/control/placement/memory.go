package placement

import (
	"slices"

	"example.com/baton/internal/cluster/partmap"
	"example.com/baton/internal/storage/eviction"
)

// A node at its memory limit refuses the writes of every partition that it holds. So a copy too many
// does more harm than a copy too few, and memory outranks every aim of a plan.
//
// Plan counts copies, in proportion to the nodes' limits, and knows no sizes. Fit then takes back each copy
// that a node has no room for, and finds it another place if there is one. A copy that a node is to lose
// makes no room until it has gone, since moves end in any order. Nothing is ever taken from a node that has it.

// A node is given copies up to givePercent of its limit, which leaves room for the writes that come meanwhile.
// If the data grows so that they would take it past keepPercent, it loses those that have not arrived.
// A partition that cannot serve without one more copy may have it up to needPercent.
const givePercent, keepPercent, needPercent = 90, 95, 98

// A full disk refuses writes too. It must hold the copies' snapshots, half as much history, and a second snapshot of any
// one. Its room is only an estimate, so a partition that cannot serve without the copy does not ask.
const giveDiskPercent, keepDiskPercent = 90, 100

// NoRoom is the Disk of a node that has none to spare, since 0 is not known.
const NoRoom = 1

// Memory is what is known of the partitions' sizes and of where they are.
type Memory struct {
	// Bytes is the size of one copy of each partition.
	Bytes []int64
	// SnapshotBytes is the size of a snapshot of each. It is needed only if a node's disk is known.
	SnapshotBytes []int64
	// Has lists, for each partition, the nodes that hold a copy already, so that planning one there takes no more
	// memory.
	Has [][]partmap.NodeID
	// Serving lists, for each partition, those of them that are in its set.
	Serving [][]partmap.NodeID
	// Yields has the partitions that evict to make room, so that their memory keeps no other kind off a node.
	// It keeps another cache off only if that has somewhere else to go.
	Yields map[int]bool
}

// Room follows how much each node would hold.
type Room struct {
	Memory
	nodes   map[partmap.NodeID]Node
	load    map[partmap.NodeID]int64
	files   map[partmap.NodeID]int64 // the snapshots of that load
	cached  map[partmap.NodeID]int64 // the part of that load that yields
	serving map[partmap.NodeID]int64 // the part of that which can evict already
	counted [][]partmap.NodeID       // by partition, beside Has
}

// NewRoom starts from what the nodes have.
func NewRoom(nodes []Node, m Memory) *Room {
	r := &Room{Memory: m, nodes: map[partmap.NodeID]Node{}, load: map[partmap.NodeID]int64{}, counted: make([][]partmap.NodeID, len(m.Bytes))}
	r.files, r.cached, r.serving = map[partmap.NodeID]int64{}, map[partmap.NodeID]int64{}, map[partmap.NodeID]int64{}
	for _, n := range nodes {
		r.nodes[n.ID] = n
	}
	for p, ids := range m.Has {
		for _, id := range ids {
			r.add(id, p)
		}
	}
	for p, ids := range m.Serving {
		if m.Yields[p] {
			for _, id := range ids {
				r.serving[id] += m.Bytes[p]
			}
		}
	}
	return r
}

func (r *Room) add(id partmap.NodeID, p int) {
	if r.Yields[p] {
		r.cached[id] += r.Bytes[p]
	}
	if r.load[id] += r.Bytes[p]; r.nodes[id].Disk != 0 {
		r.files[id] += r.SnapshotBytes[p]
	}
}

// With returns what a node would hold with a copy of partition p.
func (r *Room) With(id partmap.NodeID, p int) int64 {
	load := r.load[id]
	if !r.Yields[p] {
		load -= r.cached[id]
	}
	if r.holds(id, p) {
		return load
	}
	return load + r.Bytes[p]
}

func (r *Room) holds(id partmap.NodeID, p int) bool {
	return slices.Contains(r.Has[p], id) || slices.Contains(r.counted[p], id)
}

// Fits reports whether a node may be given a copy of partition p. One whose limit is not known may.
func (r *Room) Fits(id partmap.NodeID, p int) bool {
	return r.fits(id, p, givePercent, 0) && r.FitsDisk(id, p)
}

// fitsAtLast is Fits for a row that would otherwise be short. A cache then takes the room of those that the node serves.
func (r *Room) fitsAtLast(id partmap.NodeID, p int) bool {
	return r.fits(id, p, givePercent, r.serving[id]) && r.FitsDisk(id, p)
}

// FitsDisk is the part of Fits that concerns the node's disk. A copy may be too small for its holders to report, and
// still be too much for a disk that has no room at all.
func (r *Room) FitsDisk(id partmap.NodeID, p int) bool {
	return r.fitsDisk(id, p, giveDiskPercent) && (r.nodes[id].Disk != NoRoom || r.holds(id, p))
}

func (r *Room) fitsDisk(id partmap.NodeID, p int, percent int64) bool {
	room := r.nodes[id].Disk
	return room == 0 || r.Bytes[p] == 0 || r.holds(id, p) || DiskNeed(r.files[id]+r.SnapshotBytes[p], r.SnapshotBytes[p]) <= room/100*percent
}

// DiskNeed is the room for copies whose snapshots take so much in all, while one of them is rewritten.
func DiskNeed(all, one int64) int64 { return all*3/2 + one }

// FitsInNeed is Fits for a partition that cannot serve without the copy.
func (r *Room) FitsInNeed(id partmap.NodeID, p int) bool {
	return r.fits(id, p, needPercent, r.serving[id])
}

// fits takes it that other caches give up displaced bytes, if p is one too.
func (r *Room) fits(id partmap.NodeID, p int, percent, displaced int64) bool {
	limit := r.nodes[id].Limit
	most := limit / 100 * percent
	if r.Yields[p] {
		// A full cache leaves its nodes only their reserve, and must fit another such node. So its margins are in the
		// usual proportions, but the widest is no more than what is kept for writes.
		most = displaced + max(most, limit-eviction.KeptForWrites(limit)*(100-percent)/(100-givePercent))
	}
	return limit == 0 || r.Bytes[p] == 0 || r.holds(id, p) || r.With(id, p) <= most
}

// Count notes that a node is to get a copy of partition p.
func (r *Room) Count(id partmap.NodeID, p int) {
	if !r.holds(id, p) {
		r.add(id, p)
		r.counted[p] = append(r.counted[p], id)
	}
}

// Fit returns the plan nearest to wanted that fills no node. Where no node has room, a row keeps a
// holder that it should have lost, or else is short. Rows that stay the same are shared with wanted.
func Fit(nodes []Node, m Memory, copies int, wanted, current [][]partmap.NodeID) [][]partmap.NodeID {
	r := NewRoom(nodes, m)
	for _, promised := range [...]bool{true, false} {
		for p, row := range wanted {
			for _, id := range row {
				if promised && slices.Contains(current[p], id) && r.fits(id, p, keepPercent, r.serving[id]) && r.fitsDisk(id, p, keepDiskPercent) || !promised && r.Fits(id, p) {
					r.Count(id, p)
				}
			}
		}
	}
	rows := slices.Clone(wanted)
	for p, row := range rows {
		unfit := func(id partmap.NodeID) bool { return r.nodes[id].ID == 0 || !r.holds(id, p) }
		if len(row) < min(copies, len(nodes)) || slices.ContainsFunc(row, unfit) {
			rows[p] = r.complete(slices.DeleteFunc(slices.Clone(row), unfit), p, nodes, min(copies, len(nodes)))
		}
	}
	return rows
}

// complete fills a row's empty places as far as there is room.
func (r *Room) complete(row []partmap.NodeID, p int, nodes []Node, copies int) []partmap.NodeID {
	for len(row) < copies {
		best := r.cheapest(row, p, nodes, r.Fits)
		if best == 0 && r.Yields[p] {
			best = r.cheapest(row, p, nodes, r.fitsAtLast)
		}
		if best == 0 {
			break
		}
		r.Count(best, p)
		row = append(row, best)
	}
	for _, id := range r.Serving[p] {
		if len(row) < copies && !slices.Contains(row, id) {
			row = append(row, id)
		}
	}
	return row
}

// cheapest returns the best node to add to a row, or 0 if the copy fits none.
func (r *Room) cheapest(row []partmap.NodeID, p int, nodes []Node, fits func(partmap.NodeID, int) bool) (best partmap.NodeID) {
	var least [4]int64
	for _, n := range nodes {
		if slices.Contains(row, n.ID) || !fits(n.ID, p) || n.Limit == 0 && !r.holds(n.ID, p) {
			continue
		}
		if cost := r.cost(n, row, p); best == 0 || slices.Compare(cost[:], least[:]) < 0 {
			best, least = n.ID, cost
		}
	}
	return best
}

// cost ranks n as one more holder: by the holders that share its zone, and its machine, then by
// whether data must move, and then by how full it would be.
func (r *Room) cost(n Node, row []partmap.NodeID, p int) (cost [4]int64) {
	for _, id := range row {
		if other := r.nodes[id]; other.Zone == n.Zone {
			if cost[0]++; other.Machine == n.Machine {
				cost[1]++
			}
		}
	}
	if !r.holds(n.ID, p) {
		cost[2], cost[3] = 1, r.With(n.ID, p)*1000/n.Limit
	}
	return cost
}
