package partition

import (
	"time"

	"example.com/baton/internal/platform/host"
)

const (
	// mostLagMs bounds what a stale record, or a clock that was put right since, can cost in late expiry.
	mostLagMs = 250
	// lagRatio is how many times slower than time passes a lag is made up.
	lagRatio = 200
)

// clock carries a partition's time over from one active to the next.
//
// Nodes' clocks can differ by tens of milliseconds, and a successor that is ahead would end every
// hold early by that much. But a record cannot arrive before it was stamped. So a copy knows a time
// that its active has passed, counts on from that when it takes over, and only slews towards its node's.
type clock struct {
	heardMs int64        // the time of the last record from an active
	heardAt host.Instant // when it came, or 0 if this copy has led since
	lagMs   int64        // behind the node's clock, as of since
	since   host.Instant
}

// takeOver starts an active's time. A node's clock starts no earlier than the logs that it knows of. If this
// log is ahead all the same, time counts on from its end, since standing still would keep every key alive.
func (c *Copy) takeOver(nodeMs int64, now host.Instant) {
	if k := &c.clock; k.heardAt != 0 {
		ahead := nodeMs - k.heardMs - now.Sub(k.heardAt).Milliseconds()
		*k = clock{lagMs: min(max(ahead, 0), mostLagMs), since: now}
	}
	if c.log.timeMs > nodeMs-min(c.clock.lag(now), 0)+mostLagMs {
		c.clock = clock{lagMs: nodeMs - c.log.timeMs, since: now}
	}
}

// lag is what is left of lagMs, which is negative if the partition is ahead of its node.
func (k *clock) lag(now host.Instant) int64 {
	madeUp := int64(max(now.Sub(k.since), 0) / (lagRatio * time.Millisecond))
	return k.lagMs - min(max(k.lagMs, -madeUp), madeUp)
}

// timeMs is the time of an active's deadlines and records. It never runs behind the log.
func (c *Copy) timeMs(nodeMs int64, now host.Instant) int64 {
	return max(nodeMs-c.clock.lag(now), c.log.timeMs)
}

// LoggedMs is the time of the copy's newest record.
func (c *Copy) LoggedMs() int64 {
	c.lock()
	defer c.unlock()
	return c.log.timeMs
}
