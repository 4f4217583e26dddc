package controller

import (
	"slices"
	"testing"
	"time"

	"example.com/baton/internal/cluster/partmap"
)

// stick has the active report these nodes' fills as stuck.
func (o *board) stick(ids ...partmap.NodeID) {
	for _, r := range o.reports {
		r.Opening, r.StuckFills = 1, nil
	}
	r := o.reports[o.m.Entries[0].Active.Node]
	for _, id := range ids {
		r.StuckFills = append(r.StuckFills, partmap.Stall{Epoch: o.epoch(), Node: id})
	}
}

func TestStuckFillPolicy(t *testing.T) {
	needed := func(o *board) {
		o.m.MinCopies = 3
		o.stick(c)
		o.run(time.Minute)
	}
	checkRows(t, []row{
		{"a member whose fill is stuck is dropped", func(o *board) { o.stick(c) }, "ab +c: shrink"},
		{"if it is needed, a spare is filled for as long as that takes", needed, "abc +d: fill"},
		{"the spare goes if the member gets through first", func(o *board) {
			needed(o)
			o.reports[a].Opening, o.reports[a].StuckFills = 0, nil
		}, "abc: fill"},
	})
}

func TestFillsThatSeemStuckAreKeptAndDisturbedEverLess(t *testing.T) {
	o := newBoard(a, b, c)
	o.m.MinCopies = 3
	o.kill(c)
	o.run(time.Second)
	actives := 0
	o.onEpoch = func(old, next *partmap.Entry) {
		if next.Active != old.Active {
			actives++
		}
		if slices.ContainsFunc(old.Pending, func(id partmap.NodeID) bool { return !next.Holds(id) }) {
			t.Errorf("the fills went from %v to %v", old.Pending, next.Pending)
		}
	}
	for range 300 {
		o.stick(o.m.Entries[0].Pending...)
		o.run(time.Second)
	}
	if fills := len(o.m.Entries[0].Pending); fills != 2 || actives != 4 {
		t.Errorf("there are %d fills, after %d changes of active", fills, actives)
	}
}
