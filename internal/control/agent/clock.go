package agent

import (
	"slices"
	"sync/atomic"
	"time"

	"example.com/baton/internal/platform/host"
)

// slewRatio is how many times slower than time passes the clock is corrected.
const slewRatio = 100

// Clock is the clock of deadlines. It cannot jump, or one wrong wall clock would free every held
// seat. It starts from the median of the peers' clocks, advances with the host's steady clock,
// and only slews towards the median of their wall clocks.
type Clock struct {
	offset atomic.Int64 // from an Instant to Unix nanoseconds; 0 until it is set
	waited host.Instant
}

// NowMs returns Unix milliseconds, or 0 if the clock is not set yet.
func (c *Clock) NowMs(now host.Instant) int64 { return c.NowUs(now) / 1000 }

// NowUs is NowMs in microseconds.
func (c *Clock) NowUs(now host.Instant) int64 {
	offset := c.offset.Load()
	if offset == 0 {
		return 0
	}
	return (int64(now) + offset) / int64(time.Microsecond)
}

func (a *Agent) setClock(now host.Instant) {
	c := a.Clock
	offsetOf := func(ms int64, at host.Instant) int64 { return ms*int64(time.Millisecond) - int64(at) }
	walls, clocks := []int64{a.host.Wall().UnixNano() - int64(now)}, []int64(nil)
	for _, p := range a.order {
		if p.lastAt == 0 || now.Sub(p.lastAt) > a.Timing.Silence || now.Sub(p.last.Echo) > a.Timing.Silence || p.last.EchoBoot != a.self.Boot {
			continue // only an echo shows that a heartbeat has not been lying in a buffer
		}
		if walls = append(walls, offsetOf(p.last.WallMs, p.lastAt)); p.last.ClockMs != 0 {
			clocks = append(clocks, offsetOf(p.last.ClockMs, p.lastAt))
		}
	}
	// A median needs three clocks, where the cluster has that many.
	outvoted := len(walls) >= min(3, len(a.view().Nodes))
	if offset := c.offset.Load(); offset != 0 {
		if step := int64(a.period / slewRatio); outvoted {
			c.offset.Store(offset + min(max(median(walls)-offset, -step), step))
		}
		return
	}
	if !a.view().LaidOut() {
		return
	}
	if c.waited == 0 || a.Controller() == 0 { // without one a restarted node serves nothing, so waiting is free
		c.waited = now
	}
	switch {
	case len(clocks) > 0:
		c.offset.Store(median(clocks))
	case outvoted || a.view().Copies == 1 && now.Sub(c.waited) > time.Second || len(walls) > 1 && now.Sub(c.waited) > time.Second:
		c.offset.Store(median(walls))
	case now.Sub(c.waited) > a.Timing.Silence/2:
		// This node shares partitions with too few. It asks others, until the next map.
		if n := a.view().Nodes[a.host.Random()%uint64(len(a.view().Nodes))]; n.ID != a.self.Node && !n.Down {
			a.contact(n.ID).Watch(a.Timing.FirstContact, now)
		}
	}
}

// median takes the earlier of two, since a late deadline does less harm than an early one.
func median(offsets []int64) int64 {
	slices.Sort(offsets)
	return offsets[(len(offsets)-1)/2]
}
