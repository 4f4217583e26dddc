// Package stats counts durations cheaply enough to count every command.
package stats

import (
	"math/bits"
	"sync/atomic"
	"time"
)

// Bucket i holds durations under 2^(i+shift) ns: from 33 µs to 8.6 s. The last holds the rest.
const (
	buckets = 20
	shift   = 15
)

// Histogram is safe for concurrent use, and cheapest with one writer.
type Histogram struct {
	counts [buckets]atomic.Uint64
	sum    atomic.Int64
}

// Observe counts one duration.
func (h *Histogram) Observe(d time.Duration) { h.ObserveMany(d, 1) }

// ObserveMany counts a duration n times.
func (h *Histogram) ObserveMany(d time.Duration, n int) {
	h.counts[min(bits.Len64(uint64(d)>>shift), buckets-1)].Add(uint64(n))
	h.sum.Add(int64(d) * int64(n))
}

// Counts is a reading of some histograms.
type Counts struct {
	counts [buckets]uint64
	Total  uint64
	Sum    time.Duration
}

// Add adds a histogram to the reading.
func (c Counts) Add(h *Histogram) Counts {
	for i := range c.counts {
		n := h.counts[i].Load()
		c.counts[i], c.Total = c.counts[i]+n, c.Total+n
	}
	c.Sum += time.Duration(h.sum.Load())
	return c
}

func bound(i int) time.Duration { return 1 << (i + shift) }

// Cumulative returns how many durations were under each bound, in seconds.
func (c Counts) Cumulative() map[float64]uint64 {
	under, n := map[float64]uint64{}, uint64(0)
	for i, count := range c.counts[:buckets-1] {
		n += count
		under[bound(i).Seconds()] = n
	}
	return under
}

// Quantile estimates a quantile of the durations counted since an earlier reading.
func (c Counts) Quantile(q float64, since Counts) time.Duration {
	rank := q * float64(c.Total-since.Total)
	for i := range c.counts {
		n := float64(c.counts[i] - since.counts[i])
		if n > 0 && rank <= n {
			return time.Duration(float64(bound(i)) * (1 + rank/n) / 2)
		}
		rank -= n
	}
	return 0
}
