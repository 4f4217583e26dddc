package load

import (
	"time"

	hdr "github.com/HdrHistogram/hdrhistogram-go"
)

// Histogram counts durations to within a microsecond or one part in a thousand.
type Histogram struct{ h *hdr.Histogram }

const longestMicros = int64(time.Hour / time.Microsecond)

// NewHistogram returns an empty Histogram.
func NewHistogram() Histogram { return Histogram{hdr.New(1, longestMicros, 3)} }

// Record counts one duration, in nanoseconds.
func (h Histogram) Record(d int64) {
	_ = h.h.RecordValue(min(max(d/1000, 0), longestMicros)) // fails only out of range
}

// Add counts all of other's durations too.
func (h Histogram) Add(other Histogram) { h.h.Merge(other.h) }

// Latency sums up a Histogram, in milliseconds.
type Latency struct {
	Count int64   `json:"count"`
	P50   float64 `json:"p50_ms"`
	P99   float64 `json:"p99_ms"`
	P999  float64 `json:"p999_ms"`
	Max   float64 `json:"max_ms"`
}

// Latency returns the summary.
func (h Histogram) Latency() Latency {
	at := func(percent float64) float64 { return float64(h.h.ValueAtPercentile(percent)) / 1000 }
	return Latency{Count: h.h.TotalCount(), P50: at(50), P99: at(99), P999: at(99.9), Max: at(100)}
}

// Wait is the longest time that something took.
type Wait struct {
	Slot       int
	Since, End int64
}

// Length is in nanoseconds.
func (w Wait) Length() int64 { return w.End - w.Since }

// Extend makes w the longer of the two.
func (w *Wait) Extend(other Wait) {
	if other.Length() > w.Length() {
		*w = other
	}
}

// Stats is what a run measured after its warm-up.
type Stats struct {
	From, Until   int64 // the time measured
	Done          int64 // requests that succeeded in that time
	Reads, Writes Histogram
	Crossings     Histogram        // which are not among Writes
	Errors        map[string]int64 // failed attempts, by kind, warm-up included
	GivenUp       int64            // requests that ended without an answer or with an error
	Batches, Sent int64
	Connections   int // the most that were open
	Threads       int
	Probes        int64
	// WriteWait is the longest that a partition took to accept a write, over all attempts.
	WriteWait Wait
	Timeline  *Timeline // if the Shape asked for one
}

func newStats() *Stats {
	return &Stats{Reads: NewHistogram(), Writes: NewHistogram(), Crossings: NewHistogram(), Errors: map[string]int64{}}
}

func (s *Stats) add(other *Stats, probes bool) {
	s.WriteWait.Extend(other.WriteWait)
	if probes {
		s.Probes += other.Done
		return
	}
	s.From, s.Until = other.From, max(s.Until, other.Until)
	s.Timeline.Add(other.Timeline)
	s.Done += other.Done
	s.Reads.Add(other.Reads)
	s.Writes.Add(other.Writes)
	s.Crossings.Add(other.Crossings)
	for kind, n := range other.Errors {
		s.Errors[kind] += n
	}
	s.GivenUp += other.GivenUp
	s.Batches += other.Batches
	s.Sent += other.Sent
	s.Connections += other.Connections
}
