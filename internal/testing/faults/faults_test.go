package faults

import (
	"reflect"
	"slices"
	"testing"
)

func must[T any](v T, err error) T {
	if err != nil {
		panic(err)
	}
	return v
}

func TestPlan(t *testing.T) {
	p, again := must(newPlanner(7, Kinds(), 5)), must(newPlanner(7, Kinds(), 5))
	var kinds []Kind
	damaged, overlaps := unknown, 0
	for range 1000 {
		episode := p.episode()
		if !reflect.DeepEqual(episode, again.episode()) {
			t.Fatal("one seed gave two plans")
		}
		first := episode[0]
		kinds = append(kinds, first.kind)
		if first.kind.spoilsDisk() && damaged != unknown && damaged != first.nodes[0] {
			t.Fatalf("%v spoils a second disk while node %d's may be damaged", first, damaged)
		}
		switch first.kind {
		case Corrupt:
			damaged = first.nodes[0]
		case Wipe:
			damaged = unknown
		}
		for _, second := range episode[1:] {
			if overlaps++; second.kind.spoilsDisk() || second.nodes[0] == first.nodes[0] {
				t.Fatalf("%v overlaps %v", second, first)
			}
		}
	}
	if early := slices.Sorted(slices.Values(kinds[:len(Kinds())])); !slices.Equal(early, slices.Sorted(slices.Values(Kinds()))) || overlaps == 0 {
		t.Errorf("the first episodes are %v, and %d of all overlap", early, overlaps)
	}
	if _, err := newPlanner(1, []Kind{"flood"}, 5); err == nil {
		t.Error("an unknown kind was accepted")
	}
}
