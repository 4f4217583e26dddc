package backup

import (
	"fmt"
	"maps"
	"math"
	"slices"
	"strings"
	"sync"

	"example.com/baton/internal/storage/record"
)

// Each partition is cut by its own clock. So a change that is left out of one may have come before, and through some
// application have caused, a change that another keeps. No log shows that. It is ruled out only in a lull: where all
// that is left out is later than all that the other partitions keep, by more than their clocks differ. No log shows how
// far two nodes' clocks were apart either, so a lull is proof only between changes that one clock has stamped.

// leastLullMs is four times what a clock lags after a failover. Clocks that are seen to differ add to it.
const leastLullMs = 1000

// A stamp is when a change was made, by the steady clock and as a time of day. It is zero for no change.
type stamp struct{ steadyMs, dayMs int64 }

// An edge is the changes on either side of a partition's place.
type edge struct{ lastIn, firstOut change }

type change struct {
	stamp
	index record.Index
	clock nodeClock
}

// A nodeClock is the steady clock of one run of a node. It is zero if unknown.
type nodeClock struct {
	node uint32
	boot uint64
}

// findClock names the clock that stamped a change, unless that may have gone back since. A node's clock goes back only
// while it is active for nothing.
func (c *change) findClock(branches record.FailoverLog) {
	c.clock = nodeClock{}
	k := branches.Find(c.index)
	if k < 0 {
		return
	}
	b := branches[k]
	wasLevel := c.steadyMs >= max(b.LevelMs, -b.LevelMs)
	if wasLevel && !slices.ContainsFunc(branches[k+1:], func(later record.Branch) bool { return later.Node != b.Node || later.LevelMs < 0 }) {
		c.clock = nodeClock{b.Node, b.Boot}
	}
}

// gaps are how much later the changes that are left out came than those which other partitions keep, at least.
type gaps struct{ allMs, acrossClocksMs int64 }

const endless = math.MaxInt64

func gapsAt(edges map[int]edge) gaps {
	g := gaps{endless, endless}
	all := slices.Collect(maps.Values(edges))
	for p, kept := range all {
		for q, cut := range all {
			in, out := kept.lastIn, cut.firstOut
			if p == q || in.index == 0 || out.index == 0 {
				continue
			}
			g.allMs = min(g.allMs, out.steadyMs-in.steadyMs)
			if in.clock != out.clock || in.clock == (nodeClock{}) {
				g.acrossClocksMs = min(g.acrossClocksMs, out.steadyMs-in.steadyMs)
			}
		}
	}
	return g
}

// timeline has the first and last change in each span of leastLullMs, of all partitions. It is safe for concurrent use.
type timeline struct {
	lullMs int64

	mu    sync.Mutex
	spans map[int64]span
}

type span struct{ first, last stamp }

func newTimeline(clocksApartMs int64) *timeline {
	return &timeline{lullMs: leastLullMs + clocksApartMs, spans: map[int64]span{}}
}

func (l *timeline) add(at stamp) {
	l.mu.Lock()
	defer l.mu.Unlock()
	s, known := l.spans[at.steadyMs/leastLullMs]
	if !known || at.steadyMs < s.first.steadyMs {
		s.first = at
	}
	if at.steadyMs > s.last.steadyMs {
		s.last = at
	}
	l.spans[at.steadyMs/leastLullMs] = s
}

// doubt says why the partitions' places may not be one moment. It is nil if they are proved to be.
func (l *timeline) doubt(edges map[int]edge, earliestMs, atMs int64) error {
	switch g := gapsAt(edges); {
	case g.allMs <= l.lullMs:
		return l.refusal(earliestMs, atMs)
	case g.acrossClocksMs != endless:
		return fmt.Errorf("%s is in a lull of %d ms, but by several clocks, and the history does not say how far those were apart. "+
			"If it was by that much, a write could be kept without its cause. They are usually within 250 ms: to rely on that, pass --accept-uneven",
			FormatTime(atMs), g.acrossClocksMs)
	}
	return nil
}

// lulls returns the last millisecond of each that ends between two times of day, latest first.
func (l *timeline) lulls(fromMs, toMs int64) (moments []int64) {
	var previous stamp
	for _, n := range slices.Sorted(maps.Keys(l.spans)) {
		s := l.spans[n]
		if ms := s.first.dayMs - 1; s.first.steadyMs-previous.steadyMs > l.lullMs && max(fromMs, previous.dayMs) <= ms && ms < toMs {
			moments = append(moments, ms)
		}
		previous = s.last
	}
	slices.Reverse(moments)
	return moments
}

// refusal is for a moment that is in no lull.
func (l *timeline) refusal(earliestMs, atMs int64) error {
	const named = 3
	var moments []string
	lulls := l.lulls(earliestMs, atMs)
	for _, ms := range lulls[:min(named, len(lulls))] {
		moments = append(moments, FormatTime(ms))
	}
	choice := "The cluster has had no such lull since the backup. Restore that by itself"
	if moments != nil {
		choice = "The latest moments in a lull before it are: " + strings.Join(moments, ", ") + ". Give one to --at"
	}
	return fmt.Errorf("partitions have changes within %d ms of each other on both sides of %s, so a cut by their clocks could keep a write without its cause. "+
		"%s, or take that risk with --accept-uneven", l.lullMs, FormatTime(atMs), choice)
}
