package base

import (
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
	count int
	sum   time.Duration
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
		l.count, l.sum, l.repeats = l.count+l.repeats, l.sum+l.last*time.Duration(l.repeats), 0
	}
}

func (l *latencies) takeInto(d *demand) {
	d.requests, d.waited = d.requests+l.count, d.waited+l.sum
	l.count, l.sum = 0, 0
}
