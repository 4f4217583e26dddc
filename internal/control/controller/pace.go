package controller

import "example.com/baton/internal/control/partmap"

// mayFill says whether a move may start to fill a copy now, and if so counts it.
//
// A new plan may move most copies. Starting them all would give every partition a new epoch at one moment, and waste
// the work if the plan changed again. So each node sends and takes only a few at a time. They start in waves, since
// each command costs every voter a sync. A partition that is short of copies is filled without asking here.
func (d *draft) mayFill(from, to partmap.NodeID) bool {
	if d.filling == nil {
		if due := d.waveAt.Add(d.Timing.Wave); d.now < due {
			d.again = min(d.again, due)
			return false
		}
		d.waveAt, d.filling = d.now, map[partmap.NodeID]int{}
		for _, p := range d.unsettled.partitions {
			e := d.m.Entries[p]
			for _, id := range e.Pending {
				d.filling[e.Active.Node]++
				d.filling[id]++
			}
		}
	}
	if most := max(8, d.m.Partitions/128); d.filling[from] >= most || d.filling[to] >= most {
		return false
	}
	d.filling[from]++
	d.filling[to]++
	return true
}
