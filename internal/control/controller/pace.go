package controller

import (
	"time"

	"example.com/baton/internal/cluster/partmap"
)

// A node sends and takes at most one in so many of the partitions at a time, for a move and for healing.
const moveShare, healShare = 128, 16

// waveFills bounds a wave in a large cluster, where no node's share does. Every node must decode each command, and the
// controller's heartbeats queue behind the hundred copies that it sends.
const waveFills = 512

// loadTime is how long fills wait for a restarted node to load its files.
const loadTime = 3 * time.Second

// mayFill says whether a copy may start to be filled now, and if so counts it.
//
// A new plan may move most copies, and a node that comes back lacks all of its own. Starting them all would give most
// partitions a new epoch at one moment, and a second soon after, which clients feel. So each node sends and takes only
// some at a time. They start in waves, since each command costs every voter a sync. A partition that has too few copies
// to serve is filled without asking here.
func (d *draft) mayFill(from, to partmap.NodeID, heals bool) bool {
	if d.stillLoads(to) {
		return false
	}
	if d.filling == nil {
		if due := d.waveAt.Add(d.Timing.Wave); d.now < due {
			d.again = min(d.again, due)
			return false
		}
		d.waveAt, d.filling = d.now, map[partmap.NodeID]int{}
		for _, p := range d.unsettled.partitions {
			e := d.m.Entries[p]
			if !d.m.Live(e.Active) {
				continue // nothing is being sent, and its entry stays as it is until it is recovered
			}
			for _, id := range e.Pending {
				if !d.m.DoesWithout(e, id) { // or it only follows, which may never end
					d.filling[e.Active.Node]++
					d.filling[id]++
				}
			}
		}
	}
	most := max(8, d.m.Partitions/moveShare)
	if heals {
		most = max(64, d.m.Partitions/healShare)
	}
	if d.filling[from] >= most || d.filling[to] >= most {
		return false
	}
	if d.started++; d.started > waveFills {
		d.again = min(d.again, d.now.Add(d.Timing.Wave))
		return false
	}
	d.filling[from]++
	d.filling[to]++
	return true
}

// stillLoads reports that a node has just restarted, and is busy reading its files. Every write would wait for it once it
// was admitted, so it gets some time to finish first. After that its fills go on beside the load, which may take minutes.
func (d *draft) stillLoads(id partmap.NodeID) bool {
	s := d.state(id)
	return s.report != nil && s.report.Loading && s.bootedAt != 0 && d.now.Sub(s.bootedAt) < loadTime
}
