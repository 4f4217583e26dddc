package controller

import (
	"slices"
	"time"

	"example.com/baton/internal/cluster/partmap"
	"example.com/baton/internal/platform/host"
	"example.com/baton/internal/storage/record"
)

const (
	// Each entry of floors goes to every voter. So they are a second apart, or as far as makes 40 such messages a second.
	leastFloorsPause, floorsPausePerVoter = time.Second, 25 * time.Millisecond
	// floorsPerEntry is shared among the voters. A floor takes about 11 bytes.
	floorsPerEntry = 200_000
	// starvedFloorsPause spares the room that a voter with a full disk has left for its Raft log.
	starvedFloorsPause = time.Minute
)

// floors is what the controller knows of them (partmap.Floor). It goes by one as soon as it hears of it.
type floors struct {
	known    partmap.Floors
	unlogged partmap.Floors
	count    int // of the unlogged
	next     int // the partition at which the next entry starts, so that each has its turn
	loggedAt host.Instant
}

// HearFloors takes the floors of actives in m's line.
func (c *Controller) HearFloors(m *partmap.Map, heard []partmap.Floor) {
	fs := &c.floors
	for _, f := range heard {
		if int(f.Partition) >= len(m.Entries) || f.Epoch > m.Entries[f.Partition].Epoch || f.Epoch < m.ForcedEpoch(f.Partition) {
			continue
		}
		news, changed := fs.known.Raise(f)
		if !changed {
			continue
		}
		if int(f.Partition) >= len(fs.unlogged) || fs.unlogged[f.Partition].Epoch == 0 {
			fs.count++
		}
		fs.unlogged.Raise(news)
	}
}

// hearFirstFloors takes those that cannot wait for a round: see Report.Floors.
func (d *draft) hearFirstFloors() {
	for _, n := range d.m.Nodes {
		if r := d.state(n.ID).report; r != nil && r.MapIndex >= d.m.Line {
			d.HearFloors(d.m, r.Floors)
		}
	}
}

// LogFloors offers propose a command with the floors that have moved, if one is due. Call it when Decide has none.
func (c *Controller) LogFloors(m *partmap.Map, now host.Instant, propose func(*partmap.Command) error) {
	fs := &c.floors
	if fs.count == 0 || now.Sub(fs.loggedAt) < leastFloorsPause/10 {
		return
	}
	voters := m.Voters()
	if now.Sub(fs.loggedAt) < c.floorsPause(m, voters) {
		return
	}
	var rows []partmap.Floor
	for i := range fs.unlogged {
		if f := fs.unlogged[(fs.next+i)%len(fs.unlogged)]; f.Epoch != 0 && len(rows) < floorsPerEntry/len(voters) {
			rows = append(rows, f)
		}
	}
	fs.loggedAt = now
	if err := propose(&partmap.Command{Floors: rows}); err != nil {
		return
	}
	for _, f := range rows {
		fs.unlogged[f.Partition], fs.next = partmap.Floor{}, int(f.Partition)+1
	}
	fs.count -= len(rows)
}

func (c *Controller) floorsPause(m *partmap.Map, voters []partmap.NodeID) time.Duration {
	pause := max(leastFloorsPause, time.Duration(len(voters))*floorsPausePerVoter)
	starved := func(id partmap.NodeID) bool {
		r := c.state(id).report
		return r != nil && r.Starved && !m.Node(id).Down
	}
	switch {
	case !m.Formed: // nothing else says which partitions have served
		return pause / 10
	case slices.ContainsFunc(voters, starved):
		return starvedFloorsPause
	}
	return pause
}

func (d *draft) floorOf(p record.PartitionID) partmap.Floor { return d.floors.known.Of(d.m, p) }

// outdated reports that a copy lacks a record which was saved.
func (d *draft) outdated(a answer) bool {
	return d.floorOf(a.Partition).Above(a.Branch.Epoch(), a.Index) || a.Index < d.m.OwedMark(a.Partition)
}

// abandonedFrom returns the turn beyond which a copy's log has only records that the partition went on without, if it
// has any. One from before the last forced recovery may have had them saved, so it keeps them.
//
// If the copy has missed more turns than are kept, the first may have been anywhere past its saved point.
func (d *draft) abandonedFrom(a answer) (_ partmap.Turn, found bool) {
	epoch, turns := a.Branch.Epoch(), d.floorOf(a.Partition).Turns
	k := slices.IndexFunc(turns, func(t partmap.Turn) bool { return t.Epoch > epoch })
	if k < 0 {
		return partmap.Turn{}, false
	}
	t := turns[k]
	if k == 0 && len(turns) == partmap.KeptTurns && t.Epoch > epoch+1 && a.Saved.Index != 0 {
		t.Index, t.Seq = a.Saved.Index+1, a.Saved.Seq
	}
	return t, t.Index <= a.Index && epoch >= d.m.ForcedEpoch(a.Partition)
}
