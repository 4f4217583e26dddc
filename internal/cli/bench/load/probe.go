package load

import (
	"math"
	"math/rand/v2"
	"time"
)

// Probe measures how long partitions refuse writes.
//
// The workload cannot: Zipf leaves some partitions cold, and a closed loop's
// callers can all be stuck elsewhere. Writing to every partition every 10 ms would
// be a load of its own. So probes go round the partitions in a random order, on
// their own connections, often enough that one meets a failed node within a few
// milliseconds. When one is overdue every partition is probed, and each is taken to
// have been waiting since that one began, or since its own last success if that is
// later. A probe is tried until it succeeds. So an outage is understated only by the
// time that it took to meet it, while a cluster that is slow everywhere may be
// charged for two probes in a row.
type Probe struct {
	Partitions int
	// New returns a write to a partition that has been waiting since the given time.
	New func(partition int, since int64) Request
}

const (
	overdue       = int64(25 * time.Millisecond)
	sweepInterval = int64(250 * time.Millisecond)
	// Probes a second: so many for each node, within limits.
	probesPerNode, minProbes, maxProbes = 100, 500, 10_000
)

type prober struct {
	*Probe
	order     []int
	turn      int
	interval  int64
	next      int64
	nextSweep int64
	// By partition: when the probe that is out began or 0, when its wait began, and its last success.
	began, since, succeeded []int64
	out                     []int // partitions with a probe out, oldest first, and some whose probe has ended
}

func newProbeLoop(c *Cluster, plan *Plan, begin int64) *loop {
	l := newLoop(c, plan, Shape{Pipeline: math.MaxInt, Warmup: plan.Warmup, Duration: plan.Duration, Timeout: plan.Timeout}, begin)
	n := plan.Probe.Partitions
	l.prober = &prober{
		Probe:    plan.Probe,
		order:    rand.Perm(n),
		interval: 1e9 / int64(min(max(probesPerNode*c.Nodes(nil), minProbes), maxProbes)),
		next:     begin,
		began:    make([]int64, n), since: make([]int64, n), succeeded: make([]int64, n),
	}
	return l
}

func (p *prober) arrive(l *loop, now int64) int64 {
	for p.next = max(p.next, now-overdue); p.next <= now; p.next += p.interval {
		p.turn++
		p.start(l, p.order[p.turn%len(p.order)], now, now)
	}
	if now < p.nextSweep {
		return p.next
	}
	out, oldest := p.out[:0], now
	for _, partition := range p.out {
		if began := p.began[partition]; began != 0 {
			out, oldest = append(out, partition), min(oldest, began)
		}
	}
	if p.out = out; now-oldest > overdue {
		p.nextSweep = now + sweepInterval
		for _, partition := range p.order {
			p.start(l, partition, max(oldest, p.succeeded[partition]), now)
		}
	}
	return p.next
}

func (p *prober) start(l *loop, partition int, since, now int64) {
	if p.began[partition] == 0 {
		since = max(since, min(now, l.stats.From))
		p.began[partition], p.since[partition], p.out = now, since, append(p.out, partition)
		l.start(p.New(partition, since), now)
	}
}

// finish ends a probe, and returns when its partition began to wait.
func (p *prober) finish(c call, now int64) int64 {
	partition := int(c.slot) * p.Partitions / Slots
	p.began[partition], p.succeeded[partition] = 0, now
	return p.since[partition]
}
