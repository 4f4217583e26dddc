package controller

import (
	"fmt"
	"slices"

	"github.com/dustin/go-humanize"

	"example.com/baton/internal/cluster/admin"
	"example.com/baton/internal/cluster/partmap"
	"example.com/baton/internal/control/placement"
	"example.com/baton/internal/storage/record"
)

// Memory is what a node reports about its memory.
type Memory struct {
	Limit int64 `cbor:",omitempty"`
	Disk  int64 `cbor:",omitempty"` // the room that it has for copies and their history
	// Copies is empty while they are too small to matter.
	Copies []CopySize `cbor:",omitempty"`
	// Exact says that Copies has not been left to drift, since it may decide whether a node sheds.
	Exact bool `cbor:",omitempty"`
	// Weights is by database, for those that the node is the active of.
	Weights []Weight `cbor:",omitempty"`
}

// CopySize is what one copy takes, in memory and as a snapshot.
type CopySize struct {
	_             struct{} `cbor:",toarray"`
	Partition     record.PartitionID
	Bytes         int64
	SnapshotBytes int64
}

// withLimits gives the nodes that are up the limits that they report.
func (d *draft) withLimits(nodes []placement.Node) []placement.Node {
	for i, n := range nodes {
		if r := d.reportOf(n.ID); r != nil {
			nodes[i].Limit, nodes[i].Disk = r.Memory.Limit, r.Memory.Disk
			if r.Starved || d.m.Node(n.ID).Slow == admin.FullDisk { // the plan keeps it, as it does a slow node
				nodes[i].Disk = 0
			}
		}
	}
	return nodes
}

// memory gathers the partitions' sizes from the reports, taking each to be as large as its largest copy. A node counts
// as having a copy if it is a member, or if it holds most of one anyway, as it does after a restart or near the end of
// a fill.
func (d *draft) memory() placement.Memory {
	n := len(d.m.Entries)
	m := placement.Memory{Bytes: make([]int64, n), Has: make([][]partmap.NodeID, n), Serving: make([][]partmap.NodeID, n)}
	for p, e := range d.m.Entries {
		ids := make([]partmap.NodeID, 0, len(e.Set))
		for _, member := range e.Set {
			if d.m.Live(member) {
				ids = append(ids, member.Node)
			}
		}
		m.Has[p], m.Serving[p] = ids, ids
	}
	m.SnapshotBytes, m.Yields = make([]int64, n), map[int]bool{}
	for database, is := range d.m.Databases {
		if is.Evicts.TakesAllKeys() && d.m.Reign.Serves() { // an eviction is a record, which only a primary writes
			m.Yields[int(d.m.PartitionOfDatabase(database))] = true
		}
	}
	d.eachCopy(func(_ partmap.NodeID, c CopySize) {
		p := c.Partition
		m.Bytes[p], m.SnapshotBytes[p] = max(m.Bytes[p], c.Bytes), max(m.SnapshotBytes[p], c.SnapshotBytes)
	})
	d.eachCopy(func(id partmap.NodeID, c CopySize) {
		if p := c.Partition; c.Bytes >= m.Bytes[p]/8*7 && !slices.Contains(m.Has[p], id) {
			m.Has[p] = append(m.Has[p], id)
		}
	})
	return m
}

// keepsDeletedData reports whether a node's planned copies hold keys that their members have deleted, and would make
// room by being refilled: what is left fits on its disk, or is under half. It does not unless all have given exact sizes.
func (d *draft) keepsDeletedData(id partmap.NodeID) bool {
	sizes := make([]int64, len(d.m.Entries))
	d.eachCopy(func(holder partmap.NodeID, c CopySize) {
		if d.m.Entries[c.Partition].Names(holder) {
			sizes[c.Partition] = max(sizes[c.Partition], c.SnapshotBytes)
		}
	})
	unsure := func(m partmap.Member) bool {
		r := d.reportOf(m.Node)
		return !d.m.Live(m) || r == nil || !r.Memory.Exact
	}
	var kept, live, largest int64
	sure := !unsure(partmap.Member{Node: id, Boot: d.m.Node(id).Boot})
	d.eachCopy(func(holder partmap.NodeID, c CopySize) {
		if set := d.m.Entries[c.Partition].Set; holder == id && slices.Contains(d.m.Plan[c.Partition], id) {
			kept, live, largest = kept+c.SnapshotBytes, live+sizes[c.Partition], max(largest, sizes[c.Partition])
			sure = sure && !slices.ContainsFunc(set, unsure)
		}
	})
	return sure && (kept > 2*live || kept > live && placement.DiskNeed(live, largest) <= d.reportOf(id).Memory.Disk)
}

func (d *draft) eachCopy(visit func(partmap.NodeID, CopySize)) {
	for _, n := range d.m.Nodes {
		if r := d.reportOf(n.ID); r != nil {
			for _, c := range r.Memory.Copies {
				if int(c.Partition) < len(d.m.Entries) {
					visit(n.ID, c)
				}
			}
		}
	}
}

// ledger is the nodes' room, kept up with a command as it grows.
type ledger struct {
	*placement.Room
	rows, changes int // how many of the command's have been counted
}

// room counts every copy that a node has, is being sent or is planned to get, this command's included.
func (d *draft) room() *placement.Room {
	l := &d.ledger
	count := func(p int, ids []partmap.NodeID) {
		for _, id := range ids {
			l.Count(id, p)
		}
	}
	if l.Room == nil {
		l.Room = placement.NewRoom(d.withLimits(eligibleNodes(d.m)), d.memory())
		for p, e := range d.m.Entries {
			count(p, d.m.Plan[p])
			count(p, e.Pending)
		}
	}
	for ; l.rows < len(d.Plan); l.rows++ {
		count(int(d.Plan[l.rows].Partition), d.Plan[l.rows].Nodes)
	}
	for ; l.changes < len(d.Changes); l.changes++ {
		count(int(d.Changes[l.changes].Partition), d.Changes[l.changes].Entry.Pending)
	}
	return l.Room
}

// checkMemory returns an error if a node has no room for a copy of partition p.
func (d *draft) checkMemory(n *partmap.Node, p int) error {
	room := d.room()
	if room.Fits(n.ID, p) {
		return nil
	} else if !room.FitsDisk(n.ID, p) {
		return fmt.Errorf("the disk of %s has no room for partition %d", n.Name, p)
	}
	return fmt.Errorf("partition %d would bring %s to %s, too near its memory-limit of %s", p, n.Name,
		humanize.IBytes(uint64(room.With(n.ID, p))), humanize.IBytes(uint64(d.reportOf(n.ID).Memory.Limit)))
}

// replanAfter returns the changes to the plan that a command calls for, and an error if they leave more partitions short.
func (d *draft) replanAfter(c *partmap.Command) ([]partmap.PlanRow, error) {
	c.Base = d.m.Index
	c.Plan = d.replan(d.m.Apply(c, d.m.Index))
	if short := d.m.Apply(c, d.m.Index).Unplaced(); short > d.m.Unplaced() {
		return c.Plan, fmt.Errorf("no node would have the memory and disk for a copy of %d partitions: add a node first, raise memory-limit, free some disk or delete keys", short)
	}
	return c.Plan, nil
}
