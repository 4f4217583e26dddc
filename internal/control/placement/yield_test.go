package placement

import (
	"testing"

	"example.com/baton/internal/cluster/partmap"
)

func TestACacheKeepsOnlyOtherCachesOffANode(t *testing.T) {
	m := Memory{Bytes: []int64{700, 500, 500}, Has: [][]partmap.NodeID{{1}, nil, nil}, Yields: map[int]bool{0: true, 1: true}}
	room := NewRoom([]Node{{ID: 1, Limit: 1000}}, m)
	if room.Fits(1, 1) || !room.Fits(1, 2) {
		t.Errorf("beside a cache of 700 in 1000, a cache of 500 fits: %v, and other data: %v", room.Fits(1, 1), room.Fits(1, 2))
	}
}
