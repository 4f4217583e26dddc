package gateway

import (
	"sync/atomic"
	"time"

	"example.com/baton/internal/platform/stats"
)

// counts is one worker's share of the Stats.
type counts struct {
	reads, writes                                                        latencies
	resent, unknown, unavailable, overloaded, linksLost, shed, crossings atomic.Uint64
	sharedReads                                                          atomic.Uint64
}

// latencies counts equal durations in a row before it adds them to the histogram, which saves atomic additions.
// Commands that start in one round and end in one round have equal durations.
type latencies struct {
	stats.Histogram
	last    time.Duration
	repeats int
}

func (l *latencies) add(d time.Duration) {
	if d != l.last {
		l.publish()
	}
	l.last = d
	l.repeats++
}

func (l *latencies) publish() {
	if l.repeats > 0 {
		l.ObserveMany(l.last, l.repeats)
		l.repeats = 0
	}
}

// Stats is what a gateway has counted.
type Stats struct {
	Connections, Links int
	Blocked            int // clients in a blocking pop
	Accepted           uint64
	// Reads and Writes are the times from a command's start to its reply.
	Reads, Writes stats.Counts
	// Crossings counts the transactions, scripts and commands that were atomic across slots.
	Crossings uint64
	// SharedReads counts the reads that took the reply to another.
	SharedReads uint64
	// Resent counts the requests that had to be sent again.
	Resent uint64
	// Unknown and Unavailable count those errors, but for the refusals of an overload.
	Unknown, Unavailable, Overloaded uint64
	LinksLost                        uint64
	// Shed counts the clients that were closed for holding too much memory.
	Shed        uint64
	BufferBytes int64
}

// Stats returns the current counts.
func (g *Gateway) Stats() Stats {
	s := Stats{Blocked: int(g.blocked.Load()), Connections: g.roster.Count(), Links: int(g.linksUp.Load()), Accepted: g.accepted.Load(), BufferBytes: g.budget.used() + g.budget.sparedBytes.Load()}
	for _, w := range g.workers {
		c := &w.counts
		s.Reads, s.Writes = s.Reads.Add(&c.reads.Histogram), s.Writes.Add(&c.writes.Histogram)
		s.Resent, s.LinksLost, s.Shed = s.Resent+c.resent.Load(), s.LinksLost+c.linksLost.Load(), s.Shed+c.shed.Load()
		s.Unknown, s.Unavailable = s.Unknown+c.unknown.Load(), s.Unavailable+c.unavailable.Load()
		s.SharedReads += c.sharedReads.Load()
		s.Overloaded, s.Crossings = s.Overloaded+c.overloaded.Load(), s.Crossings+c.crossings.Load()
	}
	return s
}
