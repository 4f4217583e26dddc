package controller

import (
	"slices"
	"testing"
	"time"

	"example.com/baton/internal/cluster/admin"
	"example.com/baton/internal/cluster/partmap"
)

// relapse has a node keep up for a time, and then be slow for a second.
func (o *board) relapse(id partmap.NodeID, after time.Duration) {
	o.run(after)
	o.findSlow(admin.SlowProcess, id, e)
	o.run(time.Second)
	o.reports[e].Slow = nil
}

// awaitRelease returns how much longer a node was held back.
func (o *board) awaitRelease(id partmap.NodeID) time.Duration {
	began := o.now
	for o.m.Node(id).Shunned {
		o.run(time.Second)
	}
	return o.now.Sub(began)
}

// earnTerm ends just after the relapse that completes a series.
func (o *board) earnTerm(id partmap.NodeID) {
	for range seriesCount {
		o.relapse(id, time.Minute)
	}
}

func TestANodeThatIsSlowWheneverItHasRolesGetsThemEverMoreRarely(t *testing.T) {
	o, chances := newBoard(a, b, c), 0
	for end := o.now.Add(20 * time.Minute); o.now < end; chances++ {
		o.relapse(a, 30*time.Second)
		o.awaitRelease(a)
	}
	if chances > 8 {
		t.Errorf("it lost its roles %d times in 20 minutes", chances)
	}
}

func TestASpareStandsInForANodeThatRelapsesUntilThatRestarts(t *testing.T) {
	o := newBoard(a, b, c)
	o.earnTerm(a)
	if o.run(o.Timing.RebuildAfter); o.String() != "bc +d" {
		t.Errorf("a grace period later, the entry is %v", o)
	}
	o.restart(a)
	if o.run(time.Second); !slices.Contains(o.m.Entries[0].Pending, a) {
		t.Errorf("after its restart, the entry is %v", o)
	}
}

func TestRelapsesAreForgotten(t *testing.T) {
	o := newBoard(a, b, c)
	o.earnTerm(a)
	term := o.awaitRelease(a)
	o.relapse(a, seriesTime+2*time.Second)
	if next := o.awaitRelease(a); term < seriesTime || next > o.Timing.Shun[1] {
		t.Errorf("it was held back for %v, kept up for a while, and was then held back for %v", term, next)
	}
}

func TestRelapsesKeepOutAThirdOfTheNodesAtMost(t *testing.T) {
	o := newBoard(a, b, c)
	for range seriesCount {
		o.relapse(a, 30*time.Second)
		o.relapse(d, 30*time.Second)
	}
	if second, first := o.awaitRelease(d), o.awaitRelease(a); first < seriesTime || second > o.Timing.Shun[1] {
		t.Errorf("of five nodes, one was held back for %v and another for %v", first, second)
	}
}

func TestANodeThatFailsWheneverItIsRefilledWaitsLongerEachTime(t *testing.T) {
	o, refills := newBoard(a, b, c), 0
	for end := o.now.Add(time.Minute); o.now < end; o.run(100 * time.Millisecond) {
		if !o.m.Entries[0].Holds(a) {
			continue
		}
		report := o.reports[a]
		o.kill(a)
		o.run(100 * time.Millisecond)
		for _, r := range o.reports {
			r.Unreachable = nil
		}
		o.reports[a], refills = report, refills+1
	}
	if refills < 4 || refills > 7 {
		t.Errorf("it was let in %d times in a minute", refills)
	}
}
