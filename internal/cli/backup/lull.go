package backup

import (
	"fmt"
	"maps"
	"slices"
	"strings"
	"sync"
)

// Each partition is cut by its own clock. So a change that is left out of one may have come before, and through some
// application have caused, a change that another keeps. No log shows that. It is ruled out only in a lull: where all
// that is left out is later than all that the other partitions keep, by more than their clocks differ.

// leastLullMs is four times what a clock lags after a failover. Clocks that are seen to differ add to it.
const leastLullMs = 1000

// A stamp is when a change was made, by the steady clock and as a time of day. It is zero for no change.
type stamp struct{ steadyMs, dayMs int64 }

// An edge is the changes on either side of a partition's place.
type edge struct{ lastIn, firstOut stamp }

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

// isLull reports whether the partitions' places are in one.
func (l *timeline) isLull(edges map[int]edge) bool {
	for p, kept := range edges {
		for q, cut := range edges {
			if p != q && kept.lastIn != (stamp{}) && cut.firstOut != (stamp{}) && cut.firstOut.steadyMs-kept.lastIn.steadyMs <= l.lullMs {
				return false
			}
		}
	}
	return true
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
		choice = "The latest whole moments before it are: " + strings.Join(moments, ", ") + ". Give one to --at"
	}
	return fmt.Errorf("partitions have changes within %d ms of each other on both sides of %s, so a cut by their clocks could keep a write without its cause. "+
		"%s, or take that risk with --accept-uneven", l.lullMs, FormatTime(atMs), choice)
}
