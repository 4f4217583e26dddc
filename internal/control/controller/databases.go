package controller

import (
	"cmp"
	"errors"
	"fmt"
	"slices"

	"example.com/baton/internal/cluster/admin"
	"example.com/baton/internal/cluster/partmap"
	"example.com/baton/internal/control/placement"
	"example.com/baton/internal/format"
	"example.com/baton/internal/storage/eviction"
	"example.com/baton/internal/storage/record"
)

// useDatabase gives a database its copies if it has none, and sets its memory limit and its eviction if the request has them.
func (d *draft) useDatabase(q *admin.Request) error {
	switch {
	case q.Database < 1 || q.Database >= partmap.Databases:
		return fmt.Errorf("the database must be from 1 to %d", partmap.Databases-1)
	case q.MemoryLimit != nil && *q.MemoryLimit < 0:
		return errors.New("a memory limit cannot be negative")
	case q.Evicts != nil && q.Evicts.Check() != nil:
		return q.Evicts.Check()
	case q.Evicts != nil && *q.Evicts != eviction.None && d.m.Level() < format.Level5:
		return fmt.Errorf("eviction needs format level %d: run baton upgrade", format.Level5)
	case !d.m.Reign.Serves() && q.Pairing == nil:
		return errors.New("only a primary takes new databases and limits")
	case !d.m.Formed: // until then, a restored cluster would wait for the new partition's snapshot
		return admin.ErrRetry
	case d.m.AwaitsRecovery(): // which may yet find copies of it
		return admin.ErrRetry
	case q.DryRun:
		return nil
	}
	if p := d.m.PartitionOfDatabase(q.Database); d.m.Entries[p].Epoch == 0 {
		if err := d.createDatabase(q.Database, p); err != nil {
			return err
		}
	}
	d.changeDatabase(q.Database, func(is *partmap.Database) {
		is.MemoryLimit, is.Evicts = *cmp.Or(q.MemoryLimit, &is.MemoryLimit), *cmp.Or(q.Evicts, &is.Evicts)
	})
	return nil
}

// createDatabase starts a partition's first epoch, on nodes that are up. It moves no other database.
func (d *draft) createDatabase(database int, p record.PartitionID) error {
	nodes := slices.DeleteFunc(d.withLimits(eligibleNodes(d.m)), func(n placement.Node) bool {
		return d.m.Node(n.ID).Down || d.m.Node(n.ID).Stopping
	})
	if len(nodes) < d.m.MinCopies {
		return admin.ErrRetry
	}
	plan := slices.Clone(d.m.Plan)
	planDatabases(d.m, nodes, append(d.m.UsedDatabases(), database), plan)
	// FLUSHALL learns of a new database from the actives of database 0, so one of them must know before it can serve.
	leads := func(id partmap.NodeID) bool {
		return slices.ContainsFunc(d.m.Entries[:d.m.Partitions], func(e *partmap.Entry) bool { return e.Active.Node == id })
	}
	if !slices.ContainsFunc(plan[p], leads) {
		i := slices.IndexFunc(nodes, func(n placement.Node) bool { return leads(n.ID) })
		if i < 0 {
			return admin.ErrRetry
		}
		plan[p][len(plan[p])-1] = nodes[i].ID
	}
	e := partmap.Entry{Cause: partmap.Created}
	for _, id := range plan[p] {
		e.Set = append(e.Set, partmap.Member{Node: id, Boot: d.m.Node(id).Boot})
	}
	e.Active = e.Set[0]
	d.Changes = append(d.Changes, partmap.Change{Partition: p, Entry: e})
	// The plan may also name nodes that are down for now, so that the database gets all its copies when they return.
	row := placement.Plan(d.withLimits(eligibleNodes(d.m)), 1, d.m.Copies, plan[p:p+1])[0]
	d.setPlan([]partmap.PlanRow{{Partition: p, Nodes: row}})
	d.Log.Info("a database is used for the first time", "database", database, "partition", p, "nodes", d.m.Names(plan[p]))
	return nil
}

// layOutRestored adds the databases of a backup to the first plan.
func (d *draft) layOutRestored(nodes []placement.Node) {
	var restored []int
	for database, is := range d.m.Databases {
		if is.Restored {
			restored = append(restored, database)
		}
	}
	d.LayOut = append(d.LayOut, make([][]partmap.NodeID, partmap.Databases-1)...)
	planDatabases(d.m, nodes, restored, d.LayOut)
}

// planDatabases rewrites some databases' rows of a plan. The heavy ones are spread over the nodes by themselves, and so
// are the others. Neither kind counts towards a node's share of database 0, which thus stays as even as without them.
func planDatabases(m *partmap.Map, nodes []placement.Node, databases []int, plan [][]partmap.NodeID) {
	for _, heavy := range [...]bool{true, false} {
		var partitions []record.PartitionID
		var rows [][]partmap.NodeID
		for _, database := range databases {
			if p := m.PartitionOfDatabase(database); m.Database(database).Heavy == heavy {
				partitions, rows = append(partitions, p), append(rows, plan[p])
			}
		}
		for i, row := range placement.Plan(nodes, len(rows), m.Copies, rows) {
			plan[partitions[i]] = row
		}
	}
}

// Weight is what a database's active says of its size and load.
type Weight uint8

// The weights.
const (
	Unweighed Weight = iota
	Light
	Heavy
)

// keepHeavyApart notes the databases' weights, and spreads the heavy ones afresh when there is one more.
func (d *draft) keepHeavyApart() {
	var heavy []int
	more := false
	for _, database := range d.m.UsedDatabases() {
		r := d.reportOf(d.m.Entries[d.m.PartitionOfDatabase(database)].Active.Node)
		if r != nil && database < len(r.Memory.Weights) && r.Memory.Weights[database] != Unweighed {
			is := r.Memory.Weights[database] == Heavy
			more = more || is && !d.m.Database(database).Heavy
			d.changeDatabase(database, func(was *partmap.Database) { was.Heavy = is })
		}
		if d.m.Database(database).Heavy {
			heavy = append(heavy, database)
		}
	}
	if more {
		wanted := slices.Clone(d.m.Plan)
		planDatabases(d.m, d.withLimits(eligibleNodes(d.m)), heavy, wanted)
		d.setPlan(d.fit(d.m, wanted))
		d.Log.Info("keeping busy or large databases apart", "databases", heavy)
	}
}

func (d *draft) changeDatabase(database int, change func(*partmap.Database)) {
	is := d.m.Database(database)
	if change(&is); is != d.m.Database(database) {
		d.Databases = append(d.Databases, partmap.DatabaseRow{Number: database, Is: is})
		d.refresh()
	}
}

// noteServed records that the cluster, or a database, has served for the first time.
func (d *draft) noteServed() {
	unopened := func(e *partmap.Entry) bool {
		r := cmp.Or(d.reportOf(e.Active.Node), &Report{})
		return e.Epoch != 0 && (!d.m.Live(e.Active) || r.MapIndex < e.Index || r.Opening > 0)
	}
	formed := !d.m.Formed && !slices.ContainsFunc(d.m.Entries, unopened)
	for _, database := range d.m.UsedDatabases() {
		if !unopened(d.m.Entries[d.m.PartitionOfDatabase(database)]) {
			d.changeDatabase(database, func(is *partmap.Database) { is.Served = true })
		}
	}
	d.Formed = formed
}
