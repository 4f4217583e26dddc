package partition

import (
	"cmp"
	"errors"
	"sync/atomic"

	"example.com/baton/internal/platform/host"
)

var errNoPermit = errors.New("the node has no permit")

// Permit says how long a node is sure that no forced recovery has replaced it. The agent renews it, with the voters'
// help. Once it has run out, the node's actives run no command, and its replicas take no record and grant no lease. So
// a set that has been given up goes on only if the clocks of all its members have stopped.
//
// The zero Permit never runs out. It is safe for concurrent use.
type Permit struct {
	_     [64]byte // every command reads it, so it shares no cache line with a counter
	until atomic.Int64
	_     [64]byte
}

// Until is when it runs out.
func (p *Permit) Until() host.Instant { return cmp.Or(host.Instant(p.until.Load()), host.Never) }

// Set changes that.
func (p *Permit) Set(until host.Instant) { p.until.Store(int64(until)) }

// Covers reports whether the node may serve at a time.
func (p *Permit) Covers(now host.Instant) bool {
	until := p.until.Load()
	return int64(now) < until || until == 0
}

// lacksPermit goes by the last Tick for a request that brings no time, as one does that must never park.
func (c *Copy) lacksPermit(r *Request) bool {
	if r.Now == host.Never {
		return c.permitLostAt != 0
	}
	return !c.env.Permit.Covers(r.Now)
}

// awaitPermit parks a command on an active that has no permit, since after a long pause the next is a round trip away.
func (c *Copy) awaitPermit(r *Request) Verdict {
	c.permitLostAt = cmp.Or(c.permitLostAt, r.Now)
	if until := c.permitLostAt.Add(ParkTime); r.Now < until {
		c.parked = append(c.parked, r.Waker)
		return Verdict{Outcome: Wait, Until: until}
	}
	return c.refusal()
}

// tickPermit ends an active's streams and waits once the permit has run out, and wakes its commands when there is one again.
func (c *Copy) tickPermit(t *Tick) {
	switch {
	case !c.env.Permit.Covers(t.Now):
		c.permitLostAt = cmp.Or(c.permitLostAt, t.Now)
		c.dismissWaiters()
		c.endStreams(LostLease, func(*Stream) bool { return true })
	case c.permitLostAt != 0:
		c.permitLostAt = 0
		c.wakeAll()
	}
}
