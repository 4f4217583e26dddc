package controller

import (
	"example.com/baton/internal/cluster/partmap"
	"example.com/baton/internal/storage/record"
)

// news is what the reports say about one partition's current epoch.
type news struct {
	proposal *partmap.Proposal
	stalled  partmap.NodeID
	stuck    []partmap.NodeID // whose fills do not advance
	hung     []partmap.NodeID // likewise, if it serves without them
	answers  []answer
	lacking  []partmap.NodeID                    // nodes whose copies are still searching for older history
	asking   []partmap.NodeID                    // those, and the ones that have stopped waiting but would ask a node that comes back
	awaited  map[partmap.NodeID][]partmap.NodeID // for each of the latter, the only nodes that it would ask
}

var noNews news

// gatherNews sorts the nodes' reports by partition, and drops what they say of other epochs.
func (d *draft) gatherNews() map[record.PartitionID]*news {
	all := map[record.PartitionID]*news{}
	about := func(p record.PartitionID, epoch record.Epoch) *news {
		if int(p) >= len(d.m.Entries) || epoch != 0 && epoch != d.m.Entries[p].Epoch {
			return &news{}
		}
		if all[p] == nil {
			all[p] = &news{}
		}
		return all[p]
	}
	for _, n := range d.m.Nodes {
		r := d.reportOf(n.ID)
		if r == nil {
			continue
		}
		for i, p := range r.Proposals {
			about(p.Partition, p.Epoch).proposal = &r.Proposals[i]
		}
		for _, s := range r.Stalls {
			about(s.Partition, s.Epoch).stalled = s.Node
		}
		for _, s := range r.StuckFills {
			to := about(s.Partition, s.Epoch)
			to.stuck = append(to.stuck, s.Node)
		}
		for _, a := range r.Answers {
			to := about(a.Partition, a.Epoch)
			to.answers = append(to.answers, answer{a, partmap.Member{Node: n.ID, Boot: n.Boot}})
		}
		for _, p := range r.Lacking {
			to := about(p, 0)
			to.lacking = append(to.lacking, n.ID)
		}
		for _, p := range r.Asking {
			to := about(p, 0)
			to.asking = append(to.asking, n.ID)
		}
		for _, source := range r.Awaited {
			to := about(source.Partition, 0)
			if to.awaited == nil {
				to.awaited = map[partmap.NodeID][]partmap.NodeID{}
			}
			to.awaited[n.ID] = append(to.awaited[n.ID], source.Node)
		}
	}
	for p, n := range all {
		if !d.mayServe(d.m.Entries[p], n.answers) { // each member says that it is stalled, and none would do better
			n.stalled = 0
		}
	}
	return all
}
