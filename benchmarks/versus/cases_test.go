package versus

import (
	"slices"
	"testing"

	"example.com/baton/benchmarks/rig"
)

func TestOnlyCasesWithTheSameDataShareACluster(t *testing.T) {
	var shared []string
	for _, group := range rig.Runs(allCases(), benchCase.data) {
		for _, c := range group[1:] {
			shared = append(shared, c.name)
		}
	}
	if want := []string{"mixed-pipelined", "writes", "writes-pipelined", "hot-key", "lone-writer"}; !slices.Equal(shared, want) {
		t.Errorf("%v use the cluster of the case before, want %v", shared, want)
	}
}

func TestGivenConnections(t *testing.T) {
	cases := []benchCase{{name: "named"}, {name: "fixed", connections: 1}, {name: "other"}}
	for _, bad := range []map[string]int{{"unknown": 1}, {"named": 0}} {
		if giveConnections(cases, bad) == nil {
			t.Errorf("%v was accepted", bad)
		}
	}
	err := giveConnections(cases, map[string]int{"named": 5, "all": 9})
	if got := []int{cases[0].connections, cases[1].connections, cases[2].connections}; err != nil || !slices.Equal(got, []int{5, 1, 9}) {
		t.Errorf("got %v, %v", got, err)
	}
}
