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

func (k *clock) takeOver(nodeMs int64, now host.Instant) {
	if k.heardAt != 0 {
		ahead := nodeMs - k.heardMs - now.Sub(k.heardAt).Milliseconds()
		*k = clock{lagMs: min(max(ahead, 0), mostLagMs), since: now}
	}
}

// timeMs is the time of an active's deadlines and records. It never runs behind the log.
func (c *Copy) timeMs(nodeMs int64, now host.Instant) int64 {
	madeUp := int64(max(now.Sub(c.clock.since), 0) / (lagRatio * time.Millisecond))
	return max(nodeMs-max(c.clock.lagMs-madeUp, 0), c.log.timeMs)
}
