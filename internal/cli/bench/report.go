package bench

import (
	"fmt"
	"io"
	"maps"
	"slices"
	"strings"
	"time"

	"github.com/dustin/go-humanize"

	"example.com/baton/internal/cli/bench/check"
	"example.com/baton/internal/cli/bench/load"
)

// Report is the outcome of one Run.
type Report struct {
	Workload string `json:"workload"`
	Seed     uint64 `json:"seed"`
	Tag      string `json:"tag"` // in every key
	// Shape has the connections and threads that were really used.
	load.Shape
	MeanBatch float64 `json:"mean_batch"`
	Consumers int     `json:"consumers"`

	Seconds      float64      `json:"seconds"`
	Ops          int64        `json:"ops"`
	OpsPerSecond float64      `json:"ops_per_second"`
	Read         load.Latency `json:"read"`
	Write        load.Latency `json:"write"`
	// Checkout is of the writes across slots, which Write leaves out.
	Checkout load.Latency `json:"checkout,omitzero"`
	// StreamLag runs from sending a write to a consumer's receiving it.
	StreamLag  load.Latency     `json:"stream_lag"`
	StreamEnds int64            `json:"stream_ends"`
	WriteWait  Wait             `json:"longest_write_wait"`
	StreamWait Wait             `json:"longest_stream_wait"`
	Probes     int64            `json:"probes"`
	Holds      Holds            `json:"holds"`
	Errors     map[string]int64 `json:"errors"`   // failed attempts
	GivenUp    int64            `json:"given_up"` // operations that never succeeded

	Violations []check.Violation `json:"violations"`
	Timeline   *load.Timeline    `json:"-"`                   // if the Shape asked for one
	BySecond   []Second          `json:"by_second,omitempty"` // likewise
}

// Second sums up the requests that were due in one second.
type Second struct {
	Began       time.Time    `json:"began"`
	Requests    int64        `json:"requests"`
	GivenUp     int64        `json:"given_up"`
	SlowestMs   float64      `json:"slowest_ms"`
	SlowestSlot int          `json:"slowest_slot"`
	LateMs      float64      `json:"late_ms"` // the most that the load itself was late
	Write       load.Latency `json:"write"`
}

func bySecond(s *load.Stats) (seconds []Second) {
	const second, ms = int64(time.Second), float64(time.Millisecond)
	for from := s.From; s.Timeline != nil && from < s.Until; from += second {
		sum := s.Timeline.Between(from, from+second)
		seconds = append(seconds, Second{
			Began: wallTime(from), Requests: sum.Requests, GivenUp: sum.GivenUp, Write: s.Timeline.Writes(from, from+second),
			SlowestMs: float64(sum.Request.Length()) / ms, SlowestSlot: sum.Request.Slot, LateMs: float64(sum.Late) / ms,
		})
	}
	return seconds
}

// Wait is the longest that any partition kept something waiting.
type Wait struct {
	Seconds   float64   `json:"seconds"`
	Partition int       `json:"partition"`
	Began     time.Time `json:"began,omitzero"`
}

// Holds counts attempts to hold seats.
type Holds struct {
	Granted int64 `json:"granted"`
	Taken   int64 `json:"taken"`
}

func (b *Bench) report(shape load.Shape, s *load.Stats, callers []*caller) *Report {
	shape.Connections, shape.Threads = s.Connections, s.Threads
	r := &Report{
		Workload: b.Workload.String(), Seed: b.Seed, Tag: b.tag(), Shape: shape, Consumers: b.Consumers,
		MeanBatch: float64(s.Sent) / float64(max(s.Batches, 1)),
		Seconds:   time.Duration(max(s.Until-s.From, 0)).Seconds(), Ops: s.Done,
		Read: s.Reads.Latency(), Write: s.Writes.Latency(), Checkout: s.Crossings.Latency(), WriteWait: b.wait(s.WriteWait),
		Probes: s.Probes, Errors: s.Errors, GivenUp: s.GivenUp, Violations: b.Violations(), Timeline: s.Timeline,
		BySecond: bySecond(s),
	}
	if r.Seconds > 0 {
		r.OpsPerSecond = float64(r.Ops) / r.Seconds
	}
	for _, c := range callers {
		r.Holds.Granted += c.holds.Granted
		r.Holds.Taken += c.holds.Taken
	}
	lag, wait := load.NewHistogram(), load.Wait{}
	for _, c := range b.consumers {
		c.mu.Lock()
		lag.Add(c.lag)
		wait.Extend(c.wait)
		r.StreamEnds += c.ends
		r.Timeline.Add(c.timeline)
		c.mu.Unlock()
	}
	r.StreamLag, r.StreamWait = lag.Latency(), b.wait(wait)
	return r
}

func (b *Bench) wait(w load.Wait) Wait {
	if w.Length() == 0 {
		return Wait{}
	}
	return Wait{Seconds: time.Duration(w.Length()).Seconds(), Partition: b.partitionOf(w.Slot), Began: wallTime(w.Since)}
}

func wallTime(t int64) time.Time { return time.Now().Add(time.Duration(t - load.Now())) }

const clockFormat = "15:04:05.000"

// clock gives a time of the run as the time of day, to be found in nodes' logs.
func clock(t int64) string { return wallTime(t).Format(clockFormat) }

// Print writes the report for people.
func (r *Report) Print(w io.Writer) {
	line := func(label, format string, args ...any) {
		fmt.Fprintf(w, "%-13s %s\n", label, fmt.Sprintf(format, args...))
	}
	latency := func(label string, l load.Latency) {
		if l.Count > 0 {
			line(label, "p50 %.2f ms   p99 %.2f ms   p99.9 %.2f ms   max %.2f ms", l.P50, l.P99, l.P999, l.Max)
		}
	}
	wait := func(label string, w Wait) {
		if w.Seconds > 0 {
			line(label, "%.3f s at most (partition %d, from %s)", w.Seconds, w.Partition, w.Began.Format(clockFormat))
		}
	}
	pace := "closed loop"
	if r.Rate > 0 {
		pace = "open loop at " + humanize.Commaf(r.Rate) + " ops/s"
	}
	line("workload", "%s, seed %d, %d consumers", r.Workload, r.Seed, r.Consumers)
	line("load", "%s, %d connections, %d threads, batches of %.1f (at most %d)", pace, r.Connections, r.Threads, r.MeanBatch, r.Pipeline)
	line("throughput", "%s ops/s for %.1f s", humanize.Comma(int64(r.OpsPerSecond)), r.Seconds)
	latency("reads", r.Read)
	latency("writes", r.Write)
	latency("checkouts", r.Checkout)
	latency("stream lag", r.StreamLag)
	wait("write wait", r.WriteWait)
	wait("stream wait", r.StreamWait)
	if r.Holds != (Holds{}) {
		line("seat holds", "%s granted, %s found a seat taken", humanize.Comma(r.Holds.Granted), humanize.Comma(r.Holds.Taken))
	}
	if len(r.Errors) == 0 {
		line("errors", "none")
	} else {
		line("errors", "%s; %s operations given up", describeErrors(r.Errors), humanize.Comma(r.GivenUp))
	}
	if len(r.Violations) == 0 {
		line("violations", "none")
	}
	for _, v := range r.Violations {
		line("VIOLATION", "%s (%s)", v.Kind, humanize.Comma(v.Count))
		for _, example := range v.Examples {
			line("", "  %s", example)
		}
	}
}

func describeErrors(counts map[string]int64) string {
	var kinds []string
	for _, kind := range slices.Sorted(maps.Keys(counts)) {
		kinds = append(kinds, fmt.Sprintf("%s %s", humanize.Comma(counts[kind]), kind))
	}
	return strings.Join(kinds, ", ")
}
