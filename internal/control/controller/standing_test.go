package controller

import (
	"testing"
	"time"

	"example.com/baton/internal/cluster/admin"
	"example.com/baton/internal/cluster/partmap"
)

func (o *board) findSlow(cause admin.Slowness, slow partmap.NodeID, witnesses ...partmap.NodeID) {
	for _, id := range witnesses {
		o.reports[id].Slow = append(o.reports[id].Slow, Laggard{Member: o.member(slow), Cause: cause})
	}
}

func TestSlownessPolicy(t *testing.T) {
	checkRows(t, []row{
		{"a slow active", func(o *board) { o.findSlow(admin.SlowProcess, a, b) }, "bc: failover"},
		{"one slow link blames neither end", func(o *board) { o.findSlow(admin.SlowNetwork, a, b) }, "abc: created"},
		{"two do", func(o *board) { o.findSlow(admin.SlowNetwork, a, b, c) }, "bc: failover"},
		{"when many are slow nothing moves", func(o *board) {
			o.findSlow(admin.SlowDisk, a, b, c)
			o.findSlow(admin.SlowDisk, d, b, c)
		}, "abc: created"},
		{"a spare stands in for one that stays slow", func(o *board) {
			o.findSlow(admin.SlowDisk, c, a)
			o.run(o.Timing.RebuildAfter)
		}, "ab +d: fill"},
	})
}

func TestOneAccuserMustWaitLongerThanTwo(t *testing.T) {
	for name, row := range map[string]struct {
		accuse func(*board)
		down   bool
	}{
		"two":                          {func(o *board) { o.accuse(b, a); o.accuse(c, a) }, true},
		"one":                          {func(o *board) { o.accuse(b, a) }, false},
		"two, of which one is accused": {func(o *board) { o.accuse(b, a); o.accuse(c, a); o.accuse(d, c) }, false},
	} {
		o := newBoard(a, b, c)
		delete(o.reports, a)
		row.accuse(o)
		o.run(o.Timing.Timeout / 2)
		o.wantADown(t, row.down, "half a timeout after the accusations of "+name)
		o.run(o.Timing.Timeout/2 + 20*time.Millisecond)
		o.wantADown(t, true, "a timeout after the accusations of "+name)
	}
}
