package controller

import (
	"testing"
	"time"

	"example.com/baton/internal/cluster/partmap"
)

func TestHungFillPolicy(t *testing.T) {
	short := func(o *board) {
		o.kill(c)
		o.run(o.Timing.RebuildAfter + time.Second)
	}
	hang := func(o *board, span time.Duration) {
		o.stick(o.m.Entries[0].Pending...)
		o.run(span)
	}
	checkRows(t, []row{
		{"a spare is filled beside it for as long as that takes", func(o *board) { short(o); hang(o, time.Minute) }, "ab +d +e: fill"},
		{"but not while its node loads", func(o *board) {
			short(o)
			o.reports[d].Loading = true
			hang(o, time.Minute)
		}, "ab +d: fill"},
		{"the spare goes if it gets through first", func(o *board) {
			short(o)
			hang(o, time.Second)
			o.propose(a, partmap.Proposal{Admit: []partmap.Member{o.member(d)}})
		}, "abd: grow"},
		{"if both hang, the other member sends them", func(o *board) {
			short(o)
			hang(o, 5*time.Second)
			hang(o, 5*time.Second)
			if !o.m.Node(a).Shunned {
				t.Error("the former active may take the role back")
			}
		}, "ba +d +e: failover"},
		{"a node that is being filled for another partition only makes it wait", func(o *board) {
			short(o)
			other := *o.m.Entries[0]
			o.m.Entries, o.m.Plan = append(o.m.Entries[:1:1], &other), append(o.m.Plan[:1:1], o.m.Plan[0])
			o.unsettled.m = nil
			o.run(time.Second)
			hang(o, time.Minute)
		}, "ab +d: fill"},
	})
}
