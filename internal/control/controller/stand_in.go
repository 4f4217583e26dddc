package controller

import (
	"slices"

	"example.com/baton/internal/cluster/partmap"
	"example.com/baton/internal/control/placement"
	"example.com/baton/internal/storage/record"
)

// StandIn makes up a map to be Renewed, from a directory and the highest epoch that is known. Its roles are a guess,
// which does no harm, since a forced recovery compares the copies on all nodes.
func StandIn(directory *partmap.Map, epoch record.Epoch) *partmap.Map {
	m := &partmap.Map{Settings: directory.Settings, Formed: true, LineEpoch: epoch, Raised: directory.Raised, Reign: directory.Reign}
	for _, n := range directory.Nodes {
		m.Nodes = append(m.Nodes, &partmap.Node{Profile: n.Profile, ID: n.ID, Boot: n.Boot, FirstBoot: n.FirstBoot, Voter: directory.InElectorate(n.ID)})
		m.LastNode = n.ID
	}
	plan := placement.Plan(eligibleNodes(m), m.Partitions, m.Copies, nil)
	slices.SortFunc(plan, slices.Compare) // as layOut does, so that few copies need to move
	return m.Apply(&partmap.Command{LayOut: plan}, 0)
}
