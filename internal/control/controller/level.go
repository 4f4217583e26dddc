package controller

import (
	"example.com/baton/internal/cluster/partmap"
	"example.com/baton/internal/format"
)

// raiseLevel takes the cluster to the next format level once every node has stamped its folder with it. None of them
// can then go back to a program that lacks the level, and none talks to one.
//
// A new line may have begun with a map from before a raise. It does not wait for the nodes that are down, which may be
// lost, so that its partitions are recovered at the level of their data.
func (d *draft) raiseLevel() {
	next := d.m.Level() + 1
	if next > format.Latest || !d.hasStamped(d.Self, next) {
		return
	}
	for _, n := range d.m.Nodes {
		excused := d.m.AwaitsRecovery() && n.Down
		if !excused && !d.hasStamped(n.ID, next) {
			return
		}
	}
	for _, n := range d.m.Nodes {
		if next == format.Level4 && !d.hasStamped(n.ID, next) {
			missed := *n
			missed.Unfenced = true
			d.setNode(&missed)
		}
	}
	d.Level = next
	d.refresh()
	d.Log.Info("raising the format level", "level", next)
}

func (d *draft) hasStamped(id partmap.NodeID, level format.Level) bool {
	r := d.state(id).report
	return r != nil && r.Stamped >= level
}

// renewsEpochs reports that the command changes something which is constant within an epoch: the format level, or
// the skew, by which every consumer must be told the same times.
func (d *draft) renewsEpochs() bool { return d.SkewByMs != 0 || d.Level != 0 }
