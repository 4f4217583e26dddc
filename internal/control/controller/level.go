package controller

import (
	"slices"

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
	if next == format.Oldest {
		d.leaveLevel3()
	} else if next > format.Latest || !d.allHaveStamped(next) {
		return
	}
	d.Level = next
	d.refresh()
	d.Log.Info("raising the format level", "level", next)
}

func (d *draft) allHaveStamped(level format.Level) bool {
	return d.hasStamped(d.Self, level) && !slices.ContainsFunc(d.m.Nodes, func(n *partmap.Node) bool {
		excused := d.m.AwaitsRecovery() && n.Down
		return !excused && !d.hasStamped(n.ID, level)
	})
}

// leaveLevel3 is for the map of a stopped cluster's old folders. That raise waits for nobody, since a node may be lost.
// So it is in the first command that gives a role to any run of this release. The handshake keeps out the nodes that
// have not been stamped, but cannot stop them if they are still running.
func (d *draft) leaveLevel3() {
	for _, n := range d.m.Nodes {
		if n.ID != d.Self && d.state(n.ID).report == nil {
			unheard := *n
			unheard.Unfenced = true
			d.setNode(&unheard)
		}
	}
}

func (d *draft) hasStamped(id partmap.NodeID, level format.Level) bool {
	r := d.state(id).report
	return r != nil && r.Stamped >= level
}

// renewsEpochs reports that the command changes something which is constant within an epoch: the format level, or
// the skew, by which every consumer must be told the same times.
func (d *draft) renewsEpochs() bool { return d.SkewByMs != 0 || d.Level != 0 }
