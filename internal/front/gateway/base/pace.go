package base

import (
	"time"

	"example.com/baton/internal/platform/host"
	"example.com/baton/internal/platform/loop"
	"example.com/baton/internal/platform/rank"
)

// A gateway chooses its workers' beat (loop/beat.go), and tells the nodes of it.
//
// Callers that wait for their replies lose throughput by any delay, unless they are so many that they would queue for longer
// in any case. So the beat is a fraction of the time that a worker needs to serve each of its recent callers once. A few
// callers get none, however busy they are.
//
// With many nodes each link carries few requests, and it is at the nodes that callers queue. So there the beat is also a
// fraction of the time that they are seen to queue. And a gateway with too little work for a beat still offers one to the
// nodes, which may have many such gateways (journal/sparse-links.md).

const (
	// beatsInTurn is that fraction's denominator. A write waits for about so many beats.
	beatsInTurn = 5
	// A crowd has leastCallers, with leastWaiting requests under way. One caller that goes round a pool of connections has not.
	leastCallers, leastWaiting = 32, 4
	// Below leastBusy in a window, a gateway has no queues that a beat could shorten. A beat saves time, so half will keep it.
	leastBusy = loop.BeatWindow * 3 / 5
	// enoughRequests is what a worker's beat need gather. A longer one would save little, and be waited for at each hop.
	enoughRequests = 64
	// A beat above usualBeat would raise the writes' 99th percentile (journal/beats.md), unless it shortens queues. So it must
	// fit beatsInWait times into the mean wait, as when nodes with many links fall behind (journal/waking-clients.md).
	usualBeat, longBeat, beatsInWait = 400 * time.Microsecond, 800 * time.Microsecond, 16
	// A worker that uses manyLinks need gather enoughForLink on each, with a beat that fits beatsInQueue times into the queues.
	manyLinks, enoughForLink, beatsInQueue = 8, 16, 3
)

// demand is what a worker saw in one window.
type demand struct {
	window          host.Instant // its start
	callers, inputs int
	requests        int           // that were answered
	waited          time.Duration // by those, in all
	busy            time.Duration
	links           int           // that had requests
	queued          time.Duration // see Counts.queued; 0 with few links
}

// pace is the last whole window of each worker.
type pace struct {
	mu      rank.Mutex[rank.Leaf]
	demands map[*Thread]demand
}

// Caller marks a connection as counted.
type Caller struct{ window host.Instant }

// Hear counts a connection's input.
func (t *Thread) Hear(c *Caller) {
	d := &t.demand
	if d.inputs++; c.window != d.window {
		c.window = d.window
		d.callers++
	}
}

// CountLink counts a link that has requests. Call it once in a window for each.
func (t *Thread) CountLink() { t.demand.links++ }

// Offer is the beat that the gateway's callers can afford at the nodes, whether or not it keeps that itself.
func (t *Thread) Offer() time.Duration { return t.offer }

// BeatWindow changes whenever the beat may have.
func (t *Thread) BeatWindow() host.Instant { return t.demand.window }

// Pace ends a round, once its latencies are published. After each window it sets the beat.
func (t *Thread) Pace() {
	d := &t.demand
	if d.inputs == 0 || t.InNode {
		return
	}
	now, magnify := t.Now, max(t.Config.Magnify, 1)
	if d.callers*magnify*t.Config.Workers >= leastCallers { // a few need not pay for the clock
		now = t.Host.Now()
	}
	d.busy += now.Sub(t.Now)
	window := now - now%host.Instant(loop.BeatWindow)
	if window == d.window {
		return
	}
	if d.links*magnify >= manyLinks {
		d.queued = t.Counts.queued()
	}
	t.Counts.Reads.takeInto(d)
	t.Counts.Writes.takeInto(d)
	all := t.pace.note(t, window)
	t.demand = demand{window: window}
	if t.offer = all.beat(t.Config.Workers, magnify); t.offer < loop.ShortestBeat {
		t.offer = 0
	}
	var kept time.Duration
	if all.isBusy(magnify, t.Beat() > 0) {
		kept = t.offer
	}
	t.Crew.SetBeat(kept, now)
}

// note takes a worker's demand as a window begins, and returns that of all. The others' may be a window older.
func (p *pace) note(t *Thread, window host.Instant) (all demand) {
	p.mu.Lock()
	defer p.mu.Unlock()
	p.demands[t] = t.demand
	for _, d := range p.demands {
		if window.Sub(d.window) <= 2*loop.BeatWindow {
			all.callers, all.inputs, all.requests = all.callers+d.callers, all.inputs+d.inputs, all.requests+d.requests
			all.waited, all.busy = all.waited+d.waited, all.busy+d.busy
			all.links, all.queued = all.links+d.links, all.queued+d.queued
		}
	}
	return all
}

// isBusy reports whether all workers' demand is enough for a beat in the gateway itself.
func (d demand) isBusy(magnify int, beating bool) bool {
	busy := d.busy * time.Duration(magnify)
	return busy >= leastBusy || beating && busy >= leastBusy/2
}

// beat is what all workers' demand can afford, if each caller counts as so many.
func (d demand) beat(workers, magnify int) time.Duration {
	callers := d.callers * magnify
	if callers < leastCallers || d.waited < leastWaiting*loop.BeatWindow/time.Duration(magnify) {
		return 0
	}
	requests := time.Duration(d.requests)
	turn := d.busy / time.Duration(d.inputs) * time.Duration(callers) / time.Duration(workers)
	enough := enoughRequests * loop.BeatWindow * time.Duration(workers) / requests
	bound := min(max(usualBeat, d.waited/requests/beatsInWait), longBeat)
	beat := min(turn/beatsInTurn, max(enough, 2*loop.ShortestBeat), bound)
	enough = enoughForLink * loop.BeatWindow * time.Duration(d.links) / requests
	if forLinks := min(d.queued/time.Duration(workers)/beatsInQueue, enough, loop.LongestBeat); forLinks > usualBeat {
		return max(beat, forLinks)
	}
	return beat
}
