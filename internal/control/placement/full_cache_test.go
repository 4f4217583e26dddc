package placement

import (
	"slices"
	"testing"

	"example.com/baton/internal/cluster/partmap"
	"example.com/baton/internal/storage/eviction"
)

type holders = [][]partmap.NodeID

func nodesOf(limit int64, ids ...partmap.NodeID) (nodes []Node) {
	for _, id := range ids {
		nodes = append(nodes, Node{ID: id, Limit: limit})
	}
	return nodes
}

func TestAFullCacheIsRebuiltOnAnEqualNode(t *testing.T) {
	for _, limit := range []int64{96 << 20, 1700 << 20, 64 << 30} {
		has, full := holders{{1, 2}, {4}}, limit-eviction.Reserve(limit)
		m := Memory{Bytes: []int64{full, 0}, Has: has, Serving: has, Yields: map[int]bool{0: true}}
		nodes := nodesOf(limit, 1, 2, 4)
		plan := Fit(nodes, m, 3, has, has)
		if m.Bytes[1] = eviction.Reserve(limit) / 2; len(plan[0]) != 3 || len(Fit(nodes, m, 3, plan, plan)[0]) != 3 {
			t.Errorf("with limits of %d, the cache is not given a third copy, or loses it to a little other data", limit)
		}
		if m.Bytes[1] = limit / 4; len(Fit(nodes, m, 3, plan, plan)[0]) != 2 {
			t.Errorf("with limits of %d, the cache is given room that other data has", limit)
		}
	}
}

func TestACacheTakesAnothersRoomOnlyAsItsLastResort(t *testing.T) {
	has, wanted := holders{{1}, {3, 4}}, holders{{1, 3}, {3, 4}}
	m := Memory{Bytes: []int64{750, 750}, Has: has, Serving: has, Yields: map[int]bool{0: true, 1: true}}
	if got := Fit(nodesOf(1000, 1, 3, 4, 5), m, 2, wanted, has)[0]; !slices.Equal(got, []partmap.NodeID{1, 5}) {
		t.Errorf("with an empty node, the cache is placed on %v", got)
	}
	nodes := nodesOf(1000, 1, 3, 4)
	plan := Fit(nodes, m, 2, wanted, has)
	if again := Fit(nodes, m, 2, plan, plan); len(plan[0]) != 2 || !slices.Equal(again[0], plan[0]) {
		t.Errorf("with none, it is placed on %v, and then on %v", plan[0], again[0])
	}

	m.Has, m.Serving = holders{{1}, {3}}, holders{{1}, {}} // a copy that is being filled cannot evict
	if got := Fit(nodesOf(1000, 1, 3), m, 2, m.Has, m.Has)[0]; len(got) != 1 {
		t.Errorf("beside a cache that is in no set, it is placed on %v", got)
	}
}
