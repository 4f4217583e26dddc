// Package load sends requests to a Redis Cluster as cheaply as it can, and times them.
//
// A few loops share the connections. Each has a thread, a poller and its own lane
// to every node: a queue of requests and the connections that take batches from it.
// Loops share only the map. What a request says, and whether its answer is right,
// is the caller's business.
package load

import (
	"context"
	"sync"
	"time"

	"example.com/baton/internal/cli/bench/check"
	"example.com/baton/internal/platform/system"
)

// Request is one operation: a command, or a transaction.
type Request interface {
	Route() (slot int, write bool)
	// Append starts an attempt, to be sent after now, and says how many replies it gets.
	Append(b []byte, due, now int64) (_ []byte, replies int)
	// Answer judges the attempt's replies, of which the last is no error that a
	// healthy node may give. The reply's memory is only lent.
	Answer(reply Reply, now int64) check.Outcome
	// End ends the attempt. A request that is tried again must write something new.
	End(outcome check.Outcome, now int64)
	// Release says that the request will not be used again.
	Release()
}

// Crossing is a Request that may be a write across slots. Those are timed apart.
type Crossing interface{ Across() bool }

// Source makes one loop's requests. It returns nil when it has no more.
type Source func() Request

// Shape is how hard and in what way to drive a cluster.
type Shape struct {
	// Rate is the requests a second of an open loop, in which latency counts from
	// when a request was due. Zero is a closed loop: a connection sends its next
	// batch when the last is answered.
	Rate        float64       `json:"rate"`
	Connections int           `json:"connections"`
	Pipeline    int           `json:"pipeline"` // the most requests in a batch
	Threads     int           `json:"threads"`
	Warmup      time.Duration `json:"-"`
	// Duration is zero for a job: every request is tried until it succeeds, and the run ends with its sources.
	Duration time.Duration `json:"-"`
	// Timeout is how long a request is waited for, and tried again, unless its slot moves first.
	Timeout time.Duration `json:"-"`
	// WaitAOF sends WAITAOF 1 2 0 with each batch that has writes. They count once it confirms them.
	WaitAOF bool `json:"waitaof"`
	// Resend follows a write in doubt with a new one, as an application would, so that every request is
	// timed until it has succeeded.
	Resend bool `json:"resend"`
	// Trace keeps a Timeline, which takes about 300 KB a second for each thread.
	Trace bool `json:"-"`
}

// Plan is one run.
type Plan struct {
	Shape
	NewSource func(loop, loops int) Source
	// Weights is each slot's share of the requests, by which nodes get connections. Nil is even.
	Weights []float64
	Setup   [][]string // commands for each new connection
	Probe   *Probe
	Checker *check.Checker
	// Started, if not nil, is told when the measured time will begin, before any request is made.
	Started func(from int64)
	// Progress, if not nil, is told each second how many requests succeeded and how many errors there were.
	Progress func(elapsed time.Duration, done, errors int64)
}

// Run carries out the plan. If ctx ends it stops early, but waits for what is in flight.
func (c *Cluster) Run(ctx context.Context, plan Plan) (*Stats, error) {
	const otherDescriptors = 1024
	system.ReserveDescriptors(2*plan.Connections + otherDescriptors) // or growing the table would count against the first requests
	begin := Now()
	n := max(1, min(plan.Threads, plan.Connections/c.Nodes(plan.Weights)))
	var loops []*loop
	for i := range n {
		shape := plan.Shape
		shape.Rate /= float64(n)
		shape.Connections = (plan.Connections + i) / n
		l := newLoop(c, &plan, shape, begin)
		l.source, l.offset = plan.NewSource(i, n), (float64(i)+0.5)/float64(n)
		loops = append(loops, l)
	}
	if plan.Probe != nil {
		loops = append(loops, newProbeLoop(c, &plan, begin))
	}
	from := begin + int64(plan.Warmup)
	if plan.Started != nil {
		plan.Started(from)
	}
	errs := make([]error, len(loops))
	var running sync.WaitGroup
	for i, l := range loops {
		running.Go(func() { errs[i] = l.run(ctx) })
	}
	ended := make(chan struct{})
	go func() {
		running.Wait()
		close(ended)
	}()
	supervise(&plan, loops, begin, ended)

	total := newStats()
	if total.Threads = n; plan.Trace {
		total.Timeline = NewTimeline(from)
	}
	for i, l := range loops {
		if errs[i] != nil {
			return nil, errs[i]
		}
		total.add(l.stats, l.prober != nil)
	}
	return total, nil
}

// supervise tells the checker what it may forget, and reports progress, until the loops have ended.
func supervise(plan *Plan, loops []*loop, begin int64, ended <-chan struct{}) {
	ticker := time.NewTicker(10 * time.Millisecond)
	defer ticker.Stop()
	var reported time.Duration
	var doneBefore, errorsBefore int64
	for {
		select {
		case <-ended:
			return
		case <-ticker.C:
		}
		now := Now()
		oldest, done, errors := now, int64(0), int64(0)
		for _, l := range loops {
			oldest = min(oldest, l.oldest.Load())
			if l.prober == nil {
				done, errors = done+l.done.Load(), errors+l.errors.Load()
			}
		}
		plan.Checker.Advance(oldest)
		if elapsed := time.Duration(now - begin).Truncate(time.Second); elapsed > reported && plan.Progress != nil {
			plan.Progress(elapsed, done-doneBefore, errors-errorsBefore)
			reported, doneBefore, errorsBefore = elapsed, done, errors
		}
	}
}
