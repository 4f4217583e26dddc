package controller

import (
	"slices"
	"testing"
	"time"

	"example.com/baton/internal/cluster/partmap"
)

func TestOnlyADeadVoterLosesItsVoteAndOnlyAtABareMajority(t *testing.T) {
	type nodes = []partmap.NodeID
	for name, row := range map[string]struct {
		down, dead nodes
		voters     nodes
	}{
		"one to spare":        {nodes{a}, nodes{a}, nodes{a, b, c, d, e}},
		"two are silent":      {nodes{a, b}, nil, nodes{a, b, c, d, e}},
		"one of them is dead": {nodes{a, b}, nodes{b}, nodes{a, c, d, e}},
		"both are dead":       {nodes{a, b}, nodes{a, b}, nodes{b, c, d, e}},
	} {
		o := newBoard(c, d, e)
		o.dead = row.dead
		o.kill(row.down...)
		o.run(5 * time.Second)
		if got := o.m.Voters(); !slices.Equal(got, row.voters) {
			t.Errorf("%s: the voters are %v", name, got)
		}
		o.dead = nil
		o.restart(row.down...)
		o.run(time.Second)
		if got := o.m.Voters(); len(got) != 5 {
			t.Errorf("%s: once all are back, the voters are %v", name, got)
		}
	}
}

func TestASilentVoterLosesItsVoteAfterAMinute(t *testing.T) {
	o := newBoard(c, d, e)
	o.kill(a, b)
	for _, want := range []int{5, 4} {
		if o.run(50 * time.Second); len(o.m.Voters()) != want {
			t.Fatalf("the voters are %v, and should be %d", o.m.Voters(), want)
		}
	}
}
