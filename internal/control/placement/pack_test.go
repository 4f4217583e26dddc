package placement

import (
	"fmt"
	"reflect"
	"slices"
	"testing"

	"example.com/baton/internal/control/partmap"
)

func TestPackKeepsNodesWithinTheirLimits(t *testing.T) {
	const mib = 1 << 20
	small := func(n int, size int64) []int64 { return slices.Repeat([]int64{size}, n) }
	for name, c := range map[string]struct {
		limits, bytes []int64
		zones         int
		percent       int64 // of its limit, that any node may hold
		same, parted  bool  // the plan must not change; copies must stay in separate zones
	}{
		"room to spare":                      {small(6, 128*mib), small(64, mib), 3, 90, true, true},
		"a full cluster":                     {small(6, 32*mib), small(64, mib), 3, 103, true, true},
		"two large ones":                     {small(6, 128*mib), slices.Concat([]int64{88 * mib}, small(62, 1000), []int64{88 * mib}), 3, 90, false, true},
		"large ones and more":                {small(6, 128*mib), slices.Concat(small(60, mib), small(4, 40*mib)), 3, 92, false, true},
		"a zone of one node":                 {small(5, 128*mib), small(64, 5*mib/2), 3, 90, false, false},
		"a zone's only node, just too small": {small(5, 128*mib), small(65, 2*mib), 3, 95, false, false},
		"far too much":                       {small(6, 8*mib), small(64, mib), 1, 410, true, false},
	} {
		nodes := nodesWithLimits(c.limits...)
		for i := range nodes {
			nodes[i].Zone = fmt.Sprint(i % c.zones)
		}
		wanted := Plan(nodes, len(c.bytes), 3, nil)
		if !c.same { // the worst that a count can do
			for p, size := range c.bytes {
				if size > 32*mib {
					wanted[p] = wanted[0]
				}
			}
		}
		got := Pack(nodes, c.bytes, wanted)
		for id, load := range loads(got, c.bytes) {
			if load*100 > c.limits[id-1]*c.percent {
				t.Errorf("%s: node %d holds %d%% of its limit", name, id, load*100/c.limits[id-1])
			}
		}
		for p, row := range got {
			if len(slices.Compact(slices.Sorted(slices.Values(row)))) != 3 {
				t.Errorf("%s: partition %d is on %v", name, p, row)
			}
		}
		if c.same && !reflect.DeepEqual(got, wanted) || c.parted && sharing(nodes, got)[0] > 0 {
			t.Errorf("%s: the plan is %v, and was %v", name, got, wanted)
		}
	}
}

func TestPackPlacesLargePartitionsBeforeSmallOnesTakeTheirRoom(t *testing.T) {
	const mib = 1 << 20
	nodes := nodesWithLimits(slices.Repeat([]int64{64 * mib}, 4)...)
	bytes := append(slices.Repeat([]int64{mib}, 80), 53*mib, 53*mib)
	wanted := append(Plan(nodes, 80, 1, nil), []partmap.NodeID{1}, []partmap.NodeID{1})
	for id, load := range loads(Pack(nodes, bytes, wanted), bytes) {
		if load > 58*mib {
			t.Errorf("node %d holds %d MiB of 64", id, load/mib)
		}
	}
}
