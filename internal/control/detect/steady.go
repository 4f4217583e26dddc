package detect

import (
	"time"

	"example.com/baton/internal/platform/host"
)

// steadiness lets the timeout fall below Timing.Timeout, while there is evidence that it may.
//
// Live nodes are mostly taken for failed when load comes suddenly, before any stall has been measured. So the evidence
// is a load that has lasted, with not one stall that came near the timeout. A silence that Timing.Timeout would not
// have outlasted either says nothing.
type steadiness struct {
	restedAt host.Instant // when no peer was last serving clients
	erredAt  host.Instant // when a live peer was last suspected, or 0
	worst    stall
}

func (d *Detector) noteStall(length time.Duration, now host.Instant) {
	if length <= d.timing.Timeout && length >= d.steady.worst.weight(now, d.timing) {
		d.steady.worst = stall{length, now}
	}
}

// leastTimeout is between Timing.SteadyTimeout and Timing.Timeout.
func (d *Detector) leastTimeout(now host.Instant) time.Duration {
	const margin, memory = 3, 10 * time.Minute
	t, s, serving := d.timing, &d.steady, false
	for _, p := range d.peers {
		serving = serving || p.watched && p.serving && !p.suspected
	}
	if !serving {
		s.restedAt = now
	}
	if now.Sub(s.restedAt) < t.RestAfter || s.erredAt != 0 && now.Sub(s.erredAt) < memory {
		return t.Timeout
	}
	return min(max(t.SteadyTimeout, margin*s.worst.weight(now, t)), t.Timeout)
}
