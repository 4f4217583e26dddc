package load

import (
	"time"

	hdr "github.com/HdrHistogram/hdrhistogram-go"
)

// Step is how finely a Timeline divides a run.
const Step = int64(10 * time.Millisecond)

// stepsPerHistogram makes a tenth of a second the shortest time that has percentiles of its own.
const stepsPerHistogram = 10

// Timeline files each request under the time when it was due. What a fault cost thus appears where
// the fault was, and not where the answers came. A nil Timeline records nothing.
type Timeline struct {
	from   int64
	steps  []Span
	writes []Histogram
}

// Span sums up the requests that were due in some time.
type Span struct {
	Requests, GivenUp int64
	Request           Slowest // a read or a write
	Stream            Wait    // from when a write was due until a consumer had it
	// Late is the most that a loop was late in making a request, which is no fault of the cluster's.
	Late int64
}

// Slowest is a request's story. Its Wait runs from when it was due to its answer.
type Slowest struct {
	Wait
	First, Last int64 // when its attempts were sent, or 0
	Write       bool
	Node        string // that its slot belonged to in the end
}

func (s *Span) add(other *Span) {
	s.Requests, s.GivenUp, s.Late = s.Requests+other.Requests, s.GivenUp+other.GivenUp, max(s.Late, other.Late)
	if s.Stream.Extend(other.Stream); other.Request.Length() > s.Request.Length() {
		s.Request = other.Request
	}
}

// NewTimeline returns a Timeline that starts at a time of Now's clock.
func NewTimeline(from int64) *Timeline { return &Timeline{from: from} }

func (t *Timeline) index(at int64) int { return int(max(at-t.from, 0) / Step) }

func (t *Timeline) step(i int) *Span {
	for len(t.steps) <= i {
		t.steps = append(t.steps, Span{})
	}
	return &t.steps[i]
}

func (t *Timeline) histogram(i int) Histogram {
	for len(t.writes) <= i {
		t.writes = append(t.writes, coarseHistogram())
	}
	return t.writes[i]
}

// coarseHistogram is exact to one part in a hundred, and a tenth the size of NewHistogram's.
func coarseHistogram() Histogram { return Histogram{hdr.New(1, longestMicros, 2)} }

func (t *Timeline) covers(at int64) bool { return t != nil && at >= t.from }

func (t *Timeline) finished(c *call, owner *node, ok bool, now int64) {
	if !t.covers(c.due) {
		return
	}
	i := t.index(c.due)
	s := t.step(i)
	if s.Requests++; !ok {
		s.GivenUp++
	}
	if now-c.due > s.Request.Length() {
		s.Request = Slowest{Wait{int(c.slot), c.due, now}, c.first, c.sent, c.write, owner.addr}
	}
	if c.write {
		t.histogram(i / stepsPerHistogram).Record(now - c.due)
	}
}

func (t *Timeline) arrived(due, now int64, shed bool) {
	if t.covers(due) {
		s := t.step(t.index(due))
		if s.Late = max(s.Late, now-due); shed {
			s.GivenUp++
		}
	}
}

// Streamed notes that a consumer has received a write.
func (t *Timeline) Streamed(w Wait) {
	if t.covers(w.Since) {
		t.step(t.index(w.Since)).Stream.Extend(w)
	}
}

// Add merges in a Timeline with the same start.
func (t *Timeline) Add(other *Timeline) {
	if t == nil {
		return
	}
	for i := range other.steps {
		t.step(i).add(&other.steps[i])
	}
	for i, h := range other.writes {
		t.histogram(i).Add(h)
	}
}

// Between sums up the steps that begin from one time until before another.
func (t *Timeline) Between(from, until int64) (sum Span) {
	for i := t.index(from + Step - 1); i < min(t.index(until+Step-1), len(t.steps)); i++ {
		sum.add(&t.steps[i])
	}
	return sum
}

// Writes returns the latency of the writes that were due in the whole tenths of a second between two times.
func (t *Timeline) Writes(from, until int64) Latency {
	return t.writesIn(from, until, func(int) bool { return true })
}

// WritesApart is Writes for the tenths of a second that hold any of some times, and for the others.
func (t *Timeline) WritesApart(from, until int64, times []int64) (with, without Latency) {
	held := map[int]bool{}
	for _, at := range times {
		held[t.index(at)/stepsPerHistogram] = true
	}
	return t.writesIn(from, until, func(i int) bool { return held[i] }), t.writesIn(from, until, func(i int) bool { return !held[i] })
}

func (t *Timeline) writesIn(from, until int64, counts func(histogram int) bool) Latency {
	sum := coarseHistogram()
	for i := t.index(from+stepsPerHistogram*Step-1) / stepsPerHistogram; i < min(t.index(until)/stepsPerHistogram, len(t.writes)); i++ {
		if counts(i) {
			sum.Add(t.writes[i])
		}
	}
	return sum.Latency()
}
