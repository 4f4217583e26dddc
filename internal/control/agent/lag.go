package agent

import (
	"time"

	"example.com/baton/internal/cluster/timing"
	"example.com/baton/internal/platform/host"
)

// The lag is how much longer than usual it takes one node to ask all the voters. It is zero unless they are many, and
// short of cores. The timeout follows delays too, but stops at what a gateway can wait for. Whatever waits for a
// controller or a candidate must follow them further, or each would be cut short by the next for ever.

// lagging is the last peak of the lag. It fades slowly, since a few round trips are a rough measure.
type lagging struct {
	peak   time.Duration
	peakAt host.Instant
}

// Lag is the last that was measured.
func (a *Agent) Lag() time.Duration { return time.Duration(a.lag.Load()) }

func (a *Agent) measureLag(now host.Instant) {
	var lag time.Duration
	if a.voters > timing.Few {
		lag = timing.Strain(min(max(a.detector.UsualTrip()-a.Timing.CongestedTrip, 0), a.Timing.Late), a.voters)
	}
	a.detector.Lagging = lag > 0
	const fadeTime = 10 * time.Second
	left := max(1-now.Sub(a.peakAt).Seconds()/fadeTime.Seconds(), 0)
	if a.group.Lag = time.Duration(float64(a.peak) * left); lag > a.group.Lag {
		a.group.Lag, a.lagging = lag, lagging{lag, now}
	}
	a.lag.Store(int64(a.group.Lag))
}
