package report

import (
	"time"

	"example.com/baton/internal/front/gateway/base"
	"example.com/baton/internal/platform/stats"
)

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
	Beat        time.Duration
}

// Add adds a worker's counts.
func (s *Stats) Add(c *base.Counts) {
	s.Reads, s.Writes = s.Reads.Add(&c.Reads.Histogram), s.Writes.Add(&c.Writes.Histogram)
	s.Resent, s.LinksLost, s.Shed = s.Resent+c.Resent.Load(), s.LinksLost+c.LinksLost.Load(), s.Shed+c.Shed.Load()
	s.Unknown, s.Unavailable = s.Unknown+c.Unknown.Load(), s.Unavailable+c.Unavailable.Load()
	s.SharedReads += c.SharedReads.Load()
	s.Overloaded, s.Crossings = s.Overloaded+c.Overloaded.Load(), s.Crossings+c.Crossings.Load()
}
