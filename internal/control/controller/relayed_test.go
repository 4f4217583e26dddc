package controller

import (
	"testing"
	"time"
)

func TestARelayedReportCountsAfterAVerdictWasLost(t *testing.T) {
	o := newBoard(a, b, c)
	own, before := *o.reports[a], o.m
	for o.kill(a); !o.m.Node(a).Down; o.run(10 * time.Millisecond) {
		before = o.m
	}
	o.m = before
	o.Retry()
	for _, r := range o.reports {
		r.Unreachable = nil
	}
	for range 50 {
		o.run(100 * time.Millisecond)
		own.Probed = o.now
		o.Relayed(d, o.member(a), new(own), o.now)
	}
	o.wantADown(t, false, "though it reports")
}
