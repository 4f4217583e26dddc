package controller

import (
	"testing"
	"time"

	"example.com/baton/internal/cluster/admin"
	"example.com/baton/internal/cluster/partmap"
)

func TestWhichSlowCopiesAreMembersAndWhichFollow(t *testing.T) {
	const moment = 100 * time.Millisecond
	slowC := func(o *board, cause admin.Slowness) {
		for _, r := range o.reports {
			r.Defers = true
		}
		o.findSlow(cause, c, a, d)
		o.run(moment)
	}
	bothSlow := func(o *board) {
		o.m = o.m.Apply(&partmap.Command{Base: o.m.Index, Nodes: []*partmap.Node{{ID: e + 1, Down: true}}}, o.m.Index+1) // so two are no overload
		slowC(o, admin.SlowDisk)
		o.findSlow(admin.SlowDisk, b, a)
		o.run(moment)
	}
	admit := func(o *board, id partmap.NodeID) {
		o.propose(a, partmap.Proposal{Admit: []partmap.Member{o.member(id)}})
		o.run(moment)
	}
	hangB := func(o *board) {
		bothSlow(o)
		o.reports[a].Stalls = []partmap.Stall{{Epoch: o.epoch(), Node: b}}
		o.run(moment)
		o.reports[a].Stalls = nil
		o.run(time.Second)
	}
	checkRows(t, []row{
		{"a slow disk follows", func(o *board) { slowC(o, admin.SlowDisk) }, "ab +c: shrink"},
		{"but not an active that would admit it", func(o *board) { o.findSlow(admin.SlowDisk, c, a) }, "ab: shrink"},
		{"so does a slow processor", func(o *board) { slowC(o, admin.SlowProcess) }, "ab +c: shrink"},
		{"even while it is taken for failed", func(o *board) { slowC(o, admin.SlowProcess); o.kill(c) }, "ab +c: shrink"},
		{"but not for long", func(o *board) {
			slowC(o, admin.SlowProcess)
			o.kill(c)
			o.reports[a].Slow, o.reports[d].Slow = nil, nil
			o.run(2 * time.Second)
		}, "ab: fill"},
		{"a slow network follows too", func(o *board) { slowC(o, admin.SlowNetwork) }, "ab +c: shrink"},
		{"it follows until a spare has its place", func(o *board) {
			slowC(o, admin.SlowDisk)
			o.run(o.Timing.RebuildAfter)
			admit(o, d)
		}, "abd: grow"},
		{"it takes the place of a dead member", func(o *board) {
			slowC(o, admin.SlowDisk)
			o.kill(b)
			o.run(moment)
			admit(o, c)
		}, "ac +d: grow"},
		{"it is not filled to take the place of a slow one", bothSlow, "ab +d: fill"},
		{"unless it has recovered", func(o *board) {
			bothSlow(o)
			o.reports[a].Slow, o.reports[d].Slow = o.reports[a].Slow[1:], nil
		}, "ab +c +d: fill"},
		{"or that one hangs", hangB, "ab +c +d: fill"},
		{"which then does not come back", func(o *board) { hangB(o); admit(o, c) }, "ac +d: grow"},
	})
}

// The spare is watched only while it is being filled, and makes one slow node too many.
func TestASlowSpareDoesNotKeepUndoingTheVerdictOnOthers(t *testing.T) {
	o := newBoard(a, b, c)
	o.kill(b)
	o.run(time.Second)
	before := o.epoch()
	for range 3000 {
		o.reports[a].Slow = nil
		if o.findSlow(admin.SlowDisk, c, a); o.m.Entries[0].Holds(d) {
			o.findSlow(admin.SlowDisk, d, a)
		}
		o.run(10 * time.Millisecond)
	}
	if epochs := o.epoch() - before; epochs > 8 {
		t.Errorf("%d epochs in 30 s", epochs)
	}
}
