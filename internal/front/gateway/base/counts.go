package base

import (
	"slices"
	"sync/atomic"
	"time"

	"example.com/baton/internal/platform/stats"
)

// Counts is one worker's share of the Stats.
type Counts struct {
	Reads, Writes                                                        latencies
	Resent, Unknown, Unavailable, Overloaded, LinksLost, Shed, Crossings atomic.Uint64
	SharedReads                                                          atomic.Uint64
}

// latencies counts equal durations in a row before it adds them to the histogram, which saves atomic additions.
// Commands that start in one round and end in one round have equal durations.
type latencies struct {
	stats.Histogram
	last    time.Duration
	repeats int
	// What has been published since takeInto.
	count, runs int
	sum         time.Duration
	recent      [256]time.Duration // the last runs
}

func (l *latencies) Add(d time.Duration) {
	if d != l.last {
		l.Publish()
	}
	l.last = d
	l.repeats++
}

func (l *latencies) Publish() {
	if l.repeats > 0 {
		l.ObserveMany(l.last, l.repeats)
		l.recent[uint8(l.runs)] = l.last
		l.count, l.runs, l.sum, l.repeats = l.count+l.repeats, l.runs+1, l.sum+l.last*time.Duration(l.repeats), 0
	}
}

func (l *latencies) takeInto(d *demand) {
	d.requests, d.waited = d.requests+l.count, d.waited+l.sum
	l.count, l.runs, l.sum = 0, 0, 0
}

// queued is how much longer the typical command has taken than the quick ones, since takeInto. That leaves out what
// distance and disks add to all commands, and what a few slow ones take.
func (c *Counts) queued() time.Duration {
	l := &c.Reads
	if c.Writes.count > l.count {
		l = &c.Writes
	}
	recent := l.recent[:min(l.runs, len(l.recent))]
	if len(recent) == 0 {
		return 0
	}
	slices.Sort(recent)
	return recent[len(recent)/2] - recent[len(recent)/32]
}
