package backup

// A standby cannot refuse a write that its primary has taken, nor evict. So only the shipper, which sees both, can keep
// its layout fit for the primary's data.

import (
	"context"
	"errors"
	"fmt"
	"slices"

	"example.com/baton/internal/cluster/admin"
	"example.com/baton/internal/cluster/partmap"
	"example.com/baton/internal/control/placement"
)

// keepLayout gives the standby as many copies as the primary, and moves those that would overfill a node.
// It takes none away, since a primary that has had to do with fewer needs its standby most. Shipping goes on whatever comes of it.
func (s *shipper) keepLayout(ctx context.Context, primary, standby *admin.Status) {
	if primary.Controller == "" { // the node that answered may have an old map
		return
	}
	var requests []admin.Request
	if standby.Copies < primary.Copies || standby.MinCopies < primary.MinCopies && standby.Settled { // until then it may be rising
		requests = []admin.Request{{Op: admin.OpCopies, Copies: max(primary.Copies, standby.Copies), MinCopies: max(primary.MinCopies, standby.MinCopies)}}
	}
	moves, err := movesToFit(primary, standby)
	for _, q := range append(requests, moves...) {
		if refused := s.peer.wide.Do(ctx, q, nil); refused != nil { // a move may fit once another has ended
			err = errors.Join(err, refused)
		}
	}
	trouble := fmt.Sprint(err)
	if err != nil && ctx.Err() == nil && trouble != s.layoutTrouble {
		s.log.Warn("the standby cannot be laid out for the primary's data and copies", "cause", err)
	}
	s.layoutTrouble = trouble
}

// movesToFit returns none unless the standby's plan would take a node past its limit, at the primary's sizes.
func movesToFit(primary, standby *admin.Status) (moves []admin.Request, _ error) {
	var nodes []placement.Node
	var names []string
	for _, n := range standby.Nodes {
		if n.Up && !n.Drained && n.MemoryLimit > 0 {
			names = append(names, n.Name)
			nodes = append(nodes, placement.Node{ID: partmap.NodeID(len(names)), Zone: n.Zone, Machine: n.Machine, Limit: n.MemoryLimit})
		}
	}
	count := slices.Max(partitionsOf(standby)) + 1
	bytes, plan := make([]int64, count), make([][]partmap.NodeID, count)
	for _, row := range standby.AllPartitions() {
		bytes[row.ID] = primary.Partition(row.ID).MemoryBytes
		for _, name := range row.Plan {
			if !slices.Contains(names, name) {
				return nil, nil // the controller is about to change the plan
			}
			plan[row.ID] = append(plan[row.ID], partmap.NodeID(slices.Index(names, name)+1))
		}
	}
	over := overfilled(nodes, bytes, plan)
	if over < 0 {
		return nil, nil
	}
	packed := placement.Pack(nodes, bytes, plan)
	if packed == nil || overfilled(nodes, bytes, packed) >= 0 {
		return nil, fmt.Errorf("%s would pass its memory-limit: raise that, or add a node", names[over])
	}
	for p := range plan {
		for i, to := range without(packed[p], plan[p]) {
			moves = append(moves, admin.Request{Op: admin.OpMove, Partition: p, Node: names[to-1], From: names[without(plan[p], packed[p])[i]-1]})
		}
	}
	return moves, nil
}

// overfilled returns the place of a node that a plan takes past its limit, or -1.
func overfilled(nodes []placement.Node, bytes []int64, plan [][]partmap.NodeID) int {
	held := heldBy(len(nodes), bytes, plan)
	return slices.IndexFunc(nodes, func(n placement.Node) bool { return held[n.ID-1] > n.Limit })
}
